// Many production clients share one bottleneck with an ideal cluster, in simulated time.

#include <gtest/gtest.h>

#include <deque>

#include "client/client.h"
#include "fault_model/seeded_random.h"
#include "protocol/wire/datagram.h"
#include "simulator/scheduler.h"

namespace sigedge::client {
namespace {

constexpr int kPhoneCount = 1000;
constexpr double kKeepalivesPerSecond = 2 * kPhoneCount / 29.4;  // With replies, 4 packets a round.
constexpr double kMessagesPerSecond = kPhoneCount * 2100 / 500'000.0;
constexpr double kUtilization = 0.5;  // Of the bottleneck, by the rates above.
constexpr Duration kOneWayDelay = 25ms;

// A drop-tail queue that both directions share, like a machine's packet rate limit. It is the worst
// case: a request whose reply is dropped has used capacity for nothing.
struct Bottleneck {
  void send_packet(simulator::Task on_arrival) {
    const Duration wait_time = std::max(idle_at - scheduler.get_time(), 0us);
    if (is_down || wait_time > max_wait_time) {
      last_drop_at = scheduler.get_time();
      return;
    }
    idle_at = scheduler.get_time() + wait_time + service_time;
    scheduler.schedule_task(wait_time + kOneWayDelay, std::move(on_arrival));
  }

  Duration service_time;
  Duration max_wait_time;
  simulator::Scheduler scheduler{false};
  bool is_down = false;
  Duration idle_at{};
  Duration last_drop_at{};
};

class CongestedPhone final : private ClientOutput {
 public:
  CongestedPhone(Bottleneck& network, RandomSource& random)
      : network_(network), client_(options_, random, *this) {
    network.scheduler.schedule_task(random.generate_duration(0s, 270s), [this] { run_timers(); });
  }

  void send_message() {
    EXPECT_TRUE(client_.send_message(get_time(), Bytes(500)));
    run_timers();
  }

  [[nodiscard]] ClientStatus get_status() const { return client_.get_status(); }

 private:
  [[nodiscard]] MonotonicTime get_time() const {
    return MonotonicTime(network_.scheduler.get_time());
  }
  [[nodiscard]] ClusterTime get_cluster_time() const {
    return ClusterTime(network_.scheduler.get_time());
  }

  void run_timers() {
    client_.handle_timeout(get_time());
    const MonotonicTime deadline = client_.get_next_deadline();
    if (deadline == kNoDeadline || std::exchange(timer_deadline_, deadline) == deadline) return;
    network_.scheduler.schedule_task(deadline - get_time(), [this] { run_timers(); });
  }

  // Grants only the first flow, so that recovery cannot depend on a handshake.
  void start_handshake(const HandshakeRequest& request) override {
    if (request.reason != HandshakeReason::kInitial) return;
    FlowGrant grant{.issued_at = get_cluster_time(), .expires_at = get_cluster_time() + 6h};
    for (std::uint8_t number = 1; number <= kRouteCount; ++number) {
      grant.routes.entries.push_back({ProxyId{number}, {.port = number}, Epoch{{number}}});
    }
    network_.scheduler.schedule_task(0s, [this, grant] {
      client_.handle_handshake_success(get_time(), grant, {});
      run_timers();
    });
  }

  void send_datagram(const SocketAddress& destination, Transport /*transport*/,
                     ByteView datagram) override {
    network_.send_packet([this, destination, request = copy_bytes(datagram)] {
      answer_datagram(destination.port, request);
    });
  }

