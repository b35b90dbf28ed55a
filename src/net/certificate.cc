#include "net/certificate.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "base/bytes.h"
#include "base/phone_uri.h"
#include "base/quote.h"
#include "crypto/openssl_pointer.h"
#include "net/tls_credentials.h"

namespace sigedge::net {
namespace {

constexpr std::array<std::string_view, 6> kRoleNames = {"proxy",   "store", "gateway",
                                                        "control", "admin", "listener"};
constexpr const char* kNodeUriPrefix = "sigedge://";
constexpr const char* kCellUriScheme = "sigedge-cell:";

void free_openssl_buffer(unsigned char* buffer) { OPENSSL_free(buffer); }

std::string decode_asn1_string(const ASN1_STRING* string) {
  unsigned char* utf8 = nullptr;
  const int size = ASN1_STRING_to_UTF8(&utf8, string);
  const OpensslPointer<unsigned char, free_openssl_buffer> owner(utf8);
  return std::string(to_string_view(ByteView(utf8, std::max(size, 0))));
}

// `type` is GEN_URI or GEN_DNS.
std::vector<std::string> read_alternative_names(const X509& certificate, int type) {
  const OpensslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> values;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    const GENERAL_NAME* const name = sk_GENERAL_NAME_value(names.get(), index);
    if (name->type == type) values.push_back(decode_asn1_string(name->d.ia5));
  }
  return values;
}

// Returns the last common name, which is the most specific one.
std::string read_common_name(const X509& certificate) {
  const X509_NAME* const subject = X509_get_subject_name(&certificate);
  std::string name;
  for (int index = -1; (index = X509_NAME_get_index_by_NID(subject, NID_commonName, index)) >= 0;) {
    name = decode_asn1_string(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
  }
  return name;
}

std::string remove_leading_zeros(const std::string& digits) {
  return digits.substr(std::min(digits.find_first_not_of('0'), digits.size() - 1));
}

bool is_node_uri(const std::string& uri) { return absl::StartsWithIgnoreCase(uri, kNodeUriPrefix); }

Result<> read_cell_uri(const std::vector<std::string>& uris, CertificateInfo& info) {
  for (const std::string& uri : uris) {
    if (!absl::StartsWithIgnoreCase(uri, kCellUriScheme)) continue;
    std::from_chars(uri.data() + uri.rfind('-') + 1, uri.data() + uri.size(), info.cell_id);
    if (std::exchange(info.has_cell_uri, true) || uri != make_cell_uri(info.cell_id))
      return make_error("certificate URI is {}, expected one sigedge-cell://cell-ID",
                        quote_text(uri));
  }
  return {};
}

}  // namespace

std::string_view to_string(NodeRole role) { return kRoleNames[static_cast<std::size_t>(role)]; }

std::optional<NodeRole> parse_node_role(std::string_view text) {
  const auto* const name = std::find(kRoleNames.begin(), kRoleNames.end(), text);
  if (name == kRoleNames.end()) return std::nullopt;
  return static_cast<NodeRole>(name - kRoleNames.begin());
}

std::string make_node_uri(NodeRole role, std::string_view name) {
  return fmt::format("{}{}/{}", kNodeUriPrefix, to_string(role), name);
}

std::string make_cell_uri(std::uint8_t cell_id) {
  return fmt::format("{}//cell-{}", kCellUriScheme, cell_id);
}

bool matches_node_name(std::string_view pattern, std::string_view name) {
  return is_name_pattern(pattern) ? name.starts_with(pattern.substr(0, pattern.size() - 1))
                                  : name == pattern;
}

bool matches_any_node_name(const std::set<std::string>& patterns, std::string_view name) {
  return std::ranges::any_of(
      patterns, [&](const std::string& pattern) { return matches_node_name(pattern, name); });
}

Result<std::string> parse_serial_number(std::string_view text) {
  constexpr std::size_t kMaxDigitCount = 64;
  std::string digits = absl::AsciiStrToUpper(std::string(text));
  if (digits.starts_with("SERIAL=")) digits.erase(0, digits.find('=') + 1);
  std::erase(digits, ':');
  if (digits.empty() || digits.size() > kMaxDigitCount ||
      !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return make_error("serial number is {}, expected 1 to {} hexadecimal digits", quote_text(text),
                      kMaxDigitCount);
  }
  return remove_leading_zeros(digits);
}

std::string normalize_pem(std::string_view pem) {
  std::string text(pem);
  absl::StrReplaceAll({{"\xef\xbb\xbf", ""}}, &text);
  for (std::size_t index = 0; (index = text.find("-----BEGIN", index + 1)) != std::string::npos;) {
    if (text[index - 1] != '\n') text.insert(index, "\n");
  }
  return text;
}

std::string format_serial_number(const ASN1_INTEGER& serial) {
  const ByteView magnitude(ASN1_STRING_get0_data(&serial), ASN1_STRING_length(&serial));
  return remove_leading_zeros(absl::AsciiStrToUpper("0" + encode_hex(magnitude)));
}

std::uint32_t hash_issuer_name(const X509_NAME& name) {
  return X509_NAME_hash_ex(&name, nullptr, nullptr, nullptr);
}

ClusterTime convert_asn1_time(const ASN1_TIME& time) {
  std::tm fields{};
  if (ASN1_TIME_to_tm(&time, &fields) != 1) return {};
  return ClusterTime(std::chrono::seconds(timegm(&fields)));
}

ClusterTime read_expiry_time(const X509& certificate) {
  return convert_asn1_time(*X509_get0_notAfter(&certificate));
}

Result<CertificateInfo> read_certificate_info(const X509& certificate) {
  CertificateInfo info{.dns_names = read_alternative_names(certificate, GEN_DNS),
                       .not_after = read_expiry_time(certificate),
                       .serial = format_serial_number(*X509_get0_serialNumber(&certificate))};
  const std::vector<std::string> uris = read_alternative_names(certificate, GEN_URI);
  if (const auto uri = std::find_if(uris.begin(), uris.end(), is_node_uri); uri != uris.end()) {
    const std::string_view path = std::string_view{*uri}.substr(std::strlen(kNodeUriPrefix));
    const std::size_t slash_index = path.find('/');
    info.role = parse_node_role(path.substr(0, slash_index));
    if (!info.role || slash_index == std::string_view::npos) {
      return make_error(
          "certificate URI is \"{}\", expected sigedge://ROLE/NAME with the role proxy, store, "
          "gateway, listener, control or admin",
          *uri);
    }
    info.identity = path.substr(slash_index + 1);
    if (const Result<> read = read_cell_uri(uris, info); !read) return read.error();
  } else {
    const auto phone_uri = std::find_if(uris.begin(), uris.end(), has_phone_uri_scheme);
    info.identity = phone_uri != uris.end() ? *phone_uri : read_common_name(certificate);
  }
  if (info.identity.empty()) {
    return Error{
        "certificate has no identity, expected a sip:, sips: or tel: URI or a common name"};
  }
  if (std::any_of(info.identity.begin(), info.identity.end(), absl::ascii_iscntrl)) {
    return Error{"certificate identity contains a control character, expected printable text"};
  }
  return info;
}

}  // namespace sigedge::net
