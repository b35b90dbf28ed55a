#include "protocol/wire/address_token.h"

#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

class AddressTokenTest : public WorkerTest {
 protected:
  [[nodiscard]] std::uint64_t make_token() const {
    return make_address_token(*view_.key_ring, record_.flow_id, kFirstPath.address.ip);
  }

  // Returns whether the proxy has validated `source`, and expects a challenge otherwise.
  bool open_route(std::uint64_t token, const PhonePath& source = kFirstPath) {
    send_from_phone(seal_frames({AddressTokenFrame{token}, KeepaliveFrame{}}), source);
    const bool is_validated =
        replies_.back().get_frame<KeepaliveReplyFrame>().value().is_path_validated;
    EXPECT_NE(replies_.back().get_frame<PathChallengeFrame>().has_value(), is_validated);
    return is_validated;
  }
};

TEST_F(AddressTokenTest, OpensARouteWithOneReply) {
  EXPECT_TRUE(open_route(make_token()));
  EXPECT_EQ(replies_.size(), 1);
  send_downlink_ack();
  EXPECT_TRUE(replies_.back().get_frame<AckFrame>());
}

TEST_F(AddressTokenTest, IsValidOnlyForItsFlowAndIpAddress) {
  const std::uint64_t token = make_token();
  EXPECT_FALSE(open_route(token + 1));
  EXPECT_FALSE(open_route(token, {.address = {IpAddress::from_ipv4({192, 0, 2, 1}), 1}}));
  replace_phone("sip:other@example.org");
  EXPECT_FALSE(open_route(token));
}

TEST_F(AddressTokenTest, DoesNotMoveAValidatedPath) {
  ASSERT_TRUE(open_route(make_token()));
  EXPECT_FALSE(open_route(make_token(), kSecondPath));
}

TEST_F(AddressTokenTest, ExpiresAfterItsLifetime) {
  record_.expires_at += 1h;
  advance_time(kPathTokenLifetime + 3s);
  EXPECT_FALSE(open_route(make_token()));
}

}  // namespace
}  // namespace sigedge::proxy
