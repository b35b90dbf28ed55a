#include <gmock/gmock.h>

#include "client/handshake/home_selector.h"
#include "client/handshake/token.h"
#include "client/session.h"
#include "fault_model/seeded_random.h"
#include "protocol/wire/datagram.h"
#include "sip/message/response.h"
#include "support/certificate_directory.h"
#include "unit/client/plaintext_tls_engine.h"

namespace sigedge::client {
namespace {

using testing::ElementsAre;

// The ports 10 and 11 are in one region, and 20 and 21 in another.
class SessionHomeTest : public testing::Test {
 protected:
  static constexpr std::string_view kRegister =
      "REGISTER sip:h SIP/2.0\r\nVia: SIP/2.0/TCP h;branch=z9hG4bK1\r\nFrom: <sip:a@h>;tag=1\r\n"
      "To: <sip:a@h>\r\nCall-ID: 1\r\nCSeq: 1 REGISTER\r\n\r\n";

  SessionHomeTest() { advance_time(0s); }

  void take_events() {
    while (std::optional<SessionEvent> event = session_.take_event()) {
      if (const auto* open = std::get_if<OpenStream>(&*event))
        streams_[open->destination.port] = open->stream_id;
      if (const auto* close = std::get_if<CloseStream>(&*event))
        std::erase_if(streams_,
                      [&](const auto& entry) { return entry.second == close->stream_id; });
      if (const auto* write = std::get_if<WriteStream>(&*event))
        preambles_.push_back(decode_preamble(write->data).value());
      message_count_ += std::holds_alternative<MessageReceived>(*event) ? 1 : 0;
      EXPECT_FALSE(std::holds_alternative<HandshakeFailure>(*event));
    }
  }

  void advance_time(Duration duration) {
    session_.handle_timeout(now_ += duration);
    take_events();
  }

  [[nodiscard]] std::vector<int> list_open_ports() const {
    std::vector<int> ports;
    for (const auto& [port, stream_id] : streams_) ports.push_back(port);
    return ports;
  }

  void accept_stream(int port) {
    session_.handle_stream_open(now_, streams_.at(port));
    take_events();
  }

  void send_to_phone(int port, ByteView data) {
    session_.handle_stream_data(now_, streams_.at(port), data);
    take_events();
    advance_time(0s);
  }

  // The flow has one route, at `port`, and is due for renewal after 10 to 15 s.
  void grant_flow(std::uint16_t port, bool is_answering = true) {
    const FlowId previous_id = flow_id_;
    ++flow_id_.bytes[0];
    const ClusterTime time(now_.time_since_epoch());
    send_to_phone(port, encode_verdict({.is_admitted = true}));
    send_to_phone(
        port, encode_flow_response(FlowGrant{
                  .flow_id = flow_id_,
                  .issued_at = time,
                  .expires_at = time + 20s,
                  .routes = {1, {{ProxyId{1}, {.port = port}, epoch_}}},
                  .extension = {{.homes = port < 20 ? homes_ : HomeList{homes_[1], homes_[0]}}}}));
    if (!is_answering) {
      flow_id_ = previous_id;
      return;
    }
    receive_frames({make_keepalive_reply()});
  }

  [[nodiscard]] KeepaliveReplyFrame make_keepalive_reply() const {
    const Duration time = now_.time_since_epoch();
    return {static_cast<std::uint32_t>(time / 1ms), ClusterTime(time), true};
  }

  void receive_frames(const FrameList& frames) {
    Bytes plaintext;
    ByteWriter writer(plaintext);
    writer.write_u64(1);
    for (const Frame& frame : frames) write_frame(writer, frame);
    const AeadKey key = derive_traffic_key({}, Direction::kDownlink, flow_id_, epoch_);
    DatagramBuffer buffer;
    session_.handle_datagram(now_, sealer_.seal_datagram(key, flow_id_, epoch_, plaintext, buffer),
                             IpVersion::kIpv6);
    take_events();
  }

  void receive_challenge() {
    const Bytes response =
        sip::make_response(sip::parse_message(kRegister), {401, "Unauthorized"}, "2");
    receive_frames({FragmentFrame{.message_id = {1, ++message_number_},
                                  .deadline = ClusterTime(now_.time_since_epoch() + 10s),
                                  .count = 1,
                                  .content = response}});
  }

  void connect_to_home() {
    accept_stream(1);
    send_to_phone(1, encode_verdict({.homes = homes_}));
    accept_stream(10);
    grant_flow(10);
  }

  // Answers the MTU probe and the keepalives meanwhile.
  void wait_for(Duration duration, bool stops_at_stream = false) {
    for (const MonotonicTime end = now_ + duration;
         now_ < end && (!stops_at_stream || streams_.empty());) {
      advance_time(10ms);
      receive_frames({make_keepalive_reply(), MtuProbeFrame{}});
    }
  }

  void challenge_until_renewal() {
    while (streams_.empty()) {
      wait_for(1s, /*stops_at_stream=*/true);
      ASSERT_THAT(streams_, testing::IsEmpty());
      message_count_ = 0;
      receive_challenge();
      advance_time(0s);
    }
  }

