#pragma once

#include "control/etcd/prefix_mirror.h"
#include "control/etcd/value_file.h"

namespace sigedge::control {

// Writes values back that etcd has lost in a restore, or that someone has deleted or replaced.
class ValueRepairer {
 public:
  ValueRepairer(EtcdClient& client, const PrefixMirror& mirror);

  // Each key is `prefix` and a name. Call it again whenever the mirror or `values` have changed.
  void set_expected_values(const std::string& prefix, const NamedValues& values);

 private:
  void schedule_repair();
  void repair_next_entry();

  EtcdClient& client_;
  const PrefixMirror& mirror_;
  std::vector<KeyValue> stale_entries_;  // Each has the revision of the value that it replaces.
  bool is_repair_pending_ = false;
  net::Timer timer_;
};

}  // namespace sigedge::control
