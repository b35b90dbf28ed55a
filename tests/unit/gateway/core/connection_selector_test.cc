#include "gateway/core/connection_selector.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>
#include <utility>

namespace sigedge::gateway {
namespace {

class ConnectionSelectorTest : public testing::Test {
 protected:
  static constexpr std::size_t kCommonCount = 8;

  // Returns the connection, unless the request waits.
  std::optional<std::size_t> submit_request(std::uint64_t call_number, bool is_ack = false) {
    selector.submit_request(now,
                            {.call = {{}, call_number},
                             .transaction = {{}, ++request_number},
                             .is_ack = is_ack,
                             .destination = {.transport = Transport::kTcp},
                             .message = {.content = Bytes(request_size), .identity = identity}});
    const std::vector<CoreRequest> requests = take_ready_requests();
    return requests.empty() ? std::nullopt : std::optional(requests.back().connection_index);
  }
  void record_response(std::uint64_t call_number, std::uint64_t number, Duration time = 20ms) {
    selector.record_response(now, {{{}, call_number}, {{}, number}, identity, time});
  }
  std::vector<CoreRequest> take_ready_requests() {
    std::vector<CoreRequest> requests;
    selector.send_ready_requests(
        [&](CoreRequest request) { requests.push_back(std::move(request)); });
    return requests;
  }

