#include "client/session.h"

#include <gtest/gtest.h>

#include "fault_model/seeded_random.h"
#include "protocol/wire/datagram.h"
#include "protocol/wire/frames.h"
#include "support/certificate_directory.h"
#include "unit/client/plaintext_tls_engine.h"

namespace sigedge::client {
namespace {

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    session_.handle_timeout(now_);
    session_.handle_stream_data(now_, 1, encode_verdict({.is_admitted = true}));
    const FlowGrant grant{.expires_at = ClusterTime(6h),
                          .routes = {1, {{ProxyId{1}, {.port = 1}, epoch_}}}};
    session_.handle_stream_data(now_, 1, encode_flow_response(grant));
  }

  void receive_frame(const Frame& frame) {
    Bytes plaintext;
    ByteWriter writer(plaintext);
    writer.write_u64(1);
    write_frame(writer, frame);
    const AeadKey key = derive_traffic_key({}, Direction::kDownlink, {}, epoch_);
    DatagramBuffer buffer;
    session_.handle_datagram(now_, sealer_.seal_datagram(key, {}, epoch_, plaintext, buffer),
                             IpVersion::kIpv6);
  }

  // Takes events as an application does that resends `message` after each failure.
  int count_refusals(const Bytes& message) {
    int refusal_count = 0;
    while (const std::optional<SessionEvent> event = session_.take_event()) {
      const auto* completion = std::get_if<SendCompleted>(&*event);
      if (completion == nullptr) continue;
      EXPECT_EQ(completion->outcome, SendOutcome::kRefused);
      if (++refusal_count == 1000) break;
      EXPECT_TRUE(session_.send_message(now_, message));
    }
    return refusal_count;
  }

  const Epoch epoch_{{1}};
  MonotonicTime now_;
  DatagramSealer sealer_{Direction::kDownlink, 1};
  fault_model::SeededRandom random_{1};
  Session session_{
      {.proxy_addresses = {{.port = 1}}},
      {.tls_context = test::CertificateDirectory().create_node_context(net::NodeRole::kAdmin),
       .create_tls_engine = [](const auto& /*context*/, auto /*options*/)
           -> std::unique_ptr<net::TlsEngine> { return std::make_unique<PlaintextTlsEngine>(); }},
      random_};
};

TEST_F(SessionTest, EventsEndAlthoughTheApplicationResendsARefusedRequest) {
  const Bytes invite = copy_bytes(to_byte_view(
      "INVITE sip:b@h SIP/2.0\r\nVia: SIP/2.0/TCP h;branch=z9hG4bK1\r\nFrom: <sip:a@h>;tag=1\r\n"
      "To: <sip:b@h>\r\nCall-ID: 1\r\nCSeq: 1 INVITE\r\n\r\n"));
  receive_frame(RefusalFrame{*session_.send_message(now_, invite)});
  EXPECT_EQ(count_refusals(invite), 1);
  EXPECT_LE(session_.get_next_deadline(), now_ + 100ms);
  session_.handle_timeout(now_ += 100ms);
  EXPECT_EQ(count_refusals(invite), 1);
}

}  // namespace
}  // namespace sigedge::client
