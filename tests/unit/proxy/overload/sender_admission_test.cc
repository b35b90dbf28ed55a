// A worker's queue, its levels and its senders in a closed loop, in virtual time.
#include "proxy/overload/sender_admission.h"

#include <gtest/gtest.h>

#include <queue>
#include <random>

#include "client/routes/route_loads.h"
#include "proxy/overload/fragment_queue.h"
#include "proxy/sockets/socket_queue_limit.h"

namespace sigedge::proxy {
namespace {

// Each step's part of the time for one message, in either direction.
constexpr double kReadCost = 0.4;
constexpr double kRelayCost = 0.2;
constexpr double kSendCost = 0.4;
constexpr double kCapacityPerS = 10'000;

struct Load {
  double uplink_share = 0.5;
  std::size_t phone_count = 1000;
};

struct Totals {
  // By is_uplink.
  std::array<double, 2> sent_counts{};
  std::array<double, 2> delivered_counts{};
  double late_failure_count = 0;  // Their senders knew after over a round trip and 200 ms.
  Duration max_delay{};

  [[nodiscard]] double get_delivered_count() const {
    return delivered_counts[0] + delivered_counts[1];
  }
  [[nodiscard]] double get_failed_count() const {
    return sent_counts[0] + sent_counts[1] - get_delivered_count();
  }
};

class OverloadLoop {
 public:
  explicit OverloadLoop(const Load& load) : load_(load), phones_(load.phone_count) {}

  // Offers `factor` times the capacity. The result describes those messages, and changes until they
  // have ended.
  const Totals& offer_load(double factor, Duration duration) {
    Totals& totals = totals_.emplace_back();
    std::exponential_distribution<double> gap_s(factor * kCapacityPerS);
    std::chrono::duration<double> offset{};
    for (const MonotonicTime start = now_; now_ < start + duration; run_iteration()) {
      for (; start + offset < now_; offset += 1s * gap_s(random_)) submit_message(totals);
    }
    return totals;
  }

 private:
  struct Message {
    Totals* totals = nullptr;
    std::size_t phone_index = 0;
    bool is_uplink = false;
    MonotonicTime sent_at;
    bool has_ended = false;
    bool is_delivered = false;
    bool was_sent = false;
  };
  enum class Step : std::uint8_t { kFragment, kPhoneAck, kAck, kRefusal, kDownlink, kTimeout };
  struct Event {
    MonotonicTime time;
    Step step{};
    std::uint64_t number = 0;
    std::optional<OverloadFrame> frame;

    bool operator>(const Event& other) const { return time > other.time; }
  };

  static Duration get_one_way_delay(const Message& message) {
    return 10ms + message.phone_index % 141 * 1ms;
  }
  void spend_time(double cost) { now_ += std::chrono::round<Duration>(1s * cost / kCapacityPerS); }

  void submit_message(Totals& totals) {
    const bool is_uplink = std::bernoulli_distribution(load_.uplink_share)(random_);
    const std::uint64_t number = messages_.size();
    messages_.push_back({&totals, random_() % phones_.size(), is_uplink, now_});
    ++totals.sent_counts[is_uplink];
    if (is_uplink) return send_from_phone(number);
    if (admits(admission_.get_sender_level(), number)) trunk_.push_back(number);
  }

  static bool admits(const AdmissionLevel& level, std::uint64_t number) {
    return level.admits(WorkClass::kNewRequest, compute_admission_hash({0, number}));
  }

  void send_from_phone(std::uint64_t number) {
    Message& message = messages_[number];
    const AdmissionLevel level = phones_[message.phone_index].get_level(
        now_, ProxyId{}, std::exchange(message.was_sent, true));
    if (!admits(level, number) || now_ - message.sent_at > timing::kSendTimeout) {
      return end_message(message);
    }
    const Duration delay = get_one_way_delay(message);
    const Duration timeout = now_ == message.sent_at ? 3 * delay + 80ms : 1s;
    events_.push({now_ + delay, Step::kFragment, number});
    events_.push({now_ + timeout + level.queue_delay, Step::kTimeout, number});
  }

  void end_message(Message& message) const {
    if (std::exchange(message.has_ended, true) || message.is_delivered) return;
    if (now_ - message.sent_at > 2 * get_one_way_delay(message) + 200ms) {
      ++message.totals->late_failure_count;
    }
  }

  void send_to_phone(Step step, std::uint64_t number) {
    spend_time(kSendCost);
    const OverloadFrame frame{admission_.get_sender_level(), queue_.is_overloaded()};
    events_.push(
        {now_ + get_one_way_delay(messages_[number]), step, number,
         frame.is_busy || !frame.level.admits_all() ? std::optional(frame) : std::nullopt});
  }

  void handle_event(const Event& event) {
    Message& message = messages_[event.number];
    if (event.step == Step::kTimeout) {
      if (!message.has_ended) send_from_phone(event.number);
    } else if (event.step <= Step::kPhoneAck) {
      const std::uint8_t label =
          event.step == Step::kFragment ? make_request_label({0, event.number}, true) : 0;
      if (admission_.get_filter().passes({&label, 1}) && socket_.size() < limit_.get_max_size()) {
        socket_.push_back(event);
      }
    } else {
      phones_[message.phone_index].record_datagram(now_, ProxyId{},
                                                   event.frame ? &*event.frame : nullptr);
      if (event.step != Step::kDownlink) return end_message(message);
      events_.push({now_ + get_one_way_delay(message), Step::kPhoneAck, event.number});
    }
  }

