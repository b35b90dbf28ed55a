#include "listener/admission.h"

namespace sigedge::listener {

Admission::Verdict Admission::admit_connection(MonotonicTime now, ConnectionId connection,
                                               IdentityHash source) {
  Verdict verdict{.is_admitted = true};
  if (!slots_.try_acquire(source)) {
    const auto oldest = admission_times_.lower_bound({source, 0});
    if (oldest == admission_times_.end() || oldest->first.first != source ||
        now - oldest->second < kMaxQueueDelay) {
      return {};
    }
    verdict.evicted_connection = oldest->first.second;
    admission_times_.erase(oldest);
  }
  admission_times_.emplace(std::pair(source, connection), now);
  return verdict;
}

void Admission::release_connection(ConnectionId connection, IdentityHash source) {
  if (admission_times_.erase({source, connection}) != 0) slots_.release(source);
}

bool Admission::queue_step(MonotonicTime now, ConnectionId connection, IdentityHash source,
                           bool is_first) {
  if (is_first) return first_steps_.try_push(source, 1, {connection, now});
  later_steps_.push_back(connection);
  return true;
}

std::optional<Admission::Step> Admission::take_step(MonotonicTime now) {
  if (!later_steps_.empty()) {
    const ConnectionId connection = later_steps_.front();
    later_steps_.pop_front();
    return Step{connection};
  }
  if (first_steps_.is_empty()) return std::nullopt;
  const auto [connection, queued_at] = first_steps_.pop_front();
  return Step{connection, now - queued_at > kMaxQueueDelay};
}

}  // namespace sigedge::listener
