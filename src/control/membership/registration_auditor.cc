#include "control/membership/registration_auditor.h"

#include "control/etcd/records.h"
#include "service/log.h"

namespace sigedge::control {
namespace {

MonotonicTime compute_refresh_deadline(MonotonicTime now, const KeyValue& entry) {
  const Result<NodeRecord> record = decode_node_record(entry.value);
  return record && record->refresh_interval ? now + 2 * *record->refresh_interval : kNoDeadline;
}

}  // namespace

void RegistrationAuditor::audit_registrations() {
  const auto previous_deadlines = std::exchange(deadlines_, {});
  // No node can refresh its record while etcd is down.
  if (!client_.is_connected()) return;
  const MonotonicTime now = net::read_monotonic_time();
  for (const KeyValue* entry : mirror_.list_entries(prefix_)) {
    const std::pair key(entry->key, entry->mod_revision);
    const auto known = previous_deadlines.find(key);
    const MonotonicTime deadline =
        known != previous_deadlines.end() ? known->second : compute_refresh_deadline(now, *entry);
    if (now < deadline) {
      deadlines_[key] = deadline;
      continue;
    }
    client_.send_request(
        make_compare_and_delete_request(*entry), [key](const Result<EtcdResponse>& response) {
          if (!response || !response->has_succeeded) return;
          service::log_warning("deleted a registration whose lease outlived its node's signatures",
                               {{"key", key.first}});
        });
  }
}

}  // namespace sigedge::control
