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

  // Resolves the names on another thread, at a limited rate.
  void start_refresh(MonotonicTime now, bool discovers_nat64);
  // Returns the result of a finished refresh once, without blocking.
  std::optional<Refresh> take_refresh();

 private:
  std::vector<std::string> names_;
  RateLimiter refresh_limiter_;
  std::future<Refresh> refresh_;
};

}  // namespace sigedge::client
