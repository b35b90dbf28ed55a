#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "gateway/core/core_pool.h"

namespace sigedge::gateway {

// Turns the entries of core.address into the members of the pool.
class CoreResolver {
 public:
  CoreResolver() = default;
  // Addresses to which a socket on `local_ip` cannot send are left out.
  CoreResolver(const std::vector<std::string>& names, const IpAddress& local_ip);

  // Copies the addresses of each name that `previous` has too.
  void copy_addresses(const CoreResolver& previous);
  // Blocks on DNS. Returns an error for each name that keeps its previous addresses, if any.
  std::vector<Error> resolve_names();
  [[nodiscard]] std::vector<CoreMember> list_members() const;

 private:
  struct Entry {
    std::string name;
    std::vector<SocketAddress> addresses;
  };

  [[nodiscard]] Result<std::vector<SocketAddress>> resolve_name(const std::string& name) const;

  std::vector<Entry> entries_;
  IpAddress local_ip_;
};

}  // namespace sigedge::gateway
