#include <openssl/crypto.h>

#include <deque>

#include "net/message_channel.h"
#include "net/tls_session.h"
#include "support/certificate_directory.h"
#include "support/result_matchers.h"

namespace sigedge::net {
namespace {

using testing::HasSubstr;

class TlsTest : public testing::Test {
 protected:
  // Transfers one byte at a time, so that every record is split.
  static Result<> transfer_output(TlsSession& sender, TlsSession& receiver, Bytes& plaintext) {
    Result<> result = receiver.process_input({}, plaintext);
    for (const std::uint8_t byte : sender.get_output()) {
      result = receiver.process_input({&byte, 1}, plaintext);
    }
    sender.clear_output();
    return result;
  }

  void run_handshake(const TlsFiles& client_files) {
    client_.emplace(**TlsContext::load(client_files), TlsSide::kClient, client_options_);
    server_.emplace(*server_context_, TlsSide::kServer, server_options_);
    Bytes plaintext;
    for (int round_trip = 0; round_trip < 2; ++round_trip) {
      server_result_ = transfer_output(*client_, *server_, plaintext);
      client_result_ = transfer_output(*server_, *client_, plaintext);
    }
  }

  test::CertificateDirectory directory_;
  std::shared_ptr<TlsContext> server_context_ = directory_.create_node_context(NodeRole::kProxy);
  TlsSessionOptions client_options_{
      .peer_roles = {NodeRole::kProxy}, .alpn = "test/1", .server_name = "edge.example.org"};
  TlsSessionOptions server_options_{.alpn = "test/1"};
  std::optional<TlsSession> client_;
  std::optional<TlsSession> server_;
  Result<> client_result_;
  Result<> server_result_;
};

TEST_F(TlsTest, NegotiatesTheHybridGroupInOneRoundTripIfOpensslHasIt) {
  const bool has_hybrid_group = OpenSSL_version_num() >= 0x30500000;
  TlsSession client(**TlsContext::load(directory_.issue_certificate("phone", {})), TlsSide::kClient,
                    client_options_);
  TlsSession server(*server_context_, TlsSide::kServer, server_options_);
  Bytes plaintext;
  ASSERT_THAT(transfer_output(client, server, plaintext), Succeeds());
  // The ServerHello's key_share extension: type, size, group and key size.
  EXPECT_THAT(encode_hex(server.get_output()),
              HasSubstr(has_hybrid_group ? "0033046411ec0460" : "00330024001d0020"));
  ASSERT_THAT(transfer_output(server, client, plaintext), Succeeds());
  EXPECT_TRUE(client.is_established());
}

TEST_F(TlsTest, ExchangesDataAndExportsEqualKeys) {
  run_handshake(directory_.issue_certificate(
      "phone", {.alternative_names = "URI:https://example.org,URI:sip:alice@example.org"}));
  ASSERT_THAT(client_result_, Succeeds());
  ASSERT_THAT(server_result_, Succeeds());
  EXPECT_EQ(server_->get_peer().identity, "sip:alice@example.org");
  EXPECT_EQ(server_->get_peer().role, std::nullopt);
  EXPECT_EQ(client_->get_peer().identity, "proxy:0");

  const auto export_key = [](const TlsSession& session, std::string_view context) {
    ByteArray<32> key{};
    session.export_keying_material("EXPERIMENTAL test", to_byte_view(context), key);
    return key;
  };
  EXPECT_EQ(export_key(*client_, "a"), export_key(*server_, "a"));
  EXPECT_NE(export_key(*client_, "a"), export_key(*server_, "b"));

  const Bytes sent(20'000, 7);
  Bytes received;
  client_->write_plaintext(sent);
  client_->write_close_notify();
  EXPECT_THAT(transfer_output(*client_, *server_, received), Succeeds());
  EXPECT_EQ(received, sent);
  EXPECT_TRUE(server_->is_closed_by_peer());
}

TEST_F(TlsTest, AcceptsAnotherCellOnlyWithTheSameRoleOnAListedProtocol) {
  server_options_ = {.peer_roles = {NodeRole::kProxy, NodeRole::kStore},
                     .alpn = "test/1",
                     .fallback_alpns = {"cells/1"},
                     .cross_cell_alpns = {"cells/1"}};
  client_options_.cross_cell_alpns = {"test/1", "cells/1"};
  const auto connect_node = [&](const std::string& alpn, const std::string& names) {
    client_options_.alpn = alpn;
    run_handshake(directory_.issue_certificate("node", {names}));
    return server_->is_established();
  };
  const std::string other_proxy = "URI:sigedge://proxy/proxy:3,URI:sigedge-cell://cell-1";
  ASSERT_TRUE(connect_node("cells/1", other_proxy));
  EXPECT_EQ(server_->get_peer().cell_id, 1);
  EXPECT_FALSE(connect_node("test/1", other_proxy));
  EXPECT_THAT(server_result_, FailsWith(R"(cell of "proxy:3" is 1, expected 0)"));
  EXPECT_FALSE(connect_node("cells/1", "URI:sigedge://store/store:3,URI:sigedge-cell://cell-1"));
  EXPECT_TRUE(connect_node("test/1", "URI:sigedge://store/store:0,URI:sigedge-cell://cell-0"));
}

TEST_F(TlsTest, RejectsAnAmbiguousCell) {
  for (const std::string cell :
       {"cell-256", "cell-01", "west", "cell-0,URI:sigedge-cell://cell-1"}) {
    const TlsFiles files = directory_.issue_certificate(
        "node", {"URI:sigedge://proxy/proxy:3,URI:sigedge-cell://" + cell});
    EXPECT_THAT(TlsContext::load(files), FailsWith("expected one sigedge-cell://cell-ID"));
  }
}

TEST_F(TlsTest, SharedCertificateProvesOnlyTheNamesOfItsPattern) {
  server_options_.peer_roles = {NodeRole::kStore};
  client_options_.server_name.clear();
  TlsFiles files = directory_.issue_certificate("node", {"URI:sigedge://store/store:a-*"});
  files.node_name = "store:a-1";
  run_handshake(files);
  ASSERT_THAT(server_result_, Succeeds());
  EXPECT_EQ(server_->get_peer().identity, "store:a-1");
  files.node_name = "store:0";
  run_handshake(files);
  EXPECT_THAT(server_result_, FailsWith(R"(node name is "store:a-*", expected "store:0")"));
  server_context_->exclude_nodes({"store:a-*"});
  for (const char* name : {"store:a-2", ""}) {
    files.node_name = name;
    run_handshake(files);
    EXPECT_THAT(server_result_, FailsWith("is excluded"));
  }
}

TEST_F(TlsTest, AcceptsRsaChainSavedWithByteOrderMarksAndCrlf) {
  directory_.issue_certificate("intermediate", {.is_authority = true, .lifetime_days = 2});
  TlsFiles files = directory_.issue_certificate(
      "phone", {.issuer = "intermediate", .key_algorithm = "rsa:2048"});
  directory_.run_command(R"sh(for name in phone intermediate; do
      printf '\357\273\277%s' "$(cat $name.crt)"; done | sed 's/$/\r/' >chain.crt)sh");
  files.certificate = directory_.get_path("chain.crt");
  run_handshake(files);
  ASSERT_THAT(server_result_, Succeeds());
  EXPECT_EQ(server_->get_peer().identity, "phone");
  EXPECT_EQ((server_->get_peer().not_after - read_wall_time()) / 1h, 47);
}

TEST_F(TlsTest, TellsBothSidesWhyClientCertificateIsRejected) {
  directory_.issue_certificate("foreign", {.issuer = "", .is_authority = true});
  const std::vector<std::tuple<test::CertificateOptions, std::string, std::string>> cases = {
      {{.lifetime_days = -1}, "certificate has expired", "it has expired"},
      {{.issuer = "foreign"}, "not issued by a trusted authority", "does not trust its authority"},
      {{"URI:sigedge://store/s"}, R"(role of "s" is store, expected phone)", "wrong role"}};
  for (const auto& [options, server_error, client_error] : cases) {
    run_handshake(directory_.issue_certificate("phone", options));
    EXPECT_THAT(server_result_, FailsWith(server_error));
    EXPECT_THAT(client_result_, FailsWith(client_error));
    EXPECT_FALSE(server_->is_established());
    EXPECT_TRUE(server_->has_certificate_error() && client_->has_certificate_error());
  }
}

TEST_F(TlsTest, ChecksAlpnVerificationTimeAndServerName) {
  const TlsFiles phone = directory_.issue_certificate("phone");
  client_options_.server_name = "127.0.0.1";
  run_handshake(phone);
  EXPECT_THAT(client_result_, Succeeds());

  for (const char* alpn : {"test/2", ""}) {
    client_options_.alpn = alpn;
    run_handshake(phone);
    EXPECT_THAT(server_result_, FailsWith("protocol"));
    EXPECT_FALSE(server_->has_certificate_error());
  }
  server_options_.verification_time = read_wall_time() + std::chrono::days(31);
  run_handshake(phone);
  EXPECT_THAT(server_result_, FailsWith("expired"));

  client_options_.server_name = "other.example.org";
  run_handshake(phone);
  EXPECT_THAT(client_result_, FailsWith(R"(hostname mismatch, expected "other.example.org")"));
}

TEST_F(TlsTest, LoadErrorNamesFileAndCause) {
  directory_.run_command(
      "openssl pkey -in proxy.key -aes128 -passout pass:test -out encrypted.key && "
      "openssl x509 -in proxy.crt -outform DER -out proxy.der && head -3 root.crt >truncated.crt");
  const auto load = [&](const char* certificate, const char* key, const char* authority) {
    return TlsContext::load({directory_.get_path(certificate), directory_.get_path(key),
                             directory_.get_path(authority)});
  };
  EXPECT_THAT(load("absent", "proxy.key", "root.crt"), FailsWith("absent: No such file"));
  EXPECT_THAT(load("proxy.der", "proxy.key", "root.crt"), FailsWith("proxy.der: no certificate"));
  EXPECT_THAT(load("proxy.crt", "root.key", "root.crt"), FailsWith("does not match"));
  EXPECT_THAT(load("proxy.crt", "encrypted.key", "root.crt"), FailsWith("key is encrypted"));
  EXPECT_THAT(load("proxy.crt", "proxy.key", "truncated.crt"), FailsWith("1 is malformed"));
  directory_.issue_certificate("node", {"URI:sip:a@b,URI:SIGEDGE://unknown/a"});
  EXPECT_THAT(load("node.crt", "node.key", "root.crt"), FailsWith("expected sigedge://ROLE/NAME"));
}

TEST_F(TlsTest, FailedReloadKeepsPreviousCredentials) {
  const TlsFiles phone = directory_.issue_certificate("phone");
  directory_.write_file("proxy.key", "invalid");
  EXPECT_THAT(server_context_->reload(), FailsWith("no valid private key"));
  run_handshake(phone);
  EXPECT_EQ(client_->get_peer().identity, "proxy:0");

  directory_.issue_certificate("proxy", {"URI:sigedge://proxy/rotated,DNS:edge.example.org"});
  EXPECT_THAT(server_context_->reload(), Succeeds());
  run_handshake(phone);
  EXPECT_EQ(client_->get_peer().identity, "rotated");
}

TEST_F(TlsTest, UpdatesSendingKeyAfterRecordLimit) {
  client_options_.max_records_per_key = 2;
  run_handshake(directory_.issue_certificate("alice"));
  std::vector<std::size_t> output_sizes;
  Bytes received;
  for (std::uint8_t byte = 0; byte < 5; ++byte) {
    client_->write_plaintext({&byte, 1});
    output_sizes.push_back(client_->get_output().size());
    ASSERT_THAT(transfer_output(*client_, *server_, received), Succeeds());
  }
  EXPECT_THAT(received, testing::ElementsAre(0, 1, 2, 3, 4));
  // A KeyUpdate record has 27 bytes.
  EXPECT_THAT(output_sizes, testing::ElementsAre(23, 23, 27 + 23, 23, 27 + 23));
}

TEST_F(TlsTest, EstablishedPeerIsRejectedAfterItsExpiry) {
  run_handshake(directory_.issue_certificate("alice"));
  const ClusterTime not_after = server_->get_peer().not_after;
  EXPECT_THAT(server_->verify_peer_again(*server_context_, not_after), Succeeds());
  EXPECT_THAT(server_->verify_peer_again(*server_context_, not_after + 1s), FailsWith("expired"));
}

TEST_F(TlsTest, EstablishedPeerIsRejectedOnlyOnceItsAuthorityIsRemoved) {
  directory_.issue_certificate("issuer", {.is_authority = true});
  directory_.issue_certificate("other", {.issuer = "", .is_authority = true});
  const TlsFiles phone = directory_.issue_certificate("alice", {.issuer = "issuer"});
  directory_.run_command("cat issuer.crt >>alice.crt");
  run_handshake(phone);
  const auto verify_after_reload = [&](const char* command) {
    directory_.run_command(command);
    EXPECT_THAT(server_context_->reload(), Succeeds());
    return server_->verify_peer_again(*server_context_, read_wall_time());
  };
  EXPECT_THAT(verify_after_reload("cat other.crt >>root.crt"), Succeeds());
  EXPECT_THAT(verify_after_reload("cp other.crt root.crt"), FailsWith("trusted authority"));
}

// An echo server that has the store role and accepts proxies.
class MessageChannelTest : public testing::Test {
 protected:
  MessageChannelTest() { start_server(); }

  void start_server() {
    server_ = *ChannelServer::listen(
        loop_, address_, server_options_,
        {.on_message = [this](ChannelId id,
                              ByteView message) { server_->send_message(id, message); },
         .on_close = [this](ChannelId, const Error& reason) { server_error_ = reason.message; },
         .on_reject = [this](const SocketAddress&,
                             const Error& reason) { server_error_ = reason.message; }});
    address_ = server_->get_local_address();
  }

  bool wait_until(const std::function<bool()>& condition) {
    return loop_.run_until(condition, 10s);
  }

  // Returns why a channel with `client_options_` fails to open.
  std::string wait_for_connect_failure() {
    std::string error;
    const ChannelClient client(loop_, address_, client_options_,
                               {.on_open = [](const CertificateInfo&) { ADD_FAILURE(); }},
                               [&](const Error& reason) { error = reason.message; });
    wait_until([&] { return !error.empty(); });
    return error;
  }

  test::CertificateDirectory directory_;
  EventLoop loop_;
  ChannelOptions server_options_{.tls_context = directory_.create_node_context(NodeRole::kStore),
                                 .peer_roles = {NodeRole::kProxy},
                                 .alpn = "test/1",
                                 .max_message_size = 500'000};
  ChannelOptions client_options_{.tls_context = directory_.create_node_context(NodeRole::kProxy),
                                 .peer_roles = {NodeRole::kStore},
                                 .alpn = "test/1"};
  SocketAddress address_ = *parse_socket_address("127.0.0.1:0");
  std::unique_ptr<ChannelServer> server_;
  std::string server_error_;
};

TEST_F(MessageChannelTest, PreservesOrderAndBoundariesAndEnforcesSizeLimits) {
  std::vector<Bytes> sent = {Bytes(500'000, 1)};
  for (std::size_t size = 0; size < 2000; ++size) sent.emplace_back(size, size);
  std::vector<Bytes> received;
  std::size_t previewed_count = 0;
  bool has_drained = false;
  client_options_.max_queued_bytes = 3'000'000;
  MessageChannel channel(
      loop_, address_, client_options_,
      {.on_message = [&](ByteView message) { received.push_back(copy_bytes(message)); },
       .on_drain = [&] { has_drained = true; },
       .on_batch =
           [&](auto messages) {
             EXPECT_EQ(previewed_count, received.size());
             previewed_count += messages.size();
           }});
  EXPECT_FALSE(channel.send_message(sent[0]));
  ASSERT_TRUE(wait_until([&] { return channel.is_open(); }));
  for (const Bytes& message : sent) ASSERT_TRUE(channel.send_message(message));
  EXPECT_FALSE(channel.send_message(sent[0]));
  ASSERT_TRUE(wait_until([&] { return received.size() == sent.size(); }));
  EXPECT_TRUE(received == sent);
  EXPECT_EQ(previewed_count, sent.size());
  EXPECT_TRUE(has_drained);

  channel.send_message(Bytes(500'001));
  ASSERT_TRUE(wait_until([&] { return !channel.is_open() && !server_error_.empty(); }));
  EXPECT_EQ(server_error_, "message size is 500001, expected at most 500000");
}

TEST_F(MessageChannelTest, RejectsPhoneCertificateFromTheNodeAuthority) {
  client_options_.tls_context = *TlsContext::load(directory_.issue_certificate("alice"));
  EXPECT_THAT(wait_for_connect_failure(), HasSubstr("peer rejected our certificate"));
  ASSERT_TRUE(wait_until([&] { return !server_error_.empty(); }));
  EXPECT_THAT(server_error_, HasSubstr(R"(role of "alice" is phone, expected proxy)"));
}

TEST_F(MessageChannelTest, RejectsServerWithAnotherRole) {
  client_options_.peer_roles = {NodeRole::kGateway};
  EXPECT_THAT(wait_for_connect_failure(), HasSubstr("is store, expected gateway"));
}

TEST_F(MessageChannelTest, RejectsServerWithAnotherName) {
  client_options_.peer_name = "store:1";
  EXPECT_THAT(wait_for_connect_failure(), HasSubstr(R"(name is "store:0", expected "store:1")"));
}

TEST_F(MessageChannelTest, ExclusionClosesOpenChannelAndOutlastsReload) {
  const auto context = directory_.create_node_context(NodeRole::kProxy);
  client_options_.tls_context = context;
  std::string error;
  const MessageChannel channel(loop_, address_, client_options_,
                               {.on_close = [&](const Error& reason) { error = reason.message; }});
  ASSERT_TRUE(wait_until([&] { return channel.is_open(); }));
  context->exclude_nodes({"store:0"});
  ASSERT_TRUE(wait_until([&] { return !server_error_.empty(); }));
  EXPECT_THAT(error, HasSubstr("node store:0 is excluded"));
  ASSERT_THAT(context->reload(), Succeeds());
  EXPECT_THAT(wait_for_connect_failure(), HasSubstr("node store:0 is excluded"));
}

TEST_F(MessageChannelTest, NegotiatesTheFirstServerProtocolThatTheClientOffers) {
  server_.reset();
  server_options_.alpn = "test/3";
  server_options_.fallback_alpns = {"test/2", "test/1"};
  start_server();
  ChannelId channel_id = 0;
  const auto expect_protocol = [&](std::string_view expected_alpn) {
    const ChannelClient client(loop_, address_, client_options_, {});
    ASSERT_TRUE(wait_until([&] { return client.is_open(); }));
    EXPECT_EQ(client.get_alpn(), expected_alpn);
    EXPECT_EQ(server_->get_channel(++channel_id).get_alpn(), expected_alpn);
  };
  expect_protocol("test/1");
  client_options_.fallback_alpns = {"test/4", "test/2"};
  expect_protocol("test/2");
  client_options_.alpn = "test/3";
  expect_protocol("test/3");
}

TEST_F(MessageChannelTest, TimesOutWhenServerIsSilent) {
  server_.reset();
  const FileDescriptor silent_socket = *listen_tcp_socket(address_);
  client_options_.handshake_timeout = 50ms;
  EXPECT_EQ(wait_for_connect_failure(), "TLS handshake did not finish within 50 ms");
}

TEST_F(MessageChannelTest, ClientConnectsAlthoughEachHandshakeExceedsItsTimeout) {
  server_.reset();
  std::deque<MessageChannel> channels;
  std::deque<Timer> timers;
  const TcpListener listener(
      loop_, *listen_tcp_socket(address_), [&](FileDescriptor socket, const SocketAddress&) {
        const auto serve = [&, shared = std::make_shared<FileDescriptor>(std::move(socket))] {
          channels.emplace_back(loop_, std::move(*shared), server_options_, ChannelCallbacks{});
        };
        timers.emplace_back(loop_, serve).start_after(200ms);
      });
  client_options_.connect_timeout = client_options_.handshake_timeout = 50ms;
  const ChannelClient client(loop_, address_, client_options_, {});
  EXPECT_TRUE(wait_until([&] { return client.is_open(); }));
}

TEST_F(MessageChannelTest, ClientReconnectsAfterServerRestart) {
  std::vector<std::string> events;
  const ChannelClient client(
      loop_, address_, client_options_,
      {.on_open = [&](const CertificateInfo& peer) { events.push_back(peer.identity); },
       .on_close = [&](const Error&) { events.emplace_back("close"); }},
      [&](const Error&) { start_server(); });
  ASSERT_TRUE(wait_until([&] { return client.is_open(); }));
  server_.reset();
  ASSERT_TRUE(wait_until([&] { return events.size() == 3; }));
  EXPECT_THAT(events, testing::ElementsAre("store:0", "close", "store:0"));
}

TEST_F(MessageChannelTest, DestroyingClientInCallbackCancelsBufferedMessages) {
  std::optional<ChannelClient> client;
  int message_count = 0;
  client.emplace(loop_, address_, client_options_, ChannelCallbacks{.on_message = [&](ByteView) {
                   client.reset();
                   ++message_count;
                 }});
  ASSERT_TRUE(wait_until([&] { return client->is_open(); }));
  client->send_message(Bytes(1));
  client->send_message(Bytes(1));
  ASSERT_TRUE(wait_until([&] { return !server_error_.empty(); }));
  EXPECT_EQ(message_count, 1);
}

}  // namespace
}  // namespace sigedge::net
