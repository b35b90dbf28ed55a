#include "proxy/flows/load_queue.h"

#include <gtest/gtest.h>

namespace sigedge::proxy {
namespace {

TEST(LoadQueueTest, OneSourceNeitherFillsTheQueueNorDelaysAnother) {
  const PhonePath busy_source{*parse_socket_address("192.0.2.1:1")};
  const PhonePath other_source{*parse_socket_address("192.0.2.2:1")};
  const Bytes datagram(1000);
  LoadQueue queue(100'000);
  std::uint8_t flow_count = 0;
  while (!queue.hold_datagram(FlowId{{flow_count}}, IdentityTag{flow_count},
                              {{}, busy_source, datagram}))
    ++flow_count;
  EXPECT_GT(flow_count, 10);

  const FlowId other_flow_id{{255}};
  EXPECT_EQ(queue.hold_datagram(other_flow_id, IdentityTag{255}, {{}, other_source, datagram}),
            std::nullopt);
  EXPECT_EQ(queue.start_read(2, 2), FlowId{{0}});
  EXPECT_EQ(queue.start_read(2, 2), other_flow_id);
}

TEST(LoadQueueTest, ForgedSourcesOfOneIdentityNeitherFillTheQueueNorDelayAnother) {
  LoadQueue queue(100'000);
  const auto hold_datagram = [&](std::uint8_t number, IdentityTag identity_tag) {
    const PhonePath source{{IpAddress::from_ipv4({192, 0, 2, number}), 1}};
    return queue.hold_datagram(FlowId{{number}}, identity_tag, {{}, source, Bytes(1000)});
  };
  for (std::uint8_t number = 0; number < 200; ++number) hold_datagram(number, IdentityTag{1});
  EXPECT_GT(queue.get_load_count(), 10);
  ASSERT_EQ(hold_datagram(255, IdentityTag{2}), std::nullopt);
  int earlier_read_count = 0;
  while (queue.start_read(1000, 1000).value() != FlowId{{255}}) ++earlier_read_count;
  // One is the turn of its first source, and one that of the identity.
  EXPECT_EQ(earlier_read_count, 2);
}

}  // namespace
}  // namespace sigedge::proxy
