#pragma once

#include <utility>

#include "base/hash_map.h"
#include "base/time.h"

namespace sigedge {

// Forgets an entry one to two times `min_lifetime` after its insertion, without storing times.
template <typename Key, typename Value>
class ExpiringMap {
 public:
  explicit ExpiringMap(Duration min_lifetime) : min_lifetime_(min_lifetime) {}

  // The result is valid until the map changes.
  [[nodiscard]] const Value* find_value(const Key& key) const {
    for (const auto* entries : {&newer_entries_, &older_entries_}) {
      if (entries->empty()) continue;
      if (const auto entry = entries->find(key); entry != entries->end()) return &entry->second;
    }
    return nullptr;
  }

  void set_value(const Key& key, Value value) {
    older_entries_.erase(key);
    newer_entries_.insert_or_assign(key, std::move(value));
  }

  void erase_entry(const Key& key) {
    older_entries_.erase(key);
    newer_entries_.erase(key);
  }

  void remove_expired(MonotonicTime now) {
    if (now < next_rotation_at_) return;
    next_rotation_at_ = now + min_lifetime_;
    older_entries_ = std::exchange(newer_entries_, {});
  }

  [[nodiscard]] std::size_t get_size() const {
    return older_entries_.size() + newer_entries_.size();
  }

 private:
  Duration min_lifetime_;
  HashMap<Key, Value> older_entries_;
  HashMap<Key, Value> newer_entries_;
  MonotonicTime next_rotation_at_;
};

}  // namespace sigedge
