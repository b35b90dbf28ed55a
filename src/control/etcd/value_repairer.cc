#include "control/etcd/value_repairer.h"

#include "crypto/system_random.h"
#include "service/log.h"

namespace sigedge::control {

ValueRepairer::ValueRepairer(EtcdClient& client, const PrefixMirror& mirror)
    : client_(client),
      mirror_(mirror),
      timer_(client.get_loop(), [this] { repair_next_entry(); }) {}

void ValueRepairer::set_expected_values(const std::string& prefix, const NamedValues& values) {
  stale_entries_.clear();
  for (const auto& [name, value] : values) {
    const KeyValue* const stored = mirror_.find_entry(prefix + name);
    if (stored == nullptr || stored->value != value) {
      stale_entries_.push_back({.key = prefix + name,
                                .value = value,
                                .mod_revision = stored != nullptr ? stored->mod_revision : 0});
    }
  }
  schedule_repair();
}

// The jitter lets one watcher repair a key before most others try.
void ValueRepairer::schedule_repair() {
  if (stale_entries_.empty() || timer_.is_armed()) return;
  timer_.start_after(get_system_random().generate_duration(0s, 1s));
}

void ValueRepairer::repair_next_entry() {
  if (stale_entries_.empty() || std::exchange(is_repair_pending_, true)) return;
  client_.send_request(
      make_compare_and_swap_request(stale_entries_.back()),
      [this, entry = stale_entries_.back()](const Result<EtcdResponse>& response) {
        is_repair_pending_ = false;
        if (!response || !response->has_succeeded) return schedule_repair();
        service::log_warning("restored a value that etcd had lost", {{"key", entry.key}});
        if (!stale_entries_.empty() && stale_entries_.back() == entry) stale_entries_.pop_back();
        repair_next_entry();
      });
}

}  // namespace sigedge::control