  MonotonicTime now{1h};
  IdentityHash identity{1};
  std::uint64_t request_number = 0;
  std::size_t request_size = 500;
  ConnectionSelector selector{kCommonCount};
};

TEST_F(ConnectionSelectorTest, SpreadsABusyIdentityWhoseRequestsAreAnswered) {
  std::vector<std::uint64_t> invite_numbers;
  for (std::size_t call_number = 0; call_number < 1000; ++call_number, now += 2ms) {
    ASSERT_EQ(submit_request(call_number), call_number % kCommonCount);
    invite_numbers.push_back(request_number);
    if (call_number < 10) continue;
    record_response(call_number - 10, invite_numbers[call_number - 10]);
    ASSERT_TRUE(submit_request(call_number - 10, /*is_ack=*/true));
  }
}

TEST_F(ConnectionSelectorTest, BoundsTheDelayThatALastingFloodCausesOnCommonConnections) {
  for (const std::uint64_t call_count : {1, 8, 1'000'000}) {
    selector = ConnectionSelector(kCommonCount);
    std::deque<std::pair<MonotonicTime, std::uint64_t>> unanswered_requests;
    // The identity sends 4,000 requests a second, and the core answers 1,000.
    for (const MonotonicTime end = now + 60s; now < end; now += 1ms) {
      for (int count = 0; count < 4; ++count) {
        if (submit_request((request_number + 1) % call_count).value_or(kCommonCount) <
            kCommonCount) {
          unanswered_requests.emplace_back(now, request_number);
        }
      }
      selector.handle_tick(now);
      ASSERT_LT(unanswered_requests.size(), 130);
      if (unanswered_requests.empty()) continue;
      const auto [sent_at, number] = unanswered_requests.front();
      record_response(number % call_count, number, now - sent_at);
      unanswered_requests.pop_front();
    }
  }
}

TEST_F(ConnectionSelectorTest, MovesOnlyAnIdentitysUnansweredBacklogToOneOverflowConnection) {
  std::multiset<std::size_t> overflow_indexes;
  for (std::size_t call_number = 0; call_number < 1000; ++call_number) {
    const std::size_t index = submit_request(call_number).value();
    ASSERT_LT(index, selector.get_connection_count());
    if (index >= kCommonCount) overflow_indexes.insert(index);
  }
  ASSERT_FALSE(overflow_indexes.empty());
  EXPECT_EQ(overflow_indexes.count(*overflow_indexes.begin()), 976);
  identity = IdentityHash{2};
  EXPECT_LT(submit_request(1000).value(), kCommonCount);
}

TEST_F(ConnectionSelectorTest, BoundsTheBytesThatManyFloodingIdentitiesSendOnCommonConnections) {
  for (const std::size_t size : {3000, 64'000}) {
    selector = ConnectionSelector(kCommonCount);
    request_size = size;
    std::size_t common_byte_count = 0;
    for (std::uint64_t number = 0; number < 60'000; ++number, now += 1ms) {
      identity = IdentityHash{number % 100};
      if (submit_request(number).value() < kCommonCount) common_byte_count += size;
    }
    EXPECT_LT(common_byte_count / 60, 200'000);
    request_size = 500;
    identity = IdentityHash{100};
    EXPECT_LT(submit_request(60'000).value(), kCommonCount);
  }
}

TEST_F(ConnectionSelectorTest, KeepsARequestBehindTheAckOfItsCall) {
  for (std::size_t call_number = 0; call_number < 9; ++call_number) submit_request(call_number);
  for (std::size_t call_number = 9; call_number < 2000; ++call_number, now += 10ms) {
    const std::size_t ack_index = submit_request(call_number, /*is_ack=*/true).value();
    ASSERT_EQ(submit_request(call_number), ack_index);
  }
}

TEST_F(ConnectionSelectorTest, ReturnsACallToACommonConnectionOnceItsLatestRequestIsAnswered) {
  for (std::size_t call_number = 0; call_number <= 24; ++call_number) submit_request(call_number);
  now += 5s;
  EXPECT_GE(submit_request(24), kCommonCount);
  record_response(24, request_number - 1);
  EXPECT_GE(submit_request(24), kCommonCount);
  record_response(24, request_number);
  EXPECT_EQ(submit_request(24), 0);
}

TEST_F(ConnectionSelectorTest, MovesAFloodingCallOnlyAfterItsEarlierRequestsAreRead) {
  for (const bool is_answered : {true, false}) {
    selector = ConnectionSelector(kCommonCount);
    request_number = 0;
    while (request_number < 96) ASSERT_EQ(submit_request(3), 3);
    while (request_number < 200) ASSERT_EQ(submit_request(3), std::nullopt);
    record_response(3, 95);
    selector.handle_tick(now += 1s);
    EXPECT_EQ(submit_request(3), std::nullopt);
    if (is_answered) {
      record_response(3, 96);
    } else {
      // Another identity's later request on the same connection is answered.
      const std::uint64_t last_number = request_number;
      identity = IdentityHash{2};
      ASSERT_EQ(submit_request(3 + kCommonCount), 3);
      record_response(3 + kCommonCount, std::exchange(request_number, last_number));
      identity = IdentityHash{1};
      selector.handle_tick(now += 50ms);
    }
    std::uint64_t expected_number = 96;
    for (const CoreRequest& request : take_ready_requests()) {
      EXPECT_EQ(request.transaction.hash, ++expected_number);
      EXPECT_EQ(request.connection_index, selector.select_overflow_connection(identity));
    }
    EXPECT_EQ(expected_number, request_number);
  }
}

TEST_F(ConnectionSelectorTest, KeepsACallOnOneConnectionWhileTheCoreIsStalled) {
  const std::size_t first_index = submit_request(0).value();
  selector.handle_tick(now += 2s);
  for (std::uint64_t call_number = 1; call_number <= 24; ++call_number) submit_request(call_number);
  EXPECT_EQ(submit_request(0), first_index);
}

TEST_F(ConnectionSelectorTest, SendsAnUnansweredFloodingCallInOrderAtTheRateOfItsWindow) {
  while (request_number < 200) submit_request(3);
  std::uint64_t sent_count = 96;
  for (Duration elapsed = 50ms; elapsed <= 7s; elapsed += 50ms) {
    selector.handle_tick(now + elapsed);
    for (const CoreRequest& request : take_ready_requests()) {
      ASSERT_EQ(request.transaction.hash, ++sent_count);
      ASSERT_EQ(request.connection_index, 3);
    }
    ASSERT_LE(sent_count, 96 + elapsed / 50ms);
  }
  EXPECT_EQ(sent_count, 200);
}

TEST_F(ConnectionSelectorTest, BoundsTheUnansweredBytesOfManySmallIdentitiesOnCommonConnections) {
  // For 60 s, they send 3 MB/s together, and the core answers nothing.
  for (const std::uint64_t identity_count : {400, 4000}) {
    selector = ConnectionSelector(kCommonCount);
    request_size = 3000;
    std::size_t common_byte_count = 0;
    for (std::uint64_t number = 0; number < 60'000; ++number, now += 1ms) {
      identity = IdentityHash{number % identity_count};
      // The first three requests of each are those of an ordinary phone.
      const bool is_counted = identity_count == 400 || number >= 3 * identity_count;
      if (submit_request(number).value() < kCommonCount && is_counted) {
        common_byte_count += request_size;
      }
    }
    EXPECT_LT(common_byte_count / 60, 200'000) << identity_count;
  }
}

TEST_F(ConnectionSelectorTest, GivesTheSharedWindowToTheIdentityThatSendsLeast) {
  for (std::uint64_t number = 0; number < 60'000; ++number, now += 1ms) {
    identity = IdentityHash{number % 400};
    request_size = 3000;
    submit_request(request_number);
    if (number % 200 != 0) continue;
    identity = IdentityHash{400};
    request_size = 500;
    ASSERT_LT(submit_request(request_number).value(), kCommonCount) << number;
  }
}

}  // namespace
}  // namespace sigedge::gateway