  const HomeList homes_{{1, {{.port = 10}, {.port = 11}}}, {2, {{.port = 20}, {.port = 21}}}};
  const Epoch epoch_{{1}};
  FlowId flow_id_;
  MonotonicTime now_;
  std::map<int, StreamId> streams_;  // By port.
  std::vector<Preamble> preambles_;
  int engine_count_ = 0;
  int message_count_ = 0;
  std::uint64_t message_number_ = 0;
  DatagramSealer sealer_{Direction::kDownlink, 1};
  fault_model::SeededRandom random_{1};
  Session session_{
      {.proxy_addresses = {{.port = 1}}, .has_tcp_fallback = false},
      {.tls_context = test::CertificateDirectory().create_node_context(net::NodeRole::kAdmin),
       .create_tls_engine =
           [this](const auto& /*context*/, auto /*options*/) {
             ++engine_count_;
             return std::make_unique<PlaintextTlsEngine>();
           }},
      random_};
};

TEST_F(SessionHomeTest, OnlyTheFirstConnectionAfterARedirectGetsTheSameClientHello) {
  accept_stream(1);
  send_to_phone(1, encode_verdict({.homes = homes_}));
  EXPECT_THAT(list_open_ports(), ElementsAre(10, 11, 20, 21));
  session_.handle_stream_close(now_, streams_.at(10), "refused");
  accept_stream(21);
  EXPECT_THAT(list_open_ports(), ElementsAre(21));
  grant_flow(21);
  EXPECT_EQ(session_.get_status().connectivity, Connectivity::kConnected);
  ASSERT_EQ(preambles_.size(), 2);
  EXPECT_EQ(preambles_[0].home->scope, HomeScope::kAnyRegion);
  EXPECT_EQ(preambles_[1].home, (HomeRequest{preambles_[0].home->key, HomeScope::kThisRegion}));
  EXPECT_EQ(engine_count_, 1);
}

TEST_F(SessionHomeTest, DriverThatReportsNoConnectionUsesTheFirstHome) {
  send_to_phone(1, encode_verdict({.homes = homes_}));
  advance_time(session_.get_next_deadline() - now_);
  EXPECT_THAT(list_open_ports(), ElementsAre(10));
  EXPECT_EQ(preambles_.size(), 2);
}

TEST_F(SessionHomeTest, RenewalGivesItsRegionAHeadStart) {
  connect_to_home();
  wait_for(16s, /*stops_at_stream=*/true);
  EXPECT_THAT(list_open_ports(), ElementsAre(10));
  advance_time(HomeSelector::kRegionMargin);
  EXPECT_THAT(list_open_ports(), ElementsAre(10, 20));
}

TEST_F(SessionHomeTest, RenewalKeepsItsRegionIfOnlyTheApplicationCanRegister) {
  connect_to_home();
  receive_challenge();
  EXPECT_EQ(message_count_, 1);
  wait_for(16s, /*stops_at_stream=*/true);
  wait_for(1s);
  EXPECT_THAT(list_open_ports(), ElementsAre(10));
}

TEST_F(SessionHomeTest, ChallengeNearTheRenewalWaitsForTheFlowOfTheNearestRegion) {
  connect_to_home();
  challenge_until_renewal();
  advance_time(HomeSelector::kRegionMargin);
  accept_stream(20);
  EXPECT_EQ(message_count_, 0);
  grant_flow(20);
  EXPECT_EQ(session_.get_status().serving_address.port, 20);
  EXPECT_EQ(message_count_, 1);
}

TEST_F(SessionHomeTest, RenewalThatOutlastsItsChallengeIsRepeatedInTheSameRegion) {
  connect_to_home();
  challenge_until_renewal();
  advance_time(HomeSelector::kRegionMargin);
  accept_stream(20);
  send_to_phone(20, encode_verdict({.is_admitted = true}));
  wait_for(4500ms);
  EXPECT_EQ(message_count_, 1);
  EXPECT_THAT(list_open_ports(), ElementsAre(10));
}

TEST_F(SessionHomeTest, FlowThatIsSilentUntilTheChallengeIsReleasedIsDiscarded) {
  connect_to_home();
  challenge_until_renewal();
  advance_time(HomeSelector::kRegionMargin);
  accept_stream(20);
  grant_flow(20, /*is_answering=*/false);
  wait_for(4500ms);
  EXPECT_EQ(message_count_, 1);
  EXPECT_THAT(list_open_ports(), ElementsAre(10));
}

TEST(TokenIdentityTest, IsTheSubjectOfAJwt) {
  const auto make_token = [](const std::string& claims) {
    return "e30." + absl::WebSafeBase64Escape(claims) + ".c2ln";
  };
  EXPECT_EQ(guess_token_identity(make_token(R"({"aud": "sub", "sub" : "sip:a@h"})")), "sip:a@h");
  EXPECT_EQ(guess_token_identity(make_token(R"({"sub": 7})")), "");
  EXPECT_EQ(guess_token_identity(""), "");
}

}  // namespace
}  // namespace sigedge::client
