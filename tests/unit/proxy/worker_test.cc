#include "proxy/worker.h"

#include <gmock/gmock.h>

#include "crypto/system_random.h"

namespace sigedge::proxy {
namespace {

constexpr ClusterTime kWorkerStartTime{1'800'000'000s};
constexpr TrunkId kTestTrunkId = 1;
constexpr PhonePath kFirstPath{.address = {.port = 1}};
constexpr PhonePath kSecondPath{.address = {.port = 2}};

// Plays one phone, the store and one gateway against a Worker.
class WorkerTest : public testing::Test, public WorkerOutput {
 protected:
  struct Reply {
    PhonePath path;
    DatagramHeader header;
    Bytes plaintext;

    template <typename T>
    [[nodiscard]] std::optional<T> get_frame() const {
      ByteReader reader(ByteView(plaintext).subspan(8));
      const FrameList frames = read_frames(reader);
      const T* frame = find_frame<T>(frames);
      return frame != nullptr ? std::optional(*frame) : std::nullopt;
    }
  };

  WorkerTest() {
    clock_.add_sample(now_, 0, kWorkerStartTime);
    record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
    start_worker({});
  }

  void send_datagram(const PhonePath& path, ByteView datagram) override {
    const DatagramHeader header = decode_datagram_header(datagram).value();
    PlaintextBuffer buffer;
    const AeadKey key =
        derive_traffic_key(record_.secret, Direction::kDownlink, header.flow_id, header.epoch);
    replies_.push_back({path, header, copy_bytes(open_datagram(key, datagram, buffer).value())});
  }
  void read_record(const FlowId& /*flow_id*/) override { is_reading_ = true; }
  Epoch acquire_epoch() override { return generate_epoch(1, random_); }
  bool send_trunk_message(TrunkId /*trunk_id*/, ByteView message) override {
    const TrunkMessage decoded = decode_trunk_message(message).value();
    if (const auto* report = std::get_if<PresenceReport>(&decoded)) reports_.push_back(*report);
    return true;
  }
  void close_trunk(TrunkId /*trunk_id*/) override {}

  void start_worker(const WorkerOptions& options) {
    worker_.emplace(now_, options, acquire_epoch(), view_, clock_, random_, *this);
    worker_->handle_trunk_open(now_, kTestTrunkId);
    send_from_gateway(GatewayStatus{});
  }

  void send_from_gateway(const TrunkMessage& message) {
    TrunkMessageBuffer buffer;
    worker_->handle_trunk_message(now_, kTestTrunkId, encode_trunk_message(message, buffer));
  }

  void send_downlink_ack() {
    Bytes frame;
    ByteWriter writer(frame);
    write_frame(writer, AckFrame{});
    send_from_gateway(RelayedFrame{.endpoint = endpoint_, .frame = frame});
  }

  Bytes seal_frame(const Frame& frame = FragmentFrame{.count = 1, .content = to_byte_view("x")}) {
    Bytes plaintext;
    ByteWriter writer(plaintext);
    write_frame(writer, frame);
    const Epoch epoch = worker_->get_epoch();
    const AeadKey key =
        derive_traffic_key(record_.secret, Direction::kUplink, record_.flow_id, epoch);
    DatagramBuffer buffer;
    return copy_bytes(sealer_.seal_datagram(key, record_.flow_id, epoch, plaintext, buffer));
  }

  void send_from_phone(ByteView datagram, const PhonePath& source = kFirstPath) {
    worker_->handle_datagram(now_, source, datagram);
    finish_read();
  }

  void finish_read() {
    if (std::exchange(is_reading_, false)) {
      worker_->handle_record(now_, seal_record(*view_.key_ring, record_, random_));
    }
  }

  void answer_challenge(const Reply& reply) {
    const PhonePath path = reply.path;
    send_from_phone(
        seal_frame(PathResponseFrame{reply.get_frame<PathChallengeFrame>().value().token}), path);
  }

  void validate_first_path() {
    send_from_phone(seal_frame(KeepaliveFrame{}));
    answer_challenge(replies_.at(0));
    replies_.clear();
  }

  void advance_time(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      worker_->handle_tick(now_ += Worker::kTickInterval);
      send_from_gateway(GatewayStatus{});
    }
  }

  std::uint64_t get_relayed_count() { return worker_->get_statistics().uplink_fragment_count; }
  std::uint64_t get_drop_count(DropReason reason) {
    return worker_->get_statistics().drop_counts[static_cast<int>(reason)];
  }

  RandomSource& random_ = get_system_random();
  MonotonicTime now_{1h};
  ClusterClock clock_;
  WorkerView view_{std::make_shared<KeyRing>(*KeyRing::create(std::array{ClusterKey{}}, 0)),
                   std::make_shared<RoutePlanner>(std::vector<ProxyMember>{}),
                   std::make_shared<Revocations>()};
  FlowRecord record_{.secret = SecretKey(Bytes(32, 1)),
                     .identity = "alice",
                     .created_at = kWorkerStartTime,
                     .expires_at = kWorkerStartTime + 10min};
  EndpointId endpoint_ = make_endpoint_id(record_.identity, record_.instance);
  DatagramSealer sealer_{Direction::kUplink, 1};
  std::optional<Worker> worker_;
  std::vector<Reply> replies_;
  std::vector<PresenceReport> reports_;
  bool is_reading_ = false;
};

TEST_F(WorkerTest, RejectsReplayAfterIdleEvictionAndAfterClose) {
  const Bytes datagram = seal_frame();
  send_from_phone(datagram);
  send_from_phone(seal_frame(CloseFrame{}));
  ASSERT_EQ(worker_->get_statistics().flow_count, 0);
  send_from_phone(datagram);
  send_from_phone(seal_frame(CloseFrame{}));
  ASSERT_EQ(worker_->get_statistics().flow_count, 1);
  advance_time(3min);
  ASSERT_EQ(worker_->get_statistics().flow_count, 0);
  send_from_phone(datagram, kSecondPath);
  EXPECT_EQ(get_drop_count(DropReason::kReplay), 2);

  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 2);
  EXPECT_GT(replies_.back().header.sequence_number, replies_.front().header.sequence_number);
}

TEST_F(WorkerTest, ForgetsReplayFloorOnlyAfterFlowHasExpired) {
  const Bytes datagram = seal_frame();
  send_from_phone(datagram);
  advance_time(10min - 1s);
  EXPECT_EQ(worker_->get_statistics().replay_floor_count, 1);
  advance_time(1s);
  EXPECT_EQ(worker_->get_statistics().replay_floor_count, 0);
  send_from_phone(datagram);
  EXPECT_EQ(get_drop_count(DropReason::kExpired), 1);
}

TEST_F(WorkerTest, TakesNewEpochWhenReplayFloorTableIsFull) {
  start_worker({.max_replay_floor_count = 0});
  const Bytes datagram = seal_frame();
  send_from_phone(datagram);
  send_from_phone(seal_frame(CloseFrame{}));
  send_from_phone(datagram);
  EXPECT_EQ(get_relayed_count(), 1);
  EXPECT_TRUE(replies_.back().get_frame<ResyncFrame>());
}

TEST_F(WorkerTest, ForwardsNothingThatWasHeldDuringPause) {
  worker_->handle_datagram(now_, kFirstPath, seal_frame());
  now_ += 10s;
  finish_read();
  EXPECT_EQ(get_relayed_count(), 0);
  EXPECT_EQ(get_drop_count(DropReason::kStaleEpoch), 1);
}

TEST_F(WorkerTest, RedirectsDownlinkUntilPhoneUsesNewEpoch) {
  validate_first_path();
  worker_->adopt_epoch(acquire_epoch());
  send_downlink_ack();
  EXPECT_EQ(replies_.size(), 1);
  send_from_phone(seal_frame());
  send_downlink_ack();
  ASSERT_EQ(reports_.size(), 1);
  EXPECT_TRUE(reports_[0].is_present);
}

TEST_F(WorkerTest, SendsOneChallengeForKeepalivesThatWaitedForOneRead) {
  for (int count = 0; count < 3; ++count) {
    worker_->handle_datagram(now_, kFirstPath, seal_frame(KeepaliveFrame{}));
  }
  finish_read();
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_TRUE(replies_[0].get_frame<PathChallengeFrame>());
  EXPECT_EQ(get_drop_count(DropReason::kCoalesced), 2);
}

TEST_F(WorkerTest, IsUnavailableOnlyToEndpointWhoseGatewayWorkerHasNoTrunk) {
  validate_first_path();
  for (const std::uint16_t live_worker_index : {0, 1}) {
    send_from_gateway(GatewayStatus{.worker = {1, live_worker_index, 2}});
    const std::uint64_t relayed_count = get_relayed_count();
    replies_.clear();
    send_from_phone(seal_frame(KeepaliveFrame{}));
    send_from_phone(seal_frame());
    const auto unavailable_count = std::ranges::count_if(replies_, [](const Reply& reply) {
      return reply.get_frame<UnavailableFrame>().has_value();
    });
    EXPECT_EQ(unavailable_count, get_relayed_count() == relayed_count ? 2 : 0);
  }
  EXPECT_EQ(get_relayed_count(), 1);
}

TEST_F(WorkerTest, PostponesMostReadsDuringDatagramBacklog) {
  worker_->set_datagram_backlog(true);
  for (int count = 0; count < 1000; ++count) {
    record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
    worker_->handle_datagram(now_, kFirstPath, seal_frame());
  }
  EXPECT_EQ(worker_->get_statistics().record_read_count, 128);
  worker_->set_datagram_backlog(false);
  EXPECT_EQ(worker_->get_statistics().record_read_count, 1000);
}

TEST_F(WorkerTest, DropsMadeUpFlowIdAndAnotherWorkersFlowWithoutStoreRead) {
  Bytes datagram = seal_frame();
  datagram[kDatagramFlowIdOffset + 5] ^= 1;
  send_from_phone(datagram);
  EXPECT_EQ(get_drop_count(DropReason::kInvalidFlowId), 1);
  EXPECT_EQ(worker_->get_statistics().record_read_count, 0);

  start_worker({.worker_index = 1 - select_worker(get_shard(endpoint_), 2), .worker_count = 2});
  send_from_phone(seal_frame());
  EXPECT_EQ(get_drop_count(DropReason::kWrongWorker), 1);
}

TEST_F(WorkerTest, HoldsDownlinkUntilPathIsValidated) {
  send_from_phone(seal_frame());
  send_downlink_ack();
  ASSERT_EQ(replies_.size(), 1);
  answer_challenge(replies_[0]);
  EXPECT_TRUE(replies_.at(1).get_frame<AckFrame>());
}

TEST_F(WorkerTest, MovesToNewPathAndBackIfPreviousPathAnswers) {
  validate_first_path();
  send_from_phone(seal_frame(), kSecondPath);
  send_downlink_ack();
  EXPECT_EQ(replies_.back().path, kFirstPath);
  answer_challenge(replies_.at(1));
  send_downlink_ack();
  EXPECT_EQ(replies_.back().path, kSecondPath);
  answer_challenge(replies_.at(0));
  send_downlink_ack();
  EXPECT_EQ(replies_.back().path, kFirstPath);
}

TEST_F(WorkerTest, DelayedDatagramFromAnotherPathStartsNoValidation) {
  validate_first_path();
  const Bytes delayed = seal_frame();
  send_from_phone(seal_frame());
  send_from_phone(delayed, kSecondPath);
  EXPECT_EQ(get_relayed_count(), 2);
  EXPECT_TRUE(replies_.empty());
}

TEST_F(WorkerTest, FullTableEvictsIdleSupersededFlowButNotEndpointFlow) {
  start_worker({.max_flow_count = 2});
  send_from_phone(seal_frame());
  replies_.clear();
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
  validate_first_path();
  advance_time(4s);
  EXPECT_EQ(worker_->get_statistics().flow_count, 2);
  advance_time(2s);
  EXPECT_EQ(worker_->get_statistics().flow_count, 1);
  send_downlink_ack();
  EXPECT_EQ(replies_.at(0).header.flow_id, record_.flow_id);
}

TEST_F(WorkerTest, OlderFlowReceivesDownlinkOnlyAfterNewerFlowMissesKeepalive) {
  validate_first_path();
  record_.created_at -= 10s;
  record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, record_.created_at, random_);
  send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
  answer_challenge(replies_.at(0));
  for (const PhonePath& expected_path : {kFirstPath, kSecondPath}) {
    advance_time(30s);
    send_from_phone(seal_frame(KeepaliveFrame{}), kSecondPath);
    send_downlink_ack();
    EXPECT_EQ(replies_.back().path, expected_path);
  }
}