  void answer_datagram(std::uint8_t proxy_number, ByteView request) {
    const DatagramHeader header = decode_datagram_header(request).value();
    PlaintextBuffer request_buffer;
    const AeadKey uplink_key = derive_traffic_key({}, Direction::kUplink, {}, header.epoch);
    ByteReader reader(open_datagram(uplink_key, request, request_buffer).value());
    const FrameList frames = read_frames(reader);

    const Epoch epoch{{proxy_number}};
    Bytes plaintext;
    ByteWriter writer(plaintext);
    writer.write_u64(header.sequence_number);
    if (header.epoch != epoch) {
      write_frame(writer, ResyncFrame{ProxyId{proxy_number}});
    } else if (const auto* keepalive = find_frame<KeepaliveFrame>(frames)) {
      if (find_frame<PhoneStatusFrame>(frames)->is_quiet) return;
      write_frame(writer, KeepaliveReplyFrame{keepalive->timestamp, get_cluster_time(), true});
      write_frame(writer, RoutePlanFrame{kRouteCount});
    } else if (const auto* fragment = find_frame<FragmentFrame>(frames)) {
      write_frame(writer, AckFrame{fragment->message_id});
    } else {
      return;
    }
    DatagramBuffer buffer;
    const AeadKey downlink_key = derive_traffic_key({}, Direction::kDownlink, {}, epoch);
    Bytes reply = copy_bytes(sealer_.seal_datagram(downlink_key, {}, epoch, plaintext, buffer));
    network_.send_packet([this, reply = std::move(reply)] {
      client_.handle_datagram(get_time(), reply);
      run_timers();
    });
  }

  void deliver_message(ByteView /*message*/) override {}
  void complete_send(std::uint64_t /*message_number*/, SendOutcome /*outcome*/) override {}

  Bottleneck& network_;
  ClientOptions options_{.proxy_addresses = {{.port = 1}, {.port = 2}, {.port = 3}}};
  Client client_;
  MonotonicTime timer_deadline_;
  DatagramSealer sealer_{Direction::kDownlink, 1};
};

// The parameter is the bottleneck's longest queueing delay.
class CongestionTest : public testing::TestWithParam<Duration> {
 protected:
  CongestionTest() {
    for (int count = 0; count < kPhoneCount; ++count) phones_.emplace_back(network_, random_);
    network_.scheduler.run_for(300s);
    EXPECT_EQ(network_.last_drop_at, 0s);
  }

  void run_traffic(Duration duration, double load_factor = 1) {
    const auto message_count = static_cast<int>(kMessagesPerSecond * load_factor * duration / 1s);
    for (int count = 0; count < message_count; ++count) {
      network_.scheduler.schedule_task(random_.generate_duration(0s, duration),
                                       [this] { random_.choose_element(phones_).send_message(); });
    }
    network_.scheduler.run_for(duration);
  }

  void expect_recovery_within(Duration timeout) {
    const Duration start = network_.scheduler.get_time();
    run_traffic(timeout + 60s);
    EXPECT_GT(network_.last_drop_at, start - 1s) << "the fault dropped no packet";
    RecordProperty("recovery_s", static_cast<int>((network_.last_drop_at - start) / 1s));
    EXPECT_LE((network_.last_drop_at - start) / 1s, timeout / 1s);
    for (const CongestedPhone& phone : phones_) {
      ASSERT_EQ(phone.get_status().connectivity, Connectivity::kConnected);
    }
  }

  fault_model::SeededRandom random_{1};
  Bottleneck network_{.service_time = std::chrono::duration_cast<Duration>(
                          kUtilization * 1s / (2 * (kKeepalivesPerSecond + kMessagesPerSecond))),
                      .max_wait_time = GetParam()};
  std::deque<CongestedPhone> phones_;
};

TEST_P(CongestionTest, EndsAfterSurgeOfMessages) {
  run_traffic(10s, 50);
  expect_recovery_within(60s);
}

TEST_P(CongestionTest, EndsAfterOutageOfEveryProxy) {
  network_.is_down = true;
  run_traffic(45s);
  network_.is_down = false;
  expect_recovery_within(60s);
}

INSTANTIATE_TEST_SUITE_P(QueueDelays, CongestionTest, testing::Values(200ms, 1s));

}  // namespace
}  // namespace sigedge::client
