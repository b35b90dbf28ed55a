#include "sip/contact_alias.h"

#include <algorithm>

#include "base/socket_address.h"

namespace sigedge::sip {
namespace {

constexpr std::size_t kDeviceLabelSize = 8;
constexpr std::string_view kAliasDomain = ".invalid";

}  // namespace

std::optional<std::string> make_host_alias(const SecretKey& device_key, const HostPort& contact) {
  if (contact.host != "localhost" && !parse_ip_address(contact.host)) return std::nullopt;
  const Digest digest =
      compute_hmac(device_key, {to_byte_view(fmt::format("{}:{}", contact.host, contact.port))});
  std::string host(contact.host);
  if (host.starts_with('[')) {
    std::ranges::replace(host, ':', '-');
    host.front() = host.back() = 'x';
  }
  return fmt::format("{}.{}{}", host, encode_hex(ByteView(digest).first(kDeviceLabelSize)),
                     kAliasDomain);
}

std::optional<std::string> restore_host_alias(const SecretKey& device_key, const HostPort& alias) {
  constexpr std::size_t kSuffixSize = 1 + 2 * kDeviceLabelSize + kAliasDomain.size();
  if (alias.host.size() <= kSuffixSize) return std::nullopt;
  std::string host(alias.host.substr(0, alias.host.size() - kSuffixSize));
  if (host.starts_with('x')) {
    std::ranges::replace(host, '-', ':');
    host.front() = '[';
    host.back() = ']';
  }
  if (make_host_alias(device_key, {host, alias.port}) != alias.host) return std::nullopt;
  return host;
}

}  // namespace sigedge::sip
