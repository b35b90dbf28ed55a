#include <gtest/gtest.h>

#include <map>
#include <set>

#include "client/client.h"
#include "fault_model/seeded_random.h"

namespace sigedge::client {
namespace {

struct HandshakeRecorder final : ClientOutput {
  void send_datagram(const SocketAddress& /*destination*/, Transport /*transport*/,
                     ByteView /*datagram*/) override {}
  void start_handshake(const HandshakeRequest& request) override {
    ports.push_back(request.proxy_address.port);
  }
  void deliver_message(ByteView /*message*/) override {}
  void complete_send(std::uint64_t /*message_number*/, SendOutcome /*outcome*/) override {}

  std::vector<int> ports;
};

TEST(AddressOrderTest, PhonesThatOneProxyRefusesSpreadOverAllOthers) {
  constexpr int kProxyCount = 8;
  constexpr int kPhonesPerPair = 100;
  ClientOptions options;
  for (std::uint16_t port = 0; port < kProxyCount; ++port)
    options.proxy_addresses.push_back({.port = port});
  fault_model::SeededRandom random(1);
  std::map<std::pair<int, int>, int> pair_counts;
  for (int index = 0; index < kProxyCount * (kProxyCount - 1) * kPhonesPerPair; ++index) {
    HandshakeRecorder output;
    Client client(options, random, output);
    for (MonotonicTime now; output.ports.size() < kProxyCount; now += 2s) {
      client.handle_timeout(now);
      client.handle_handshake_failure(now, 1s);
    }
    ASSERT_EQ(std::set(output.ports.begin(), output.ports.end()).size(), kProxyCount);
    ++pair_counts[{output.ports[0], output.ports[1]}];
  }
  for (const auto& [ports, count] : pair_counts)
    EXPECT_NEAR(count, kPhonesPerPair, kPhonesPerPair * 0.5);
}

}  // namespace
}  // namespace sigedge::client
