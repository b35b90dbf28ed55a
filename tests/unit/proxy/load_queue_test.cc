#include "proxy/load_queue.h"

#include <gtest/gtest.h>

namespace sigedge::proxy {
namespace {

TEST(LoadQueueTest, OneSourceNeitherFillsTheQueueNorDelaysAnother) {
  const PhonePath busy_source{*parse_socket_address("192.0.2.1:1")};
  const PhonePath other_source{*parse_socket_address("192.0.2.2:1")};
  const Bytes datagram(1000);
  LoadQueue queue(100'000);
  std::uint8_t flow_count = 0;
  while (!queue.hold_datagram(FlowId{{flow_count}}, {{}, busy_source, datagram})) ++flow_count;
  EXPECT_GT(flow_count, 10);

  const FlowId other_flow_id{{255}};
  EXPECT_EQ(queue.hold_datagram(other_flow_id, {{}, other_source, datagram}), std::nullopt);
  EXPECT_EQ(queue.start_read(2, 2), FlowId{{0}});
  EXPECT_EQ(queue.start_read(2, 2), other_flow_id);
}

}  // namespace
}  // namespace sigedge::proxy
