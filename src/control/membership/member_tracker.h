#pragma once

#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "control/etcd/records.h"
#include "control/etcd/value_file.h"

namespace sigedge::control {

// Derives the members of one role from their registrations. An expired lease may mean a failure of
// etcd rather than of the node, so the member stays for a grace period; see ControlClient. It
// performs no I/O and reads no clock.
class MemberTracker {
 public:
  using Decoder =
      std::function<Result<NodeRecord>(std::string_view name, std::string_view encoded)>;

  MemberTracker(Duration lease_ttl, Decoder decode_record)
      : lease_ttl_(lease_ttl), decode_record_(std::move(decode_record)) {}

  // `registrations` maps the name of every registered node to its encoded NodeRecord, or to an
  // empty value after a clean exit. An invalid or superseded record counts as an expired lease.
  // Returns whether get_members() changed.
  bool update_members(MonotonicTime now,
                      const std::map<std::string_view, std::string_view>& registrations);
  // Skips the grace period. Returns whether get_members() changed.
  bool remove_members(const std::set<std::string>& names);

  // For a later process, which trusts the result without signatures.
  [[nodiscard]] NamedValues encode_members() const;
  void restore_members(const NamedValues& encoded_members);

  // Restarts the short grace periods at `time`, because earlier registrations may be in transit.
  void restart_grace_periods(MonotonicTime time);

  // Returns when update_members() could next change the members by itself.
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  template <typename T>
  [[nodiscard]] std::vector<T> get_members() const {
    std::vector<T> members;
    for (const auto& [name, entry] : entries_) {
      if (const T* member = std::get_if<T>(&entry.member)) members.push_back(*member);
    }
    return members;
  }

 private:
  struct Entry {
    std::string encoded;
    Member member;
    std::uint64_t sequence = 0;
    std::optional<MonotonicTime> expired_at;    // Advances while no node is registered.
    std::optional<MonotonicTime> absent_since;  // When etcd first lacked `encoded`.
  };

  bool apply_registration(MonotonicTime now, std::string_view name, std::string_view encoded);
  void count_expired_entries();
  [[nodiscard]] bool is_majority_expired() const { return 2 * expired_count_ > entry_count_; }
  [[nodiscard]] MonotonicTime get_removal_time(const Entry& entry) const;

  Duration lease_ttl_;
  Decoder decode_record_;
  MonotonicTime retry_time_ = kNoDeadline;  // For ignored registrations.
  std::map<std::string, Entry, std::less<>> entries_;
  std::size_t entry_count_ = 0;  // These two are as of count_expired_entries().
  std::size_t expired_count_ = 0;
  MonotonicTime grace_start_time_;
};

}  // namespace sigedge::control
