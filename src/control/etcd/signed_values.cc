#include "control/etcd/signed_values.h"

#include <absl/strings/escaping.h>

#include "net/node_signature.h"

namespace sigedge::control {
namespace {

constexpr std::string_view kSignaturePrefix = R"(,"signature":")";
constexpr std::string_view kSignatureSuffix = R"("})";

struct SignedParts {
  std::string object;
  std::string signature;
};

std::string make_signed_text(std::string_view name, std::string_view object) {
  return fmt::format("sigedge control value {}:{}{}", name.size(), name, object);
}

std::string append_signature(std::string_view object, ByteView signature) {
  return fmt::format("{}{}{}{}", object.substr(0, object.size() - 1), kSignaturePrefix,
                     absl::Base64Escape(std::string(to_string_view(signature))), kSignatureSuffix);
}

Result<SignedParts> split_signature(std::string_view value) {
  const Error error{"value has no signature"};
  if (!value.ends_with(kSignatureSuffix)) return error;
  value.remove_suffix(kSignatureSuffix.size());
  const std::size_t index = value.rfind(kSignaturePrefix);
  if (index == std::string_view::npos) return error;
  SignedParts parts{.object = std::string(value.substr(0, index)) + "}"};
  const std::string encoded_signature(value.substr(index + kSignaturePrefix.size()));
  if (!absl::Base64Unescape(encoded_signature, &parts.signature)) return error;
  return parts;
}

}  // namespace

std::string sign_admin_value(const SecretKey& signing_key, std::string_view name,
                             std::string_view object) {
  return append_signature(object,
                          sign_message(signing_key, to_byte_view(make_signed_text(name, object))));
}

std::string sign_node_value(const net::TlsContext& tls_context, std::string_view name,
                            std::string_view object) {
  return append_signature(
      object, net::sign_as_node(tls_context, to_byte_view(make_signed_text(name, object))));
}

std::string sign_admin_bytes(const SecretKey& signing_key, std::string bytes) {
  return bytes.append(to_string_view(sign_message(signing_key, to_byte_view(bytes))));
}

bool has_signature(std::string_view value) { return static_cast<bool>(split_signature(value)); }

Result<std::string> ValueVerifier::verify_admin_value(std::string_view name,
                                                      std::string_view value) const {
  if (!admin_public_key) return std::string(value);
  Result<SignedParts> parts = split_signature(value);
  if (!parts) return parts.error();
  if (!verify_signature(*admin_public_key, to_byte_view(make_signed_text(name, parts->object)),
                        to_byte_view(parts->signature))) {
    return Error{"signature does not match admin_public_key"};
  }
  return std::move(parts->object);
}

Result<> ValueVerifier::verify_admin_bytes(std::string_view bytes) const {
  constexpr std::size_t kSignatureSize = 64;
  const std::size_t size = bytes.size() - std::min(bytes.size(), kSignatureSize);
  if (!admin_public_key || verify_signature(*admin_public_key, to_byte_view(bytes.substr(0, size)),
                                            to_byte_view(bytes.substr(size)))) {
    return {};
  }
  return Error{"signature does not match admin_public_key"};
}

Result<std::string> ValueVerifier::verify_node_value(std::string_view name, std::string_view value,
                                                     std::vector<net::NodeRole> signer_roles,
                                                     std::string_view signer_name) const {
  if (!admin_public_key) return std::string(value);
  Result<SignedParts> parts = split_signature(value);
  if (!parts) return parts.error();
  const Result<> result = net::verify_node_signature(
      *tls_context, to_byte_view(make_signed_text(name, parts->object)),
      to_byte_view(parts->signature), std::move(signer_roles), signer_name);
  if (!result) return result.error();
  return std::move(parts->object);
}

}  // namespace sigedge::control