TEST_F(WorkerTest, RevocationStopsResidentFlowInBothDirections) {
  validate_first_path();
  view_.revocations = std::make_shared<Revocations>(Revocations{{{"alice", ClusterTime::max()}}});
  worker_->set_view(view_);
  send_from_phone(seal_frame());
  send_downlink_ack();
  EXPECT_EQ(get_drop_count(DropReason::kRevoked), 1);
  EXPECT_TRUE(replies_.empty());
}

TEST_F(WorkerTest, ReplaysDoNotConsumeFlowsRateLimit) {
  start_worker({.flow_datagram_limit = {.rate_per_s = 1, .burst = 2}});
  const Bytes datagram = seal_frame();
  for (int count = 0; count < 5; ++count) send_from_phone(datagram);
  send_from_phone(seal_frame());
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 2);
  EXPECT_EQ(get_drop_count(DropReason::kRateLimit), 1);
}

TEST_F(WorkerTest, DrainNotifiesPhoneAndKeepsRelaying) {
  validate_first_path();
  worker_->start_drain(now_);
  advance_time(1s);
  EXPECT_TRUE(replies_.at(0).get_frame<UnavailableFrame>());
  EXPECT_FALSE(worker_->is_drained());
  send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 1);
  advance_time(5s);
  EXPECT_TRUE(worker_->is_drained());
}

}  // namespace
}  // namespace sigedge::proxy
