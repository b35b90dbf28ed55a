#include "trunk/send_queue.h"

#include <gmock/gmock.h>

namespace sigedge::trunk {
namespace {

class SendQueueTest : public testing::Test {
 protected:
  void queue_messages(const std::vector<TrunkMessage>& messages) {
    EnvelopeBatch batch(0, 1);
    for (const TrunkMessage& message : messages) {
      TrunkMessageBuffer buffer;
      const ByteView encoding = encode_trunk_message(message, buffer);
      batch.add_message(0, encoding);
      written_byte_count_ += encoding.size();
    }
    batch.move_entries(shared_.outbox);
    EXPECT_TRUE(queue_.take_outbox(now_));
  }

  Bytes write_all_types() {
    Bytes types;
    while (!queue_.is_empty()) {
      queue_.write_batch(now_, [&](const EnvelopeBatch::Entry& entry) {
        types.push_back(entry.envelope.message.front() & 0x7f);
      });
    }
    return types;
  }

  std::size_t count_queued_bytes() {
    return written_byte_count_ - shared_.get_dequeued_byte_count(0, 0);
  }

  MonotonicTime now_{1h};
  std::size_t written_byte_count_ = 0;
  const Bytes frame_ = Bytes(100);
  SharedConnection shared_{1, {}, 1, 1};
  SendQueue queue_{shared_};
};

TEST_F(SendQueueTest, DropsOnlyFramesThatHaveWaitedTooLong) {
  queue_messages({RelayedFrame{.frame = frame_}, Ping{}, DivertedFrame{{.frame = frame_}}});
  now_ += timing::kMaxTrunkSendDelay - 1ms;
  queue_messages({RelayedFrame{.frame = frame_}});
  EXPECT_EQ(queue_.remove_expired(now_), 0);
  EXPECT_EQ(queue_.remove_expired(now_ + 1ms), 2);
  EXPECT_EQ(shared_.send_delay.load(), timing::kMaxTrunkSendDelay);
  EXPECT_THAT(write_all_types(), testing::ElementsAre(Ping::kType, RelayedFrame::kType));
  EXPECT_EQ(count_queued_bytes(), 0);
  queue_.remove_expired(now_);
  EXPECT_EQ(shared_.send_delay.load(), 0s);
}

TEST_F(SendQueueTest, FewAcknowledgementsWaitForOtherMessage) {
  const MonotonicTime start = now_;
  queue_messages({RelayedFrame{.frame = frame_}});
  now_ += 1ms;
  queue_messages({RelayedFrame{.frame = frame_}});
  EXPECT_EQ(queue_.get_write_time(), start + 4ms);
  shared_.is_outbox_urgent = true;
  queue_messages({Ping{}});
  EXPECT_EQ(queue_.get_write_time(), now_);
  write_all_types();

  queue_messages({RelayedFrame{.frame = frame_}});
  EXPECT_EQ(queue_.get_write_time(), now_ + 4ms);
  queue_messages(std::vector<TrunkMessage>(4, RelayedFrame{.frame = frame_}));
  EXPECT_EQ(queue_.get_write_time(), now_);
}

TEST_F(SendQueueTest, CountsMessageAsQueuedUntilItHasCrossedASlowLink) {
  shared_.link_delay = 3s;
  queue_messages({RelayedFrame{.frame = frame_}});
  write_all_types();
  queue_.remove_expired(now_ + 2900ms);
  EXPECT_EQ(count_queued_bytes(), written_byte_count_);
  EXPECT_EQ(queue_.remove_expired(now_ + 3s), 0);
  EXPECT_EQ(count_queued_bytes(), 0);
}

}  // namespace
}  // namespace sigedge::trunk
