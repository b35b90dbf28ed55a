#include "sip/tokens/contact_alias.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/socket_address.h"

namespace sigedge::sip {
namespace {

constexpr std::size_t kDeviceLabelSize = 8;
constexpr std::string_view kAliasDomain = ".invalid";

}  // namespace

bool has_host_name(const HostPort& contact) {
  return contact.host != "localhost" && !parse_ip_address(contact.host) &&
         !is_invalid_domain(contact.host);
}

std::string make_device_label(const SecretKey& device_key, const HostPort& contact) {
  const Digest digest =
      compute_hmac(device_key, {to_byte_view(fmt::format("{}:{}", contact.host, contact.port))});
  return encode_hex(ByteView(digest).first(kDeviceLabelSize));
}

std::optional<std::string> make_host_alias(const SecretKey& device_key, const HostPort& contact) {
  if (contact.host != "localhost" && !parse_ip_address(contact.host)) return std::nullopt;
  std::string host(contact.host);
  if (host.starts_with('[')) {
    std::ranges::replace(host, ':', '-');
    host.front() = host.back() = 'x';
  }
  return fmt::format("{}.{}{}", host, make_device_label(device_key, contact), kAliasDomain);
}

std::optional<std::string> restore_host_alias(const SecretKey& device_key, const HostPort& alias) {
  constexpr std::size_t kSuffixSize = 1 + 2 * kDeviceLabelSize + kAliasDomain.size();
  if (alias.host.size() <= kSuffixSize) return std::nullopt;
  std::string host(alias.host.substr(0, alias.host.size() - kSuffixSize));
  if (host.starts_with('x') || host.starts_with('X')) {
    std::ranges::replace(host, '-', ':');
    host.front() = '[';
    host.back() = ']';
  }
  // Another hop may have changed the letter case, on which the label depends.
  for (const std::string& candidate : {host, absl::AsciiStrToLower(host)}) {
    const auto expected_alias = make_host_alias(device_key, {candidate, alias.port});
    if (expected_alias && is_equal_ignoring_case(*expected_alias, alias.host)) return candidate;
  }
  return std::nullopt;
}

}  // namespace sigedge::sip
