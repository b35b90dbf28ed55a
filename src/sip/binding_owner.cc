#include "sip/binding_owner.h"

#include <fmt/format.h>

#include <charconv>

#include "base/byte_io.h"
#include "protocol/revocation_batch.h"

namespace sigedge::sip {
namespace {

constexpr std::size_t kMaxPathSize = 254;  // The limit of Kamailio 5.6's registrar.
constexpr std::string_view kUnescapedCharacters = "-_.+:";

// Removes a hexadecimal number, which may be empty, and the dot after it.
template <typename Integer>
std::optional<Integer> consume_field(std::string_view& text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, 16);
  text = {end, text.end()};
  if (text.starts_with('.')) text.remove_prefix(1);
  return error == std::errc() ? std::optional(value) : std::nullopt;
}

struct OwnerRevocations {
  IdentityRevocations revocations;
  std::optional<ClusterTime> flow_created_at;
  std::optional<std::uint32_t> certificate_tag;
};

OwnerRevocations find_owner_revocations(const Uri& route, const Revocations& revocations) {
  const auto abbreviated_owner = find_parameter(route.parameters, "owner-hash");
  std::string_view text =
      abbreviated_owner ? abbreviated_owner->value : get_parameter_value(route.parameters, "owner");
  const auto tick_count = consume_field<Duration::rep>(text);
  const auto certificate_tag = consume_field<std::uint32_t>(text);
  if (!tick_count) return {};
  ByteArray<8> hash_prefix{};
  if (abbreviated_owner)
    ByteWriter(hash_prefix).write_u64(consume_field<std::uint64_t>(text).value_or(0));
  return {abbreviated_owner ? revocations.find_identity_digest(hash_prefix)
                            : revocations.find_identity(unescape_uri_text(text)),
          ClusterTime(Duration(*tick_count)), certificate_tag};
}

}  // namespace

std::string make_path(std::string_view uri, const BindingOwner& owner) {
  if (!owner.flow_created_at) return fmt::format("<{};lr;ob>", uri);
  const std::string flow =
      fmt::format("{:x}.{}", owner.flow_created_at->time_since_epoch().count(),
                  owner.certificate_tag ? fmt::format("{:x}", *owner.certificate_tag) : "");
  std::string path = fmt::format("<{};lr;ob;owner={}.{}>", uri, flow,
                                 escape_uri_text(owner.identity, kUnescapedCharacters));
  if (path.size() <= kMaxPathSize) return path;

  const std::string identity = canonicalize_identity(owner.identity);
  const IdentityDigest hash = make_identity_digest(owner.identity);
  path = fmt::format("<{};lr;ob;owner-hash={}.{:x}.", uri, flow, ByteReader(hash).read_u64());
  for (const char& character : identity) {
    const std::string escaped = escape_uri_text({&character, 1}, kUnescapedCharacters);
    if (path.size() + escaped.size() >= kMaxPathSize) break;
    path += escaped;
  }
  return path + '>';
}

bool is_binding_route(const Uri& route) { return find_uri_parameter(route, "ob").has_value(); }

bool has_revoked_owner(const Uri& route, const Revocations& revocations) {
  const OwnerRevocations owner = find_owner_revocations(route, revocations);
  return owner.revocations.is_revoked(owner.flow_created_at, owner.certificate_tag);
}

bool has_blocked_owner(const Uri& route, const Revocations& revocations) {
  return find_owner_revocations(route, revocations).revocations.is_blocked();
}

std::string make_revoked_certificates_header(std::string_view identity,
                                             const Revocations& revocations) {
  std::string header = "Sigedge-Revoked-Certificates: 0";  // Tag 0 can be any certificate's.
  const IdentityRevocations known = revocations.find_identity(identity);
  for (const auto& [serial, expires_at] : known.serials)
    header += fmt::format(",{:x}", make_certificate_tag(serial));
  return header + "\r\n";
}

}  // namespace sigedge::sip