  void serve_message(std::uint64_t number) {
    Message& message = messages_[number];
    ++admission_.get_counts().served;
    if (message.is_uplink) spend_time(kRelayCost);
    send_to_phone(message.is_uplink ? Step::kAck : Step::kDownlink, number);
    if (std::exchange(message.is_delivered, true)) return;
    ++message.totals->delivered_counts[message.is_uplink];
    message.totals->max_delay =
        std::max(message.totals->max_delay, now_ - message.sent_at - get_one_way_delay(message));
  }

  void receive_fragment(std::uint64_t number) {
    if (queue_.try_bypass_queue()) return serve_message(number);
    if (messages_[number].is_uplink && !admits(admission_.get_worker_level(), number)) {
      if (admission_.try_send_refusal()) send_to_phone(Step::kRefusal, number);
      return;
    }
    // The trunk's ID carries the message's number.
    ASSERT_TRUE(queue_.push_entry(now_, IdentityHash{messages_[number].phone_index},
                                  WorkClass::kNewRequest, {.message_id = {0, number}},
                                  {.trunk_id = number}));
  }

  void run_iteration() {
    const MonotonicTime started_at = now_;
    for (; !events_.empty() && events_.top().time <= now_; events_.pop()) {
      handle_event(Event(events_.top()));
    }
    std::size_t read_count = 0;
    for (; read_count < 256 && !socket_.empty(); ++read_count, socket_.pop_front()) {
      spend_time(kReadCost);
      if (socket_.front().step == Step::kFragment) receive_fragment(socket_.front().number);
    }
    limit_.record_read(now_, read_count, socket_.size() > 64);
    for (int count = 0; count < 256 && !trunk_.empty(); ++count, trunk_.pop_front()) {
      spend_time(kRelayCost);
      receive_fragment(trunk_.front());
    }
    const Duration delay = limit_.has_backlog() ? limit_.predict_delay(socket_.size()) : 0s;
    queue_.start_batch(now_, 64, {delay, trunk_.size() * 1024});
    while (const auto entry = queue_.take_entry(now_)) serve_message(*entry->trunk_id);
    queue_.update_level(now_);
    admission_.update_levels(now_, queue_.get_level());
    if (now_ >= tick_at_) {
      tick_at_ = now_ + 50ms;
      admission_.update_filter(delay);
    }
    now_ = std::max(now_, started_at + 1ms);
  }

  Load load_;
  std::mt19937_64 random_;
  MonotonicTime now_{1h};
  MonotonicTime tick_at_;
  std::deque<Totals> totals_;
  std::vector<Message> messages_;
  std::vector<client::RouteLoads> phones_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::deque<std::uint64_t> trunk_;
  std::deque<Event> socket_;
  SocketQueueLimit limit_{TrafficClass::kOrdinary};
  FragmentQueue queue_;
  SenderAdmission admission_;
};

// Returns the totals of 5 s of steady overload.
Totals check_overload(const Load& load, double factor) {
  SCOPED_TRACE(testing::Message() << factor << " times the capacity");
  OverloadLoop loop(load);
  loop.offer_load(0.5, 1s);
  const Totals& onset = loop.offer_load(factor, 7s);
  const Totals& steady = loop.offer_load(factor, 5s);
  loop.offer_load(0.5, 2s);
  const Totals& recovered = loop.offer_load(0.5, 1s);
  loop.offer_load(0.5, 1s);
  EXPECT_GT(onset.get_delivered_count(), 0.75 * 7 * kCapacityPerS);
  EXPECT_GT(steady.get_delivered_count(), 0.85 * 5 * kCapacityPerS);
  EXPECT_NEAR(steady.delivered_counts[1] / steady.get_delivered_count(), load.uplink_share, 0.1);
  EXPECT_EQ(recovered.get_failed_count(), 0);
  EXPECT_LT(recovered.max_delay, 10ms);
  return steady;
}

TEST(SenderAdmissionTest, KeepsGoodputAndRefusesPromptlyInEitherDirection) {
  for (const double uplink_share : {0.0, 0.5, 1.0}) {
    SCOPED_TRACE(uplink_share);
    for (const double factor : {1.2, 3.0, 10.0}) {
      const Totals totals = check_overload({uplink_share, /*phone_count=*/1000}, factor);
      EXPECT_LT(totals.late_failure_count, totals.get_failed_count() / 100) << factor;
      EXPECT_LT(totals.max_delay, 1s) << factor;
    }
  }
}

// Each phone hears from the worker every 3 s, so the kernel must drop most of the excess.
TEST(SenderAdmissionTest, KeepsGoodputIfPhonesRarelyHearTheLevel) {
  for (const double factor : {2.0, 10.0}) check_overload({.phone_count = 30'000}, factor);
}

TEST(SenderAdmissionTest, BurstOfTwoSecondsOfWorkLosesNothing) {
  OverloadLoop loop({.phone_count = 20'000});
  loop.offer_load(0.05, 1s);
  const Totals& burst = loop.offer_load(20, 100ms);
  const Totals& rest = loop.offer_load(0.05, 6s);
  loop.offer_load(0.05, 1s);
  EXPECT_EQ(burst.get_failed_count(), 0);
  EXPECT_LT(burst.max_delay, timing::kMaxTakeoverDelay);
  EXPECT_EQ(rest.get_failed_count(), 0);
}

}  // namespace
}  // namespace sigedge::proxy
