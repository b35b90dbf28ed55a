#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>

#include "base/fair_pool.h"

namespace sigedge {

// A queue in front of a slow consumer. A FairPool bounds what each identity has in it, and the
// identities with entries get equal shares of the output by size (start-time fair queueing), so an
// entry never waits for another identity's backlog. One identity's entries stay in order.
template <typename T>
class FairQueue {
 public:
  explicit FairQueue(ShareLimits limits) : pool_(limits) {}

  // Requires size > 0. Moves from `value` only on success.
  [[nodiscard]] bool try_push(IdentityHash identity, std::size_t size, T&& value) {
    if (!pool_.try_acquire(identity, size)) return false;
    std::uint64_t& next_tag = next_tags_.try_emplace(identity, virtual_time_).first->second;
    entries_.emplace(next_tag, Entry{identity, size, std::move(value)});
    next_tag += size;
    return true;
  }

  // These two require !is_empty().
  [[nodiscard]] T& get_front() { return entries_.begin()->second.value; }
  T pop_front() {
    auto node = entries_.extract(entries_.begin());
    Entry& entry = node.mapped();
    // Advancing by the entry's part of a round keeps identities that have one entry at a time, and
    // so always start at the virtual time, from starving those with a backlog.
    virtual_time_ = std::max(virtual_time_, node.key() + entry.size / next_tags_.size() + 1);
    pool_.release(entry.identity, entry.size);
    if (pool_.get_usage(entry.identity) == 0) next_tags_.erase(entry.identity);
    return std::move(entry.value);
  }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] std::size_t get_total_size() const { return pool_.get_total_usage(); }
  [[nodiscard]] std::size_t get_size(IdentityHash identity) const {
    return pool_.get_usage(identity);
  }
  [[nodiscard]] std::size_t get_identity_count() const { return next_tags_.size(); }

 private:
  struct Entry {
    IdentityHash identity;
    std::size_t size;
    T value;
  };

  FairPool pool_;
  std::multimap<std::uint64_t, Entry> entries_;  // By start tag, and then in order of insertion.
  absl::flat_hash_map<IdentityHash, std::uint64_t> next_tags_;  // Of identities with entries.
  std::uint64_t virtual_time_ = 0;
};

}  // namespace sigedge
