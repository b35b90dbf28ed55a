// A NAT can rebind again while the proxy still validates the previous address.

#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

using RepeatedRebindingTest = WorkerTest;

TEST_F(RepeatedRebindingTest, ChallengesANewAddressThatRepeatsAnEarlierResponse) {
  constexpr PhonePath kThirdPath{.address = {.port = 3}};
  validate_first_path();
  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  const PathResponseFrame response{replies_.back().get_frame<PathChallengeFrame>().value().token};
  send_from_phone(seal_frames({response, KeepaliveFrame{}}), kSecondPath);

  // The reply was lost, so the phone's retry repeats the response.
  send_from_phone(seal_frames({response, KeepaliveFrame{}}), kThirdPath);
  ASSERT_TRUE(replies_.back().get_frame<PathChallengeFrame>());
  answer_challenge(replies_.back());
  send_downlink_ack();
  EXPECT_EQ(replies_.back().path, kThirdPath);
}

}  // namespace
}  // namespace sigedge::proxy
