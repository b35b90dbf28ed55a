#include "client/driver/proxy_resolver.h"

#include <algorithm>
#include <system_error>
#include <thread>

#include "net/socket.h"

namespace sigedge::client {
namespace {

std::optional<Nat64Prefix> discover_nat64_prefix() {
  const auto addresses = net::resolve_addresses(fmt::format("{}:0", kNat64DiscoveryName));
  if (!addresses) return std::nullopt;
  for (const SocketAddress& address : *addresses) {
    if (const auto prefix = find_nat64_prefix(address.ip)) return prefix;
  }
  return std::nullopt;
}

}  // namespace

Result<ProxyResolver::Addresses> ProxyResolver::resolve_names() const {
  Addresses addresses;
  Error error{"proxies is empty, expected at least one HOST:PORT"};
  for (const std::string& name : names_) {
    if (const Result<Addresses> resolved = net::resolve_addresses(name)) {
      addresses.insert(addresses.end(), resolved->begin(), resolved->end());
    } else {
      error = resolved.error();
    }
  }
  if (addresses.empty()) return error;
  return addresses;
}

void ProxyResolver::request_refresh(bool discovers_nat64) {
  const auto is_literal = [](const std::string& name) {
    return static_cast<bool>(parse_socket_address(name));
  };
  discovers_nat64_ |= discovers_nat64;
  is_requested_ = discovers_nat64_ || !std::all_of(names_.begin(), names_.end(), is_literal);
}

void ProxyResolver::start_lookup() {
  is_requested_ = false;
  const auto task = std::make_shared<std::packaged_task<Refresh()>>(
      [names = names_, discovers_nat64 = std::exchange(discovers_nat64_, false)] {
        const Result<Addresses> addresses = ProxyResolver(names).resolve_names();
        return Refresh{addresses ? *addresses : Addresses{},
                       discovers_nat64 ? discover_nat64_prefix() : std::nullopt};
      });
  // Destroyed before `task`, whose destructor would otherwise allocate an error for it.
  std::future<Refresh> refresh = task->get_future();
  try {
    // A lookup cannot be cancelled, and closing a connection must not wait for it.
    std::thread([task] { (*task)(); }).detach();
    refresh_ = std::move(refresh);
  } catch (const std::system_error&) {
    // The known addresses stay in use, and the next failure starts another refresh.
  }
}

std::optional<ProxyResolver::Refresh> ProxyResolver::poll_refresh(MonotonicTime now) {
  if (is_requested_ && !refresh_.valid() &&
      refresh_limiter_.try_acquire(now, {.rate_per_s = 1, .burst = 1})) {
    start_lookup();
  }
  if (!refresh_.valid() || refresh_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  return refresh_.get();
}

}  // namespace sigedge::client
