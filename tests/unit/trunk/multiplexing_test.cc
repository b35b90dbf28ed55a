#include "trunk/multiplexing.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "trunk/link_condition.h"
#include "trunk/write_interval.h"

namespace sigedge::trunk {
namespace {

using testing::ElementsAre;

std::vector<Bytes> take_encodings(EnvelopeBatch& batch, std::size_t receiver_count) {
  Bytes queue;
  batch.move_entries(queue);
  std::vector<Bytes> encodings;
  for (ByteView entries = queue; !entries.empty();) {
    encodings.push_back(copy_bytes(EnvelopeBatch::take_entry(entries, receiver_count).encoding));
  }
  return encodings;
}

TEST(MultiplexingTest, EncodesSettingsAndEnvelopes) {
  EXPECT_THAT(encode_settings({8, 258us}), ElementsAre(0xff, 8, 0, 0, 1, 2));
  EnvelopeBatch batch(3, 10);
  batch.add_message(9, Bytes{0x14});
  EXPECT_THAT(take_encodings(batch, 10), ElementsAre(Bytes{3, 0, 2, 0x14}));
}

TEST(MultiplexingTest, SendsTheSameMessagesForAllWorkersOnce) {
  EnvelopeBatch batch(0, 8);
  for (std::size_t index = 0; index < 8; ++index) {
    batch.add_message(index, Bytes{0x1f});
    batch.add_message(index, Bytes{0x12});
  }
  EXPECT_THAT(take_encodings(batch, 8), ElementsAre(Bytes{0, 0xff, 0x1f}, Bytes{0, 0xff, 0x12}));
}

TEST(MultiplexingTest, KeepsTheMessagesOfEachReceiverInOrder) {
  EXPECT_TRUE(rc::check([](const std::vector<std::pair<std::uint8_t, std::uint8_t>>& sends) {
    constexpr std::size_t kReceiverCount = 4;
    std::array<Bytes, kReceiverCount> expected;
    std::array<Bytes, kReceiverCount> received;
    EnvelopeBatch batch(0, kReceiverCount);
    for (const auto& [receiver, value] : sends) {
      const Bytes message{static_cast<std::uint8_t>(value % 3)};
      batch.add_message(receiver % kReceiverCount, message);
      expected[receiver % kReceiverCount].push_back(message.front());
    }
    for (const Bytes& encoding : take_encodings(batch, kReceiverCount)) {
      const auto envelope =
          std::get<Envelope>(*decode_channel_message(encoding, 1, kReceiverCount));
      for (std::size_t index = 0; index < kReceiverCount; ++index) {
        if ((envelope.receiver_mask >> index & 1) != 0)
          received[index].push_back(envelope.message.front());
      }
    }
    RC_ASSERT(received == expected);
  }));
}

TEST(MultiplexingTest, RejectsTruncatedMessagesAndUnknownWorkers) {
  EXPECT_TRUE(decode_channel_message(Bytes{1, 4, 0x14}, 2, 3));
  EXPECT_TRUE(decode_channel_message(Bytes{0xff, 64, 0, 0, 0, 0, 7}, 0, 3));
  for (const Bytes& bytes : std::vector<Bytes>{{},
                                               {1},
                                               {2, 4, 0x14},
                                               {1, 8, 0x14},
                                               {1, 0, 0x14},
                                               {0xff, 1, 0},
                                               {0xff, 0, 0, 0, 0, 0},
                                               {0xff, 65, 0, 0, 0, 0}}) {
    EXPECT_FALSE(decode_channel_message(bytes, 2, 3)) << testing::PrintToString(bytes);
  }
}

TEST(WriteIntervalTest, GrowsWithLoadAndConnectionsUpToItsLimit) {
  EXPECT_EQ(compute_write_interval(24, 2000), 0s);
  EXPECT_LT(compute_write_interval(3, 1'000'000), 1ms);
  EXPECT_GT(compute_write_interval(24, 12'000), compute_write_interval(24, 4000));
  EXPECT_EQ(compute_write_interval(768, 12'000), kMaxWriteInterval);
}

TEST(WriteIntervalTest, GrowsWithAQueueButNotWithDelayedAcknowledgements) {
  EXPECT_EQ(compute_congested_write_interval(40ms), 0s);
  EXPECT_GT(compute_congested_write_interval(100ms), kMaxWriteInterval);
  EXPECT_LT(compute_congested_write_interval(3s), timing::kPingInterval / 2);
}

TEST(LinkConditionTest, SendBufferIsSmallUntilOneSecondAfterAQueue) {
  const MonotonicTime start{1h};
  LinkCondition link;
  const int normal_size = link.get_send_buffer_size();
  EXPECT_TRUE(link.add_sample(start, {.queue_delay = 81ms}));
  EXPECT_FALSE(link.add_sample(start + 900ms, {}));
  EXPECT_LT(link.get_send_buffer_size(), normal_size / 10);
  EXPECT_TRUE(link.add_sample(start + 1s, {}));
  EXPECT_EQ(link.get_send_buffer_size(), normal_size);
}

TEST(LinkConditionTest, IsCongestedForThirtySecondsAfterLossWithoutAQueue) {
  const MonotonicTime start{1h};
  LinkCondition link;
  net::SegmentCounts counts{500, 500, 20, 40ms};
  EXPECT_FALSE(link.add_sample(start, counts));
  counts = {550, 550, 24};
  EXPECT_TRUE(link.add_sample(start + 1s, counts));
  EXPECT_FALSE(link.add_sample(start + 30s, counts));
  EXPECT_TRUE(link.is_congested());
  EXPECT_TRUE(link.add_sample(start + 31s, counts));
  EXPECT_FALSE(link.is_congested());
  counts = {600, 600, 28};
  EXPECT_TRUE(link.add_sample(start + 32s, counts));
  counts = {650, 650, 32, 81ms};
  EXPECT_TRUE(link.add_sample(start + 33s, counts));
  EXPECT_FALSE(link.is_congested());
}

}  // namespace
}  // namespace sigedge::trunk
