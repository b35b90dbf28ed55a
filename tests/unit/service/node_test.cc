#include "service/node.h"

#include <csignal>
#include <future>
#include <thread>

#include "net/socket.h"
#include "service/admin_client.h"
#include "service/key_ring_file.h"
#include "support/certificate_directory.h"
#include "support/result_matchers.h"

namespace sigedge::service {
namespace {

using testing::HasSubstr;

TEST(LogTest, EscapesFieldsAndLimitsEachMessageSeparately) {
  testing::internal::CaptureStderr();
  for (int index = 0; index < 1000; ++index) log_warning("repeated");
  log_debug("below the level");
  log_info("other message", {{"identity", "a\nlevel=error \"b\""}, {"count", 3}});
  std::this_thread::sleep_for(1s);
  log_warning("repeated");
  // Another thread writes the lines.
  const MonotonicTime deadline = net::read_monotonic_time() + 10s;
  while (net::read_text_file("/dev/stderr")->find("suppressed=") == std::string::npos &&
         net::read_monotonic_time() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  const std::string output = testing::internal::GetCapturedStderr();
  EXPECT_LT(std::count(output.begin(), output.end(), '\n'), 30);
  EXPECT_THAT(output, HasSubstr(R"(level=info message="other message" )"
                                R"(identity="a\nlevel=error \"b\"" count=3)"));
  EXPECT_THAT(output, HasSubstr("level=warning message=repeated suppressed="));
  EXPECT_THAT(output, Not(HasSubstr("below the level")));
}

TEST(MetricsTest, ScrapeSumsShardsAndPreservesLabelText) {
  MetricsRegistry registry;
  const MetricLabels labels = {{"reason", "a\"\\\n,}"}, {"zone", "1"}};
  for (int shard = 1; shard <= 2; ++shard) {
    registry.add_counter("drops_total", "Drops.", labels).increment(shard);
    registry.add_gauge("flows", "Flows.").set_value(shard * 6'000'001);
    registry.add_histogram("delay_seconds", "Delay.", {}, {1}).observe_duration(shard * 1s);
  }
  registry.add_counter("drops_total", "Drops.", {{"reason", "b"}, {"zone", "1"}}).set_total(10);

  const Result<MetricSamples> samples = parse_metrics(registry.render_text());
  ASSERT_THAT(samples, Succeeds());
  EXPECT_EQ(samples->sum_values("drops_total", labels), 3);
  EXPECT_EQ(samples->sum_values("drops_total", {{"zone", "1"}}), 13);
  EXPECT_EQ(samples->sum_values("flows"), 18'000'003);
  EXPECT_EQ(samples->sum_values("delay_seconds_bucket", {{"le", "1"}}), 1);
  EXPECT_EQ(samples->sum_values("delay_seconds_bucket", {{"le", "+Inf"}}), 2);
  EXPECT_EQ(samples->sum_values("delay_seconds_sum"), 3);
  EXPECT_THAT(parse_metrics("a 1\nb{c=\"d\\"), FailsWith("line 2 is malformed"));
}

// Runs a Node on another thread, and observes it through its admin endpoint.
class NodeTest : public testing::Test {
 protected:
  NodeTest() {
    write_key_ring(1);
    node_ = *Node::create(config_);
  }

  ~NodeTest() override { node_->stop(); }

  void write_key_ring(KeyId key_id) const {
    EXPECT_THAT(write_key_ring_file(config_.key_ring_path, {{generate_cluster_key(key_id)}, key_id},
                                    net::IfExists::kReplace),
                Succeeds());
  }

  void start_node() {
    exit_result_ = std::async(std::launch::async, [this] { return node_->run(); });
  }

  [[nodiscard]] std::string fetch_status_and_body(std::string_view path) const {
    const HttpResponse response = *fetch_http(config_.admin_address, path, 10s);
    return fmt::format("{} {}", response.status, response.body);
  }

  [[nodiscard]] double fetch_metric(std::string_view name) const {
    return fetch_metrics(config_.admin_address, 10s)->sum_values(name);
  }

  test::CertificateDirectory directory_;
  NodeConfig config_{.name = "proxy:0",
                     .admin_address = net::get_local_address(
                         *net::listen_tcp_socket(*parse_socket_address("127.0.0.1:0"))),
                     .key_ring_path = directory_.get_path("keys.toml"),
                     .tls = directory_.issue_node_certificate(net::NodeRole::kProxy)};
  std::unique_ptr<Node> node_;
  std::future<Result<>> exit_result_;
};

TEST_F(NodeTest, DrainsOnFirstSignalAndStopsOnSecond) {
  node_->set_readiness_check([] { return Result<>(); });
  node_->set_drain_hook([] {});
  start_node();
  EXPECT_EQ(fetch_status_and_body("/ready"), "200 ready\n");
  ASSERT_EQ(std::raise(SIGTERM), 0);
  EXPECT_EQ(fetch_status_and_body("/ready"), "503 draining\n");
  ASSERT_EQ(std::raise(SIGINT), 0);
  EXPECT_THAT(exit_result_.get(), Succeeds());
}

TEST_F(NodeTest, AdminEndpointAnswersDespiteIdleConnectionsAndBadRequests) {
  node_->set_readiness_check([] { return Error{"no live trunk"}; });
  start_node();
  std::vector<net::FileDescriptor> idle_sockets(100);
  for (auto& socket : idle_sockets) socket = *net::connect_tcp_socket(config_.admin_address);
  EXPECT_THAT(fetch_status_and_body("/other"), HasSubstr("404 unknown path"));
  EXPECT_THAT(fetch_status_and_body("/a b"), HasSubstr("400 malformed"));
  EXPECT_THAT(fetch_status_and_body("/" + std::string(200'000, 'a')), HasSubstr("400 malformed"));
  EXPECT_EQ(fetch_status_and_body("/ready?verbose"), "503 no live trunk\n");
}

TEST_F(NodeTest, ReloadsValidFilesAndKeepsPreviousOnesOtherwise) {
  start_node();
  const double expiry_time = fetch_metric("sigedge_certificate_expiry_timestamp_seconds");
  directory_.write_file("keys.toml", "invalid");
  directory_.issue_certificate("proxy",
                               {.alternative_names = "URI:sigedge://store/a", .lifetime_days = 60});
  ASSERT_EQ(std::raise(SIGHUP), 0);
  EXPECT_EQ(fetch_metric("sigedge_last_reload_successful"), 0);
  EXPECT_EQ(fetch_metric("sigedge_active_key_id"), 1);
  EXPECT_EQ(fetch_metric("sigedge_certificate_expiry_timestamp_seconds"), expiry_time);

  write_key_ring(2);
  directory_.issue_certificate(
      "proxy", {.alternative_names = "URI:sigedge://proxy/proxy:0", .lifetime_days = 60});
  ASSERT_EQ(std::raise(SIGHUP), 0);
  EXPECT_EQ(fetch_metric("sigedge_last_reload_successful"), 1);
  EXPECT_EQ(fetch_metric("sigedge_active_key_id"), 2);
  EXPECT_GT(fetch_metric("sigedge_certificate_expiry_timestamp_seconds"), expiry_time);
}

TEST_F(NodeTest, RefusesOccupiedAdminAddressAndWrongRole) {
  EXPECT_THAT(Node::create(config_), FailsWith("Address already in use"));
  config_.role = net::NodeRole::kGateway;
  EXPECT_THAT(check_node_credentials(config_), FailsWith("role is proxy, expected gateway"));
}

}  // namespace
}  // namespace sigedge::service
