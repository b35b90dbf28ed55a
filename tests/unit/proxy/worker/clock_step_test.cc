#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

using GatewayClockStepTest = WorkerTest;

TEST_F(GatewayClockStepTest, DatagramWithheldUntilAfterTheStepIsNotRelayed) {
  validate_first_path();
  const Bytes withheld_datagram = seal_frame();
  advance_time(25s);
  send_from_gateway(GatewayStatus{.time_since_step_back = 100ms});
  send_from_phone(withheld_datagram);
  EXPECT_EQ(get_relayed_count(), 0);
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 1);
}

TEST_F(GatewayClockStepTest, EpochThatIsNewerThanTheStepStays) {
  advance_time(5s);
  const Epoch epoch = worker_->get_epoch();
  send_from_gateway(GatewayStatus{.time_since_step_back = 6s});
  EXPECT_EQ(worker_->get_epoch(), epoch);
}

}  // namespace
}  // namespace sigedge::proxy
