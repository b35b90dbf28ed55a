#include "checker/control_rate_checker.h"

#include <algorithm>

namespace sigedge::checker {
namespace {

// The constants of P8 in docs/guarantees.md.
constexpr double kDatagramsPerInterval = 2.5;
constexpr float kDatagramsPerHandshake = 16;
constexpr float kDatagramsPerPath = 1;
constexpr int kDatagramsPerNodeChange = 4 + 3;  // A changed route list and a new epoch.
constexpr int kMaxIntervalDivisor = 3;

}  // namespace

ControlRateChecker::ControlRateChecker(std::size_t phone_count, Duration keepalive_interval,
                                       RunRecord& record)
    : keepalive_interval_(keepalive_interval), record_(record), phones_(phone_count) {}

void ControlRateChecker::record_handshake(std::uint32_t phone_index) {
  phones_[phone_index].token_count += kDatagramsPerHandshake;
}

void ControlRateChecker::record_new_path(std::uint32_t phone_index) {
  phones_[phone_index].token_count += kDatagramsPerPath;
}

void ControlRateChecker::record_control_datagram(std::uint32_t phone_index, MonotonicTime now,
                                                 RunTime run_time) {
  PhoneState& phone = phones_[phone_index];
  const Duration interval = keepalive_interval_ / (phone.may_adapt ? kMaxIntervalDivisor : 1);
  const double earned_count = kDatagramsPerInterval *
                              to_seconds(now - std::exchange(phone.refilled_at, now)) /
                              to_seconds(interval);
  const int change_count =
      node_change_count_ - std::exchange(phone.node_change_count, node_change_count_);
  phone.token_count +=
      static_cast<float>(std::clamp<double>(kBurstSize - phone.token_count, 0, earned_count) +
                         kDatagramsPerNodeChange * change_count);
  if (phone.token_count >= 1) {
    --phone.token_count;
    return;
  }
  record_.add_phone_violation("P8: a phone sent too many control datagrams",
                              {phone_index,
                               {run_time - 2 * keepalive_interval_, run_time},
                               fmt::format("phone {} at {:.3f} s", phone_index,
                                           to_seconds(std::max<RunTime>(run_time, 0s)))});
}

}  // namespace sigedge::checker
