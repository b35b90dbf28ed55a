#include "load/handshakes/minimal_tls_client.h"

#include "support/certificate_directory.h"
#include "support/result_matchers.h"

namespace sigedge::load {
namespace {

// The server is the proxy's, on libssl.
class MinimalTlsClientTest : public testing::Test {
 protected:
  static Bytes take_output(net::TlsEngine& sender) {
    Bytes output = copy_bytes(sender.get_output());
    sender.clear_output();
    return output;
  }

  // Passes one byte at a time, so that every record is split.
  Result<> pass_input(net::TlsEngine& receiver, const Bytes& input) {
    Result<> result;
    for (const std::uint8_t byte : input) result = receiver.process_input({&byte, 1}, plaintext_);
    return result;
  }

  // Returns the server's first flight.
  Bytes start_handshake(const net::TlsContext& server_context) {
    client_.emplace(crypto_, *phone_context_,
                    net::TlsSessionOptions{.peer_roles = {net::NodeRole::kProxy},
                                           .alpn = "test/1",
                                           .server_name = "edge.example.org"});
    server_.emplace(server_context, net::TlsSide::kServer,
                    net::TlsSessionOptions{.alpn = "test/1"});
    EXPECT_THAT(pass_input(*server_, take_output(*client_)), Succeeds());
    return take_output(*server_);
  }

  test::CertificateDirectory directory_;
  std::shared_ptr<net::TlsContext> proxy_context_ =
      directory_.create_node_context(net::NodeRole::kProxy);
  std::shared_ptr<net::TlsContext> phone_context_ =
      *net::TlsContext::load(directory_.issue_certificate("alice"));
  HandshakeCrypto crypto_;
  std::optional<MinimalTlsClient> client_;
  std::optional<net::TlsSession> server_;
  Bytes plaintext_;
};

TEST_F(MinimalTlsClientTest, ExchangesDataAndExportsTheServersKey) {
  const auto export_key = [](const net::TlsEngine& engine) {
    ByteArray<32> key{};
    engine.export_keying_material("EXPERIMENTAL test", to_byte_view("context"), key);
    return key;
  };
  // The second handshake finds the server's chain in the cache.
  for (int index = 0; index < 2; ++index) {
    const Bytes flight = start_handshake(*proxy_context_);
    ASSERT_THAT(pass_input(*client_, flight), Succeeds());
    const Bytes message(20'000, 7);
    client_->write_plaintext(message);
    ASSERT_THAT(pass_input(*server_, take_output(*client_)), Succeeds());
    EXPECT_EQ(std::exchange(plaintext_, {}), message);
    EXPECT_EQ(server_->get_peer().identity, "alice");
    EXPECT_EQ(export_key(*client_), export_key(*server_));

    server_->write_plaintext(message);
    server_->write_close_notify();
    ASSERT_THAT(pass_input(*client_, take_output(*server_)), Succeeds());
    EXPECT_EQ(std::exchange(plaintext_, {}), message);
    EXPECT_TRUE(client_->is_closed_by_peer());
  }
}

TEST_F(MinimalTlsClientTest, GeneratesDistinctKeyShares) {
  EXPECT_NE(crypto_.generate_key_share().public_key, crypto_.generate_key_share().public_key);
}

TEST_F(MinimalTlsClientTest, RejectsInvalidServersAfterAValidOne) {
  Bytes flight = start_handshake(*proxy_context_);
  ASSERT_THAT(pass_input(*client_, flight), Succeeds());
  const std::vector<std::pair<test::CertificateOptions, std::string>> cases = {
      {{"URI:sigedge://proxy/a,DNS:edge.example.org", ""}, "not issued by a trusted authority"},
      {{"URI:sigedge://proxy/a,DNS:other.example.org"}, "expected \"edge.example.org\""},
      {{"URI:sigedge://store/a,DNS:edge.example.org"}, "is store, expected proxy"}};
  for (const auto& [options, expected_message] : cases) {
    flight = start_handshake(**net::TlsContext::load(directory_.issue_certificate("a", options)));
    EXPECT_THAT(pass_input(*client_, flight), FailsWith(expected_message));
    EXPECT_TRUE(client_->has_certificate_error());
  }
}

TEST_F(MinimalTlsClientTest, RejectsAlteredServerFlight) {
  Bytes flight = start_handshake(*proxy_context_);
  constexpr std::size_t kServerRandomOffset = 11;
  flight[kServerRandomOffset] ^= 1;
  EXPECT_THAT(pass_input(*client_, flight), FailsWith("failed authentication"));
  EXPECT_FALSE(client_->is_established());
}

TEST_F(MinimalTlsClientTest, ReportsRejectionOfItsCertificate) {
  phone_context_ = *net::TlsContext::load(directory_.issue_certificate("bob", {.issuer = ""}));
  const Bytes flight = start_handshake(*proxy_context_);
  ASSERT_THAT(pass_input(*client_, flight), Succeeds());
  EXPECT_FALSE(pass_input(*server_, take_output(*client_)));
  EXPECT_THAT(pass_input(*client_, take_output(*server_)), FailsWith("unknown CA"));
  EXPECT_TRUE(client_->has_certificate_error());
}

}  // namespace
}  // namespace sigedge::load
