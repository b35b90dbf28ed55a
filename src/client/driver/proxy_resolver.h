#pragma once

#include <future>
#include <string>
#include <vector>

#include "base/rate_limiter.h"
#include "base/socket_address.h"
#include "client/nat64.h"

namespace sigedge::client {

// Turns the configured "HOST:PORT" names into addresses.
class ProxyResolver {
 public:
  using Addresses = std::vector<SocketAddress>;
  struct Refresh {
    Addresses addresses;  // Empty if no name resolved.
    std::optional<Nat64Prefix> nat64_prefix;
  };

  explicit ProxyResolver(std::vector<std::string> names) : names_(std::move(names)) {}

  // Blocks on DNS. Fails only if no name resolves, so that one broken name is no outage.
  [[nodiscard]] Result<Addresses> resolve_names() const;

  // Asks for a lookup that starts after this call. Call poll_refresh() while is_refreshing().
  void request_refresh(bool discovers_nat64);
  // Discards the running lookup, whose result would describe the previous network.
  void cancel_lookup() { refresh_ = {}; }
  // Starts the requested lookup on another thread, at a limited rate. Returns the result of a
  // finished one once, without blocking.
  std::optional<Refresh> poll_refresh(MonotonicTime now);
  [[nodiscard]] bool is_refreshing() const { return is_requested_ || refresh_.valid(); }

 private:
  void start_lookup();

  std::vector<std::string> names_;
  bool is_requested_ = false;
  bool discovers_nat64_ = false;  // In the requested lookup.
  RateLimiter refresh_limiter_;
  std::future<Refresh> refresh_;
};

}  // namespace sigedge::client
