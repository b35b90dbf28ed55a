#include "load/traffic/shard_link.h"

#include <gtest/gtest.h>

namespace sigedge::load {
namespace {

class ShardLinkTest : public testing::Test {
 protected:
  static constexpr Duration kMaxDelay = 1s;

  bool wait_for_failure(Duration timeout) {
    return loop.run_until([&] { return link.get_failed_request_count() > 0; }, timeout);
  }

  net::EventLoop loop;
  IpAddress ip = *parse_ip_address("127.0.0.1");
  // Nothing accepts or reads, so the kernel acknowledges only what fits its receive buffer.
  net::FileDescriptor listening_socket = *net::listen_tcp_socket({ip});
  ShardLink link{loop, ip, net::get_local_address(listening_socket), kMaxDelay};
};

TEST_F(ShardLinkTest, DoesNotCountAcknowledgedRequest) {
  link.forward_request("request");
  EXPECT_FALSE(wait_for_failure(kMaxDelay + 200ms));
}

TEST_F(ShardLinkTest, CountsOnlyRequestThatIsUnacknowledgedAfterMaxDelay) {
  link.forward_request("request");
  link.forward_request(std::string(std::size_t{16} << 20, 'x'));
  ASSERT_TRUE(wait_for_failure(30s));
  EXPECT_EQ(link.get_failed_request_count(), 1);
}

TEST_F(ShardLinkTest, CountsRequestsOfEachRefusedConnection) {
  listening_socket = {};
  link.forward_request("first");
  ASSERT_TRUE(wait_for_failure(30s));
  link.forward_request("second");
  link.forward_request("third");
  EXPECT_TRUE(loop.run_until([&] { return link.get_failed_request_count() == 3; }, 30s));
}

}  // namespace
}  // namespace sigedge::load
