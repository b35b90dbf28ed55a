#include "gateway/core/core_resolver.h"

#include <algorithm>
#include <utility>

#include "net/socket.h"
#include "sip_transport/config_values.h"

namespace sigedge::gateway {

CoreResolver::CoreResolver(const std::vector<std::string>& names, const IpAddress& local_ip)
    : local_ip_(local_ip) {
  for (const std::string& name : names) entries_.push_back({name});
}

void CoreResolver::copy_addresses(const CoreResolver& previous) {
  for (Entry& entry : entries_) {
    const auto match = std::ranges::find(previous.entries_, entry.name, &Entry::name);
    if (match != previous.entries_.end()) entry.addresses = match->addresses;
  }
}

std::vector<Error> CoreResolver::resolve_names() {
  std::vector<Error> errors;
  for (Entry& entry : entries_) {
    if (auto addresses = resolve_name(entry.name)) {
      entry.addresses = *std::move(addresses);
    } else {
      errors.push_back(addresses.error());
    }
  }
  return errors;
}

std::vector<CoreMember> CoreResolver::list_members() const {
  std::vector<CoreMember> members;
  for (const Entry& entry : entries_) {
    for (const SocketAddress& address : entry.addresses) members.push_back({address, entry.name});
  }
  return members;
}

Result<std::vector<SocketAddress>> CoreResolver::resolve_name(const std::string& name) const {
  auto addresses = net::resolve_addresses(name);
  if (!addresses) return addresses;
  const bool is_dual_stack = local_ip_ == IpAddress{};
  std::erase_if(*addresses, [&](const SocketAddress& address) {
    return !sip_transport::is_concrete_address(address) ||
           (!is_dual_stack && address.ip.is_ipv4() != local_ip_.is_ipv4());
  });
  if (!addresses->empty()) return addresses;
  return make_error(
      "\"{}\" has no address with a non-wildcard host, a nonzero port and the IP version of "
      "sip.listen_address",
      name);
}

}  // namespace sigedge::gateway
