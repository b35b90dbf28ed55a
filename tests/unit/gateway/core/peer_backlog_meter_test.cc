#include "sip_transport/peer_backlog_meter.h"

#include <gtest/gtest.h>

#include "sip/message/stream_framer.h"

namespace sigedge::sip_transport {
namespace {

class PeerBacklogMeterTest : public testing::Test {
 protected:
  // Returns the number of pings.
  int receive_segments(Duration duration, bool are_full) {
    int ping_count = 0;
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += 100ms) {
      ping_count += meter_.record_segments(now_, are_full) ? 1 : 0;
    }
    return ping_count;
  }
  void answer_first_ping() {
    ASSERT_EQ(receive_segments(100ms, /*are_full=*/false), 1);
    meter_.record_pong(now_);
  }

  MonotonicTime now_{1h};
  PeerBacklogMeter meter_;
};

TEST_F(PeerBacklogMeterTest, DelayFollowsThePongsOfABacklog) {
  answer_first_ping();
  EXPECT_EQ(receive_segments(2s, /*are_full=*/true), 1);
  EXPECT_EQ(meter_.get_delay(now_), 2s);
  meter_.record_pong(now_);
  EXPECT_EQ(receive_segments(300ms, /*are_full=*/true), 1);
  EXPECT_EQ(meter_.get_delay(now_), 2s);
  meter_.record_pong(now_);
  EXPECT_EQ(meter_.get_delay(now_), 300ms);
}

TEST_F(PeerBacklogMeterTest, SlowReaderHasNoDelayAndGetsNoFurtherPing) {
  EXPECT_EQ(receive_segments(3s, /*are_full=*/false), 1);
  meter_.record_pong(now_);
  EXPECT_EQ(receive_segments(3s, /*are_full=*/false), 0);
  EXPECT_EQ(meter_.get_delay(now_), 0s);
  receive_segments(100ms, /*are_full=*/true);
  EXPECT_EQ(meter_.get_delay(now_), 100ms);
}

TEST_F(PeerBacklogMeterTest, PeerThatStopsHasNoDelay) {
  answer_first_ping();
  receive_segments(1s, /*are_full=*/true);
  EXPECT_EQ(meter_.get_delay(now_ + 500ms), 0s);
}

TEST_F(PeerBacklogMeterTest, PeerThatIgnoresPingsHasNoDelay) {
  EXPECT_EQ(receive_segments(5s, /*are_full=*/true), 1);
  EXPECT_EQ(meter_.get_delay(now_), 0s);
}

TEST(StreamFramerPongTest, ReportsOnlyAnEmptyLineBetweenMessages) {
  sip::StreamFramer framer;
  const std::string message = "MESSAGE sip:a SIP/2.0\r\nContent-Length: 2\r\n\r\n\r\n";
  framer.append_bytes(message + message + "\r\n" + message);
  for (const bool has_pong : {false, false, true}) {
    EXPECT_EQ(framer.read_frame().value().text, message);
    EXPECT_EQ(framer.take_pong(), has_pong);
  }
  EXPECT_FALSE(framer.take_pong());
}

}  // namespace
}  // namespace sigedge::sip_transport
