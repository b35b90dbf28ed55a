// Phones that obey Retry-After, a RegistrationPacer and a core node, in virtual time.
#include "gateway/core/registration_pacer.h"

#include <gmock/gmock.h>

#include "gateway/drain_policy.h"

namespace sigedge::gateway {
namespace {

class RegistrationPacerTest : public testing::Test {
 protected:
  // Returns whether the request was admitted.
  bool register_phone(std::uint64_t identity) {
    ++attempt_count_;
    if (const auto delay = pacer_.reserve_retry(now_, {}, IdentityHash{identity}, false)) {
      retries_.emplace(now_ + *delay, identity);
      return false;
    }
    pacer_.submit_request({.transaction = {.hash = attempt_count_},
                           .message = {.id = identity, .identity = IdentityHash{identity}}});
    return true;
  }

  void advance_time(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 1ms) {
      for (; !retries_.empty() && retries_.begin()->first <= now_;
           retries_.erase(retries_.begin())) {
        register_phone(retries_.begin()->second);
      }
      for (; !responses_.empty() && responses_.front().first <= now_; responses_.pop_front()) {
        pacer_.record_response(now_, responses_.front().second.transaction);
        registered_times_[responses_.front().second.message.id] = now_;
      }
      if (now_.time_since_epoch() % kGatewayTickInterval == 0s) pacer_.handle_tick(now_);
      pacer_.release_requests(
          now_, std::bind_front(&RegistrationPacerTest::send_to_core, this),
          [](const CoreRequest& /*request*/) { return false; },
          [](const CoreRequest& /*request*/) {});
    }
  }

  void send_to_core(CoreRequest request) {
    core_idle_at_ = std::max(core_idle_at_, now_) + service_time_;
    max_core_backlog_ = std::max(max_core_backlog_, core_idle_at_ - now_);
    if (is_core_answering_) responses_.emplace_back(core_idle_at_ + latency_, std::move(request));
  }

  MonotonicTime now_{1h};
  RegistrationPacer pacer_;
  Duration service_time_ = 1ms;
  Duration latency_ = 1ms;
  bool is_core_answering_ = true;
  MonotonicTime core_idle_at_;
  Duration max_core_backlog_{};
  std::deque<std::pair<MonotonicTime, CoreRequest>> responses_;
  std::multimap<MonotonicTime, std::uint64_t> retries_;
  std::map<std::uint64_t, MonotonicTime> registered_times_;
  std::uint64_t attempt_count_ = 0;
};

TEST_F(RegistrationPacerTest, MassRegistrationRunsAtTheRateOfTheCoreAndLeavesItNoBacklog) {
  for (const Duration latency : {1ms, 200ms}) {
    latency_ = latency;
    attempt_count_ = 0;
    registered_times_.clear();
    for (std::uint64_t identity = 0; identity < 60'000; ++identity) {
      register_phone(identity);
      if (identity % 20 == 0) advance_time(1ms);
    }
    advance_time(72s);
    EXPECT_EQ(registered_times_.size(), 60'000);
    EXPECT_LT(attempt_count_, 3 * 60'000);
    EXPECT_LT(max_core_backlog_, 100ms + latency);
    advance_time(1s);
  }
}

TEST_F(RegistrationPacerTest, FloodOfOneIdentityDoesNotDelayAnother) {
  for (int count = 0; count < 50'000; ++count) register_phone(1);
  advance_time(10ms);
  EXPECT_TRUE(register_phone(2));
  advance_time(100ms);
  EXPECT_TRUE(registered_times_.contains(2));
}

TEST_F(RegistrationPacerTest, LostResponsesDoNotCloseTheWindow) {
  is_core_answering_ = false;
  for (std::uint64_t identity = 0; identity < 40; ++identity) register_phone(identity);
  advance_time(1s);
  is_core_answering_ = true;
  advance_time(1100ms);
  EXPECT_TRUE(registered_times_.contains(39));
}

}  // namespace
}  // namespace sigedge::gateway
