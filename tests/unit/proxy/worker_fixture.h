#pragma once

#include <gmock/gmock.h>

#include "crypto/system_random.h"
#include "proxy/worker/worker.h"

namespace sigedge::proxy {

inline constexpr ClusterTime kWorkerStartTime{1'800'000'000s};
inline constexpr TrunkId kTestTrunkId = 1;
inline constexpr PhonePath kFirstPath{.address = {.port = 1}};
inline constexpr PhonePath kSecondPath{.address = {.port = 2}};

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
    if (const auto* status = std::get_if<ProxyStatus>(&decoded)) {
      reported_cluster_ = status->cluster;
      is_reported_busy_ = status->is_busy;
    }
    if (const auto* relayed = std::get_if<RelayedFrame>(&decoded)) {
      relayed_addresses_.push_back(relayed->phone_address);
    }
    return true;
  }
  void close_trunk(TrunkId /*trunk_id*/) override {}
  HintSlots read_hints() override { return hints_; }
  void write_hint(HintIndex index, const std::optional<AddressHint>& hint) override {
    if (index >= hints_.size()) hints_.resize(index + 1);
    hints_[index] = hint;
  }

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
    return seal_frames({frame});
  }

  Bytes seal_frames(const FrameList& frames, TrafficClass traffic_class = {}) {
    return seal_frames(frames, traffic_class, worker_->get_epoch());
  }

  Bytes seal_frames(const FrameList& frames, TrafficClass traffic_class, const Epoch& epoch) {
    Bytes plaintext;
    ByteWriter writer(plaintext);
    for (const Frame& frame : frames) write_frame(writer, frame);
    const AeadKey key =
        derive_traffic_key(record_.secret, Direction::kUplink, record_.flow_id, epoch);
    DatagramBuffer buffer;
    return copy_bytes(
        sealer_.seal_datagram(key, record_.flow_id, epoch, plaintext, buffer, traffic_class));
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

  // Makes the phone another device, with a new flow.
  void replace_phone(const std::string& identity) {
    record_.identity = identity;
    record_.instance = {random_.generate_array<InstanceId::kSize>()};
    endpoint_ = make_endpoint_id(record_.identity, record_.instance);
    record_.flow_id = generate_flow_id(*view_.key_ring, endpoint_, kWorkerStartTime, random_);
  }

  // The last key is active, and the others are deprecated.
  void set_cluster_keys(const std::vector<ClusterKey>& keys) {
    std::vector<PurposeKeys> entries;
    for (const ClusterKey& key : keys) {
      entries.push_back(derive_purpose_keys(key));
      entries.back().is_deprecated = key.id != keys.back().id;
    }
    view_.key_ring =
        std::make_shared<KeyRing>(*KeyRing::create_from_purpose_keys(entries, keys.back().id));
    worker_->set_view(view_);
  }

  void advance_time(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      worker_->handle_tick(now_ += Worker::kTickInterval);
      worker_->finish_deferred_loads(now_);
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
  std::vector<std::optional<SocketAddress>> relayed_addresses_;
  std::optional<ClusterSummary> reported_cluster_;
  HintSlots hints_;
  bool is_reading_ = false;
  bool is_reported_busy_ = false;
};

}  // namespace sigedge::proxy
