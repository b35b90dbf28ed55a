#pragma once

#include "control/etcd/prefix_mirror.h"

namespace sigedge::control {

// Deletes each registration that its node has not refreshed for twice its `refresh_interval`. Any
// etcd client can renew a lease, but only the node can sign the next record. To watchers, the
// deletion is a lease expiry, which a running node repairs within their grace period.
class RegistrationAuditor {
 public:
  RegistrationAuditor(EtcdClient& client, const PrefixMirror& mirror, std::string prefix)
      : client_(client), mirror_(mirror), prefix_(std::move(prefix)) {}

  // Call it every second.
  void audit_registrations();

 private:
  EtcdClient& client_;
  const PrefixMirror& mirror_;
  std::string prefix_;
  std::map<std::pair<std::string, Revision>, MonotonicTime> deadlines_;  // By key and its revision.
};

}  // namespace sigedge::control
