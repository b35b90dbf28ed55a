// Runs both ends of the handshake over loopback TCP, with the store replaced by callbacks.
#include "proxy/handshake/handshake_service.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>
#include <list>

#include "client/driver/handshake_driver.h"
#include "client/stream_codec.h"
#include "crypto/system_random.h"
#include "protocol/flow_id.h"
#include "protocol/wire/renewal_proof.h"
#include "proxy/handshake/handshake_thread_pool.h"
#include "support/certificate_directory.h"
#include "support/revocations.h"

namespace sigedge::proxy {
namespace {

using testing::HasSubstr;

class HandshakeServiceTest : public testing::Test {
 protected:
  static constexpr const char* kServiceName = "edge.example.org";
  static constexpr const char* kIdentity = "alice";

  static std::shared_ptr<const KeyRing> make_key_ring(KeyId key_id) {
    const ClusterKey key{key_id, SecretKey(get_system_random().generate_array<32>())};
    return std::make_shared<KeyRing>(*KeyRing::create({&key, 1}, key_id));
  }

  std::shared_ptr<net::TlsContext> create_phone_context(const std::string& identity) {
    return *net::TlsContext::load(certificates_.issue_certificate(identity, {.lifetime_days = 1}));
  }

  void start_service() {
    HandshakeCallbacks callbacks{.get_cluster_time = [this] { return cluster_time_; },
                                 .has_store_quorum = [this] { return has_store_quorum_; },
                                 .is_worker_overloaded = [this] { return is_worker_overloaded_; }};
    callbacks.write_record = [this](SealedRecord record, std::function<void(bool)> on_complete) {
      records_.push_back(std::move(record));
      complete_write_ = std::move(on_complete);
      if (completes_writes_) complete_write_(true);
    };
    callbacks.adopt_datagram_stream = [this](AcceptedStream stream, const FlowId& flow_id) {
      adopted_streams_[flow_id] = std::move(stream.socket);
    };
    service_.emplace(loop_, std::move(listening_socket_), options_,
                     certificates_.create_node_context(net::NodeRole::kProxy), view_, callbacks,
                     metrics_);
  }

  void start_handshake(const Preamble& preamble = {}) {
    result_.reset();
    driver_.emplace(loop_, address_, phone_, preamble,
                    [this](const client::HandshakeResult& result) { result_ = result; });
  }

  client::HandshakeResult wait_for_result() {
    SIGEDGE_CHECK(loop_.run_until([this] { return result_.has_value(); }, 60s));
    return *result_;
  }

  client::HandshakeResult run_handshake(const Preamble& preamble = {}) {
    start_handshake(preamble);
    return wait_for_result();
  }

  void open_raw_connection(ByteView data, const net::TcpStreamOptions& options = {}) {
    const auto on_data = [this](ByteView received) {
      ByteWriter(raw_input_).write_bytes(received);
      return received.size();
    };
    const auto on_close = [this](const Error&) { ++closed_raw_connection_count_; };
    raw_connections_
        .emplace_back(loop_, address_,
                      net::TcpStreamCallbacks{.on_data = on_data, .on_close = on_close}, options)
        .write(data);
  }

  bool wait_for_closed_count(int count) {
    return loop_.run_until([&] { return closed_raw_connection_count_ >= count; }, 30s);
  }

  void expect_count(std::string_view metric, std::string_view label_value, int expected) {
    EXPECT_THAT(metrics_.render_text(),
                HasSubstr(fmt::format("sigedge_{}_total{{{}=\"{}\"}} {}\n", metric,
                                      metric == "handshakes" ? "result" : "reason", label_value,
                                      expected)));
  }

  net::EventLoop loop_;
  service::MetricsRegistry metrics_;
  test::CertificateDirectory certificates_;
  net::FileDescriptor listening_socket_ =
      *net::listen_tcp_socket(*parse_socket_address("127.0.0.1:0"));
  SocketAddress address_ = net::get_local_address(listening_socket_);
  HandshakeOptions options_{.issuer = {.proxy_id = make_proxy_id("proxy:0")}};
  IssuerView view_{make_key_ring(1),
                   std::make_shared<RoutePlanner>(
                       std::vector<ProxyMember>{{"proxy:0", "zone", {address_}, Epoch{{1}}}}),
                   std::make_shared<Revocations>(), Epoch{{1}}};
  client::HandshakeOptions phone_{create_phone_context(kIdentity), kServiceName,
                                  make_instance_id("desk")};

