// A proxy whose clock is behind dates a restarted phone's flow before its previous one.

#include <gtest/gtest-spi.h>

#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

class MisdatedFlowTest : public WorkerTest {
 protected:
  MisdatedFlowTest() {
    validate_first_path();
    advance_time(1s);
    record_.created_at -= 10s;
    record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, record_.created_at, random_);
    send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
    answer_challenge(replies_.at(0));
  }

  PhonePath find_downlink_path() {
    send_downlink_ack();
    return replies_.back().path;
  }

  void send_keepalive_on_first_flow() {
    record_ = first_record_;
    send_from_phone(seal_frame(KeepaliveFrame{}), kFirstPath);
  }

  const FlowRecord first_record_ = record_;
};

TEST_F(MisdatedFlowTest, RestartedPhoneGetsDownlinkAlthoughItsFlowIsDatedEarlier) {
  advance_time(5s);
  EXPECT_EQ(find_downlink_path(), kSecondPath);
}

TEST_F(MisdatedFlowTest, NewestFlowKeepsTheEndpointIfItAnswers) {
  EXPECT_EQ(replies_.back().path, kFirstPath);
  EXPECT_TRUE(replies_.back().get_frame<PathChallengeFrame>());
  advance_time(1s);
  send_keepalive_on_first_flow();
  advance_time(5s);
  EXPECT_EQ(find_downlink_path(), kFirstPath);
}

TEST_F(MisdatedFlowTest, NewestFlowGetsAnotherChallengeAfterARadioGap) {
  advance_time(2500ms);
  replies_.clear();
  advance_time(1s);
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_EQ(replies_.back().path, kFirstPath);
  EXPECT_EQ(find_downlink_path(), kFirstPath);
}

TEST_F(MisdatedFlowTest, NewestFlowRegainsTheEndpointWithItsNextDatagram) {
  advance_time(5s);
  send_keepalive_on_first_flow();
  EXPECT_EQ(find_downlink_path(), kFirstPath);
}

// Expected to fail: P8 allows no unprompted datagram without a change of a node or a key.
TEST_F(MisdatedFlowTest, SilentNewestFlowGetsNoUnpromptedDatagram) {
  replies_.clear();
  advance_time(5s);
  const std::size_t unprompted_count = replies_.size();
  EXPECT_LE(unprompted_count, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unprompted_count, 0), "unprompted_count");
}

using RenewedFlowTest = WorkerTest;

TEST_F(RenewedFlowTest, LateValidationOfThePreviousFlowCausesNoUnpromptedDatagram) {
  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  const Reply challenge = std::exchange(replies_, {}).at(0);
  const FlowRecord previous_record = record_;
  advance_time(1s);
  record_.created_at += 1s;
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, record_.created_at, random_);
  validate_first_path();

  record_ = previous_record;
  answer_challenge(challenge);
  ASSERT_EQ(worker_->get_statistics().path_validation_count, 2);
  advance_time(5s);
  EXPECT_EQ(replies_.size(), 0);
}

TEST_F(RenewedFlowTest, PreviousFlowOfTheSameSocketCausesNoUnpromptedDatagram) {
  validate_first_path();
  advance_time(1s);
  record_.created_at -= 10s;
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, record_.created_at, random_);
  validate_first_path();
  advance_time(5s);
  EXPECT_EQ(replies_.size(), 0);
}

}  // namespace
}  // namespace sigedge::proxy
