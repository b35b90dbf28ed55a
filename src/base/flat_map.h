#pragma once

#include <absl/hash/hash.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace sigedge {

// A hash table with linear probing, for small entries that are rarely in the cache: a lookup reads
// one cache line, where Abseil's reads two and the standard one three. A failed allocation leaves
// it unchanged, so the client library may use it. Any change invalidates pointers into it.
template <typename Key, typename Value>
class FlatMap {
 public:
  [[nodiscard]] Value* find_value(const Key& key) {
    if (size_ == 0) return nullptr;
    std::optional<Entry>& slot = slots_[find_index(key)];
    return slot ? &slot->value : nullptr;
  }
  [[nodiscard]] const Value* find_value(const Key& key) const {
    return const_cast<FlatMap*>(this)->find_value(key);
  }

  // Adds a default value if `key` has none.
  Value& operator[](const Key& key) {
    if (4 * (size_ + 1) > 3 * slots_.size()) grow_table();
    std::optional<Entry>& slot = slots_[find_index(key)];
    if (!slot) {
      slot = Entry{key, Value()};
      ++size_;
    }
    return slot->value;
  }

  // Returns whether `key` had a value.
  bool erase_entry(const Key& key) {
    if (size_ == 0) return false;
    std::size_t free_index = find_index(key);
    if (!slots_[free_index]) return false;
    // No free slot may lie between an entry and its first index.
    for (std::size_t index = wrap_index(free_index + 1); slots_[index];
         index = wrap_index(index + 1)) {
      const std::size_t distance = wrap_index(index - get_first_index(slots_[index]->key));
      if (distance >= wrap_index(index - free_index)) {
        slots_[std::exchange(free_index, index)] = std::move(slots_[index]);
      }
    }
    slots_[free_index].reset();
    --size_;
    return true;
  }

  void prefetch_entry(const Key& key) const {
    if (size_ != 0) prefetch_memory(&slots_[get_first_index(key)], sizeof(Entry));
  }

  // The order differs between processes.
  void visit_entries(const auto& function) const {
    for (const std::optional<Entry>& slot : slots_) {
      if (slot) function(slot->key, slot->value);
    }
  }

  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  struct Entry {
    Key key;
    Value value;
  };

  [[nodiscard]] std::size_t wrap_index(std::size_t index) const {
    return index & (slots_.size() - 1);
  }
  [[nodiscard]] std::size_t get_first_index(const Key& key) const {
    return wrap_index(absl::Hash<Key>()(key));
  }
  // Returns the slot of `key`, or the free one that it would take.
  [[nodiscard]] std::size_t find_index(const Key& key) const {
    std::size_t index = get_first_index(key);
    while (slots_[index] && slots_[index]->key != key) index = wrap_index(index + 1);
    return index;
  }

  void grow_table() {
    std::vector<std::optional<Entry>> other_slots(std::max<std::size_t>(2, 2 * slots_.size()));
    other_slots.swap(slots_);
    for (std::optional<Entry>& slot : other_slots) {
      if (slot) slots_[find_index(slot->key)] = std::move(slot);
    }
  }

  std::vector<std::optional<Entry>> slots_;  // Their number is 0 or a power of 2.
  std::size_t size_ = 0;
};

}  // namespace sigedge