  // Stands still, at a time when certificates issued during the test are valid.
  std::optional<ClusterTime> cluster_time_ = net::read_wall_time() + 1h;
  bool has_store_quorum_ = true;
  bool is_worker_overloaded_ = false;
  bool completes_writes_ = true;
  std::function<void(bool)> complete_write_;
  std::vector<SealedRecord> records_;
  std::map<FlowId, net::FileDescriptor> adopted_streams_;

  std::optional<HandshakeService> service_;
  std::optional<client::HandshakeDriver> driver_;
  std::optional<client::HandshakeResult> result_;
  std::list<net::TcpStream> raw_connections_;
  Bytes raw_input_;
  int closed_raw_connection_count_ = 0;
};

TEST_F(HandshakeServiceTest, StoredRecordHoldsThePhonesSecretAndIdentity) {
  start_service();
  for (const bool waits_for_verdict : {false, true}) {
    phone_.waits_for_verdict = waits_for_verdict;
    const auto result = run_handshake();
    ASSERT_TRUE(result) << result.error().message;
    const FlowRecord record = open_record(*view_.key_ring, records_.back()).value();
    EXPECT_EQ(record.flow_id, result->grant.flow_id);
    EXPECT_EQ(encode_hex(record.secret.get_bytes()), encode_hex(result->secret.get_bytes()));
    EXPECT_EQ(record.identity, kIdentity);
    EXPECT_EQ(record.instance, phone_.instance);
    EXPECT_EQ(record.expires_at, *cluster_time_ + 6h);
    EXPECT_EQ(result->grant.routes.entries.at(0).address, address_);
  }
  EXPECT_EQ(records_.size(), 2);
  expect_count("handshakes", "established", 2);
}

TEST_F(HandshakeServiceTest, ResponseWaitsForTheStoreQuorum) {
  completes_writes_ = false;
  start_service();
  for (const bool is_durable : {true, false}) {
    complete_write_ = {};
    start_handshake();
    ASSERT_TRUE(loop_.run_until([&] { return complete_write_ != nullptr; }, 30s));
    ASSERT_FALSE(loop_.run_until([&] { return result_.has_value(); }, 200ms));
    *cluster_time_ += 200ms;
    complete_write_(is_durable);
    const auto result = wait_for_result();
    ASSERT_EQ(static_cast<bool>(result), is_durable);
    EXPECT_TRUE(is_durable ? result->grant.issued_at == cluster_time_
                           : result.error().retry_after > 0s);
  }
  expect_count("handshakes", "established", 1);
  expect_count("handshake_refusals", "store", 1);
}

TEST_F(HandshakeServiceTest, FlowEndsWithItsCertificateByClusterTime) {
  start_service();
  const ClusterTime not_after = phone_.tls_context->get_certificate_info().not_after;
  cluster_time_ = not_after - 1h;
  EXPECT_EQ(run_handshake()->grant.expires_at, not_after);
  EXPECT_EQ(records_.at(0).expires_at, not_after);

  *cluster_time_ += 2h;
  const client::HandshakeFailure failure = run_handshake().error();
  EXPECT_THAT(failure.message, HasSubstr("rejected our certificate: it has expired"));
  EXPECT_TRUE(failure.is_credential_error);
  EXPECT_EQ(records_.size(), 1);
}

TEST_F(HandshakeServiceTest, PhoneRejectsProxyOfAnotherService) {
  start_service();
  phone_.service_name = "other.example.com";
  const client::HandshakeFailure failure = run_handshake().error();
  EXPECT_THAT(failure.message, HasSubstr("expected \"other.example.com\""));
  EXPECT_TRUE(failure.is_credential_error);
}

TEST_F(HandshakeServiceTest, NewViewAppliesToTheNextHandshake) {
  start_service();
  view_.key_ring = make_key_ring(2);
  view_.epoch = Epoch{{2}};
  service_->set_view(view_);
  EXPECT_EQ(run_handshake()->grant.routes.entries.at(0).epoch, view_.epoch);
  EXPECT_TRUE(open_record(*view_.key_ring, records_.at(0)));

  view_.revocations = test::make_revocations({{kIdentity}});
  service_->set_view(view_);
  EXPECT_THAT(run_handshake().error().message, HasSubstr("revoked"));
  EXPECT_EQ(records_.size(), 1);
  expect_count("handshake_failures", "revoked", 1);
}

TEST_F(HandshakeServiceTest, IdentityLimitDoesNotAffectOtherIdentities) {
  options_.issuer.identity_limit = {.rate_per_s = 1, .burst = 1};
  start_service();
  EXPECT_TRUE(run_handshake());
  EXPECT_TRUE(run_handshake().error().retry_after);
  EXPECT_EQ(records_.size(), 1);
  expect_count("handshake_refusals", "identity_limit", 1);
  // One other identity shares the limiter with probability 1/8192.
  for (const char* identity : {"bob", "carol"}) {
    phone_.tls_context = create_phone_context(identity);
    std::ignore = run_handshake();
  }
  EXPECT_GE(records_.size(), 2);
}

TEST_F(HandshakeServiceTest, RefusalIsOnlyACleartextVerdict) {
  start_service();
  const auto expect_refusal = [&] {
    open_raw_connection(client::Handshake(phone_, {}).take_output());
    ASSERT_TRUE(wait_for_closed_count(closed_raw_connection_count_ + 1));
    ASSERT_EQ(raw_input_.size(), Verdict::kSize);
    EXPECT_GE(decode_verdict(std::exchange(raw_input_, {})).value().retry_after, 500ms);
  };
  has_store_quorum_ = false;
  expect_refusal();
  has_store_quorum_ = true;
  cluster_time_.reset();
  expect_refusal();
  service_->start_drain();
  expect_refusal();
  expect_count("handshake_refusals", "store", 2);
  expect_count("handshake_refusals", "draining", 1);
  expect_count("handshakes", "refused", 3);
  expect_count("handshakes", "failed", 0);
}

TEST_F(HandshakeServiceTest, OnlyAValidRenewalProofPassesAnOverload) {
  start_service();
  const FlowGrant grant = run_handshake()->grant;
  is_worker_overloaded_ = true;
  EXPECT_FALSE(run_handshake());
  EXPECT_FALSE(run_handshake(make_renewal_preamble(grant.flow_id, {}, *cluster_time_)));
  EXPECT_TRUE(
      run_handshake(make_renewal_preamble(grant.flow_id, grant.renewal_key, *cluster_time_)));
  expect_count("handshake_refusals", "data_path_load", 2);
}

TEST_F(HandshakeServiceTest, DrainingCellRedirectsInBothFramingsAndRefusesAnOldRenewalOnce) {
  const SocketAddress other_address = *parse_socket_address("192.0.2.1:7400");
  view_.cell_map = std::make_shared<CellMap>(*CellMap::create(
      {{.name = "a", .region = "r", .weight = 0, .proxies = {{"proxy:0", "zone", {address_}}}},
       {.id = CellId{1},
        .name = "b",
        .region = "r",
        .proxies = {{"proxy:1", "zone", {other_address}}}}},
      CellId{}));
  start_service();
  for (const std::uint16_t tls_port : {std::uint16_t{0}, address_.port}) {
    phone_.tls_port = tls_port;
    const HomeList homes = run_handshake({.home = HomeRequest{}}).error().homes;
    ASSERT_EQ(homes.size(), 1);
    EXPECT_THAT(homes.front().addresses, testing::ElementsAre(other_address));
    EXPECT_EQ(
        run_handshake({.home = HomeRequest{.scope = HomeScope::kThisCell}})->grant.extension->homes,
        homes);

    const FlowGrant grant = run_handshake()->grant;
    EXPECT_FALSE(grant.extension);
    const Preamble renewal =
        make_renewal_preamble(grant.flow_id, grant.renewal_key, *cluster_time_);
    EXPECT_TRUE(run_handshake(renewal).error().retry_after);
    EXPECT_TRUE(run_handshake(renewal));
  }
  expect_count("handshakes", "established", 6);
  expect_count("handshake_refusals", "other_cell", 2);

  has_store_quorum_ = false;
  const client::HandshakeFailure failure =
      run_handshake({.home = HomeRequest{.scope = HomeScope::kThisCell}}).error();
  EXPECT_TRUE(failure.is_unavailable);
  EXPECT_GE(failure.retry_after, 500ms);
  EXPECT_FALSE(run_handshake().error().is_unavailable);
}

TEST_F(HandshakeServiceTest, TlsFramingKeepsRetryHintsRenewalProofsAndAdmissionChecks) {
  phone_.tls_port = address_.port;
  start_service();
  const FlowGrant grant = run_handshake()->grant;
  phone_.stops_at_verdict = true;
  EXPECT_TRUE(run_handshake().error().was_admitted);
  is_worker_overloaded_ = true;
  EXPECT_FALSE(run_handshake().error().was_admitted);
  phone_.stops_at_verdict = false;
  EXPECT_GE(run_handshake().error().retry_after, 500ms);
  EXPECT_TRUE(
      run_handshake(make_renewal_preamble(grant.flow_id, grant.renewal_key, *cluster_time_)));
  expect_count("handshakes", "established", 2);
  expect_count("handshakes", "failed", 0);
}

TEST_F(HandshakeServiceTest, TlsStreamNeedsAValidFlowIdButNoStoreAndGetsNoFlow) {
  phone_.tls_port = address_.port;
  has_store_quorum_ = false;
  start_service();
  service_->start_drain();
  const FlowId flow_id = generate_flow_id(*view_.key_ring, {}, *cluster_time_, get_system_random());
  EXPECT_FALSE(run_handshake({ConnectionPurpose::kDatagramStream, flow_id}));
  open_raw_connection(client::StreamCodec(phone_, FlowId{{7}}).take_output());
  ASSERT_TRUE(wait_for_closed_count(1));
  EXPECT_TRUE(raw_input_.empty() && records_.empty() && adopted_streams_.empty());

  client::StreamCodec codec(phone_, flow_id);
  open_raw_connection({});
  EXPECT_TRUE(loop_.run_until(
      [&] {
        SIGEDGE_CHECK(codec.read_datagrams(std::exchange(raw_input_, {})));
        raw_connections_.back().write(codec.take_output());
        return adopted_streams_.contains(flow_id);
      },
      30s));
}

class HandshakeFramingTest : public HandshakeServiceTest,
                             public testing::WithParamInterface<std::uint16_t> {};
INSTANTIATE_TEST_SUITE_P(TlsPorts, HandshakeFramingTest, testing::Values(0, 443));

TEST_P(HandshakeFramingTest, BothEndsAcceptInputInSmallPieces) {
  phone_.tls_port = GetParam();
  options_.step_timeout = 60s;
  start_service();
  client::Handshake handshake(phone_, {});
  open_raw_connection({});
  while (!result_) {
    for (const std::uint8_t byte : handshake.take_output()) {
      raw_connections_.back().write({&byte, 1});
      loop_.run_once();
    }
    ASSERT_TRUE(loop_.run_until([&] { return !raw_input_.empty(); }, 30s));
    for (const std::uint8_t byte : std::exchange(raw_input_, {})) {
      result_ = handshake.handle_input({&byte, 1});
    }
  }
  ASSERT_TRUE(*result_) << result_->error().message;
  EXPECT_EQ((*result_)->grant.flow_id, records_.at(0).flow_id);
}

TEST_F(HandshakeServiceTest, DatagramStreamIsTransferredWithItsDatagramsUnread) {
  start_service();
  service_->start_drain();
  const FlowId flow_id = generate_flow_id(*view_.key_ring, {}, *cluster_time_, get_system_random());
  for (const FlowId& id : {FlowId{{7}}, flow_id}) {
    Bytes data = copy_bytes(encode_preamble({ConnectionPurpose::kDatagramStream, id}));
    data.push_back(42);
    open_raw_connection(data);
  }
  ASSERT_TRUE(wait_for_closed_count(1));
  ASSERT_TRUE(loop_.run_until([&] { return adopted_streams_.contains(flow_id); }, 30s));
  EXPECT_EQ(adopted_streams_.size(), 1);
  ByteArray<2> unread{};
  EXPECT_EQ(recv(adopted_streams_[flow_id].get(), unread.data(), unread.size(), 0), 1);
  EXPECT_EQ(unread[0], 42);
}

TEST_F(HandshakeServiceTest, StalledClientsAreEvictedForANewPhone) {
  options_.max_connection_count = 16;
  options_.step_timeout = 60s;
  options_.admission.max_queue_delay = 60s;
  start_service();
  const Bytes first_flight = client::Handshake(phone_, {}).take_output();
  for (std::size_t index = 0; index < 48; ++index) {
    open_raw_connection(ByteView(first_flight).first(std::min(index * 10, first_flight.size())));
  }
  ASSERT_TRUE(wait_for_closed_count(32));
  EXPECT_TRUE(run_handshake()) << result_->error().message;
  expect_count("handshake_failures", "evicted", 33);
}

TEST_F(HandshakeServiceTest, SourceWithManyConnectionsEvictsOnlyItsOwn) {
  options_.max_connection_count = 16;
  options_.step_timeout = 60s;
  completes_writes_ = false;
  start_service();
  start_handshake();
  ASSERT_TRUE(loop_.run_until([&] { return complete_write_ != nullptr; }, 30s));
  for (int index = 0; index < 48; ++index) {
    open_raw_connection(to_byte_view("S"), {.source_ip = *parse_ip_address("127.0.0.2")});
  }
  ASSERT_TRUE(wait_for_closed_count(32));
  complete_write_(true);
  EXPECT_TRUE(wait_for_result());
}

TEST_F(HandshakeServiceTest, MalformedAndOversizedInputEndsTheConnection) {
  start_service();
  open_raw_connection(Bytes(Preamble::kSize, 'x'));
  Bytes data = copy_bytes(encode_preamble({}));
  data.resize(1000, 'x');
  open_raw_connection(data);
  data.resize(100'000, 'x');
  open_raw_connection(data);
  ASSERT_TRUE(wait_for_closed_count(3));
  expect_count("handshake_failures", "malformed", 3);
}

TEST_F(HandshakeServiceTest, PhoneAbandonsAProxyThatSendsNoVerdict) {
  // The kernel completes the connection, as it does for a paused proxy.
  const client::HandshakeFailure failure = run_handshake().error();
  EXPECT_THAT(failure.message, HasSubstr("no verdict within 3000 ms"));
  EXPECT_FALSE(failure.retry_after);
}

TEST_F(HandshakeServiceTest, PhoneReportsAServerOfAnotherProtocol) {
  const auto result = client::Handshake(phone_, {}).handle_input(to_byte_view("HTTP/1.1 400"));
  EXPECT_THAT(result.value().error().message, HasSubstr("expected a sigedge/1 verdict"));
}

TEST(HandshakeThreadPoolTest, OrdersStepsByPriorityAndPredictsTheirDelay) {
  using enum HandshakePriority;
  std::promise<void> started;
  std::promise<void> resumed;
  std::promise<void> finished;
  std::vector<HandshakePriority> order;
  HandshakeThreadPool pool(1, 100);
  const MonotonicTime start_time = net::read_monotonic_time();
  const auto owner = std::make_shared<int>();
  pool.submit_step(kNewFlow, owner, [&] {
    started.set_value();
    resumed.get_future().wait();
  });
  started.get_future().wait();

  const auto submit_step = [&](HandshakePriority priority) {
    pool.submit_step(priority, owner, [&, priority] {
      order.push_back(priority);
      if (order.size() == 102) finished.set_value();
    });
  };
  // Steps without a live owner never run, and give way to others.
  for (int index = 0; index < 1000; ++index) pool.submit_step(kNewFlow, {}, [] { FAIL(); });
  for (int index = 0; index < 100; ++index) submit_step(kNewFlow);
  submit_step(kRenewal);
  submit_step(kInProgress);
  EXPECT_EQ(pool.estimate_load(start_time).renewal_queue_delay, 3ms);
  EXPECT_EQ(pool.estimate_load(start_time).new_flow_queue_delay, 203ms);
  EXPECT_GT(pool.estimate_load(start_time + 1h).renewal_queue_delay, 59min);

  resumed.set_value();
  finished.get_future().wait();
  EXPECT_TRUE(std::ranges::is_sorted(order));
  EXPECT_EQ(pool.estimate_load(start_time + 1h).new_flow_queue_delay, 0ms);
}

}  // namespace
}  // namespace sigedge::proxy
