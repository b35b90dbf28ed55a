#pragma once

#include <future>

#include "net/clock.h"
#include "store/client/map_query.h"

namespace sigedge::store {

// Decides when a store that cannot open its database, because of I/O errors, may replace it with a
// copy from its peers. It is created at the first of those errors.
class RebuildCheck {
 public:
  RebuildCheck(std::string own_name, std::shared_ptr<const net::TlsContext> tls_context)
      : own_name_(std::move(own_name)), tls_context_(std::move(tls_context)) {}

  // Call it after each failed attempt, with etcd's map.
  bool may_rebuild(const PartitionMap& map);

 private:
  std::string own_name_;
  std::shared_ptr<const net::TlsContext> tls_context_;
  MonotonicTime first_failure_at_ = net::read_monotonic_time();
  std::optional<MonotonicTime> peers_intact_since_;
  std::future<StoreReports> reports_;  // Its destructor waits for the query, at most 3 s.
};

// Whether `own_name` is in `map`, and each of its partitions has other replicas, all copyable.
bool are_peers_intact(const PartitionMap& map, std::string_view own_name,
                      const StoreReports& reports);

}  // namespace sigedge::store
