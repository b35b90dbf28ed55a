// Prints the CPU time of the gateway's SIP rules per message. From the repository root:
//
//   g++ -std=c++20 -O2 -Isrc journal/alternatives/0062-sip-rules-timing.cc -o /tmp/rules-timing \
//     build/release/src/{sip,crypto,base}/*.a -lcrypto -lfmt $(pkgconf --libs absl_strings absl_throw_delegate)
#include <ctime>

#include "sip/gateway_rules.h"
#include "sip/tokens.h"

using namespace sigedge;
using namespace sigedge::sip;

void print_cpu_time(const char* name, auto operation) {
  constexpr int kIterationCount = 50'000;
  double best_us = 1e9;
  for (int run = 0; run < 5; ++run) {
    const std::clock_t start_time = std::clock();
    for (int index = 0; index < kIterationCount; ++index) SIGEDGE_CHECK(operation());
    best_us = std::min(best_us, 1.0 * (std::clock() - start_time) / kIterationCount);
  }
  fmt::print("{:20}{:.2f} us\n", name, best_us);
}

int main() {
  const auto key_ring = std::make_shared<KeyRing>(*KeyRing::create({{ClusterKey{1}}}, 1));
  const GatewayRules rules({"edge.example.net:5060"}, key_ring);
  const EndpointId endpoint{{1}};
  const std::string invite =
      "INVITE sip:bob@example.net SIP/2.0\r\n"
      "Via: SIP/2.0/UDP 192.0.2.1:5060;branch=z9hG4bK5d1c0a7e3b9f4c21\r\n"
      "Route: <sip:" + make_endpoint_token(*key_ring, endpoint) + "@edge.example.net;lr>\r\n"
      "Contact: <sip:alice@127.0.0.1.3f6c0a9e51d2b874.invalid:5070>\r\nMax-Forwards: 70\r\n"
      "To: <sip:bob@example.net>\r\nFrom: <sip:alice@example.net>;tag=7c1e55d0a2b34f98\r\n"
      "Call-ID: 0b9d6f42c87a13e5\r\nCSeq: 20481 INVITE\r\nUser-Agent: example 1.0\r\n"
      "Allow: INVITE,ACK,BYE,CANCEL,OPTIONS,NOTIFY,SUBSCRIBE,INFO,MESSAGE,REFER\r\n"
      "Supported: outbound\r\nContent-Type: application/sdp\r\nContent-Length: 240\r\n\r\n" +
      std::string(240, 'v');
  fmt::print("{} bytes\n", invite.size());
  StreamFramer framer;
  print_cpu_time("frame", [&] { return framer.append_bytes(invite), framer.read_frame(); });
  print_cpu_time("parse", [&] { return parse_message(invite).is_valid(); });
  print_cpu_time("make token", [&] { return make_endpoint_token(*key_ring, endpoint).size(); });
  print_cpu_time("uplink INVITE", [&] {
    return rules.route_uplink(endpoint, "sip:alice@example.net", invite).is_forwarded();
  });
  print_cpu_time("downlink INVITE", [&] {
    return rules.route_downlink({}, {FrameType::kMessage, invite}).is_forwarded();
  });
}
