#pragma once

#include "control/prefix_mirror.h"
#include "service/log.h"

namespace sigedge::control {

// Follows the keys under a prefix that are never deleted, and whose values have an increasing
// `version` field. It keeps the newest version of each that it has seen. etcd can have an older one
// only after a restore, and then the newest is written back.
template <typename Value>
class VersionedValues {
 public:
  struct Entry {
    std::string encoded;
    Value value;
  };
  using Entries = std::map<std::string, Entry, std::less<>>;  // By the key without the prefix.
  using Decoder = Result<Value> (*)(std::string_view encoded);

  VersionedValues(EtcdClient& client, PrefixMirror& mirror, std::string prefix,
                  Decoder decode_value, std::function<void(const Entries&)> on_change)
      : client_(client),
        mirror_(mirror),
        prefix_(std::move(prefix)),
        decode_value_(decode_value),
        repair_timer_(client.get_loop(), [this] { repair_next_entry(); }) {
    mirror.subscribe([this, on_change = std::move(on_change), is_first = true]() mutable {
      const bool has_changed = merge_mirror();
      if (std::exchange(is_first, false) || has_changed) on_change(entries_);
      schedule_repair();
    });
  }

 private:
  // Updates `stale_names_`, and returns whether `entries_` changed.
  bool merge_mirror() {
    const ValuesByName stored_values = mirror_.get_values(prefix_);
    bool has_changed = false;
    for (const auto& [name, encoded] : stored_values) has_changed |= merge_value(name, encoded);
    stale_names_.clear();
    for (const auto& [name, entry] : entries_) {
      const auto stored = stored_values.find(name);
      if (stored == stored_values.end() || stored->second != entry.encoded) {
        const KeyValue* const stored_entry = mirror_.find_entry(prefix_ + name);
        stale_names_.emplace_back(name, stored_entry != nullptr ? stored_entry->mod_revision : 0);
      }
    }
    return has_changed;
  }

  bool merge_value(std::string_view name, std::string_view encoded) {
    const auto known = entries_.find(name);
    if (known != entries_.end() && known->second.encoded == encoded) return false;
    Result<Value> value = decode_value_(encoded);
    if (!value) {
      service::log_warning("etcd value ignored",
                           {{"key", prefix_ + std::string(name)}, {"error", value.error()}});
      return false;
    }
    if (known != entries_.end() && value->version < known->second.value.version) return false;
    entries_[std::string(name)] = {std::string(encoded), *std::move(value)};
    return true;
  }

  // The jitter lets one watcher repair a key before most others try.
  void schedule_repair() {
    if (stale_names_.empty() || repair_timer_.is_armed()) return;
    repair_timer_.start_after(get_system_random().generate_duration(0s, 1s));
  }

  void repair_next_entry() {
    if (stale_names_.empty() || std::exchange(is_repair_pending_, true)) return;
    const auto& [name, mod_revision] = stale_names_.back();
    const KeyValue entry{
        .key = prefix_ + name, .value = entries_.at(name).encoded, .mod_revision = mod_revision};
    client_.send_request(
        make_compare_and_swap_request(entry),
        [this, stale_name = stale_names_.back()](const Result<EtcdResponse>& response) {
          is_repair_pending_ = false;
          if (!response || !response->has_succeeded) return schedule_repair();
          service::log_warning("restored a value that etcd had lost",
                               {{"key", prefix_ + stale_name.first}});
          std::erase(stale_names_, stale_name);
          repair_next_entry();
        });
  }

  EtcdClient& client_;
  PrefixMirror& mirror_;
  std::string prefix_;
  Decoder decode_value_;
  Entries entries_;
  // The entries that are newer than etcd's, each with the revision of etcd's value.
  std::vector<std::pair<std::string, Revision>> stale_names_;
  bool is_repair_pending_ = false;
  net::Timer repair_timer_;
};

}  // namespace sigedge::control
