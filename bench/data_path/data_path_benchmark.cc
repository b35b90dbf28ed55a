// The user-space cost of a proxy worker that holds 1,000,000 flows: 500,000 as primary and as many
// as standby. There are no sockets, so the kernel's cost comes on top.

#include <benchmark/benchmark.h>
#include <malloc.h>

#include <random>

#include "crypto/system_random.h"
#include "proxy/worker/worker.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kFlowCount = 1'000'000;
constexpr std::size_t kBatchSize = 64;
// Inputs are prepared in chunks, outside the timed part.
constexpr std::size_t kChunkSize = 8 * kBatchSize;
constexpr ClusterTime kStartTime{1'800'000'000s};
constexpr TrunkId kTrunkId = 1;

double read_heap_size() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd); }

Bytes encode_frame(const Frame& frame) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_frame(writer, frame);
  return bytes;
}

class LoadedWorker final : public WorkerOutput {
 public:
  struct Phone {
    FlowId flow_id;
    EndpointId endpoint;
    SecretKey secret;
    AeadKey uplink_key;
    DatagramSealer sealer{Direction::kUplink, 1};
  };

  LoadedWorker() : phones_(kFlowCount) {
    clock_.add_sample(now_, 0, kStartTime);
    worker_.emplace(now_, WorkerOptions{}, Epoch{}, view_, clock_, get_system_random(), *this);
    worker_->handle_trunk_open(now_, kTrunkId);
    TrunkMessageBuffer buffer;
    receive_trunk_batch(std::array{encode_trunk_message(GatewayStatus{}, buffer)});

    const double initial_heap_size = read_heap_size();
    for (Phone& phone : phones_) connect_phone(phone);
    bytes_per_flow_ = (read_heap_size() - initial_heap_size) / kFlowCount;
  }

  FlowRecord make_record(Phone& phone) {
    FlowRecord record{.secret = SecretKey(get_system_random().generate_array<32>()),
                      .identity = fmt::format("sip:+1555{:07}@example.com", record_count_++),
                      .expires_at = kStartTime + 6h};
    phone.secret = record.secret;
    phone.endpoint = make_endpoint_id(record.identity, {});
    phone.flow_id = record.flow_id =
        generate_flow_id(*view_.key_ring, phone.endpoint, kStartTime, get_system_random());
    phone.uplink_key = derive_traffic_key(record.secret, Direction::kUplink, phone.flow_id, {});
    return record;
  }

  static ByteView seal_datagram(Phone& phone, ByteView plaintext, DatagramBuffer& buffer) {
    return phone.sealer.seal_datagram(phone.uplink_key, phone.flow_id, {}, plaintext, buffer);
  }

  void receive_batch(std::span<const ByteView> datagrams) {
    now_ += 1us;
    worker_->prefetch_for_datagrams(datagrams);
    for (const ByteView datagram : datagrams) worker_->handle_datagram(now_, {}, datagram);
  }

  void receive_trunk_batch(std::span<const ByteView> messages) {
    worker_->prefetch_for_trunk_messages(messages);
    for (const ByteView message : messages) worker_->handle_trunk_message(now_, kTrunkId, message);
  }

  void load_flow(ByteView datagram, const SealedRecord& record) {
    worker_->handle_datagram(now_, {}, datagram);
    worker_->handle_record(now_, record);
  }

  // Returns the worker's time for the two datagrams with which a new process takes over the flow.
  std::chrono::duration<double> resume_phone(Phone& phone) {
    const ClientEpoch client_epoch{get_system_random().generate_u64() | 1};
    std::construct_at(&phone.sealer, Direction::kUplink,
                      phone.sealer.get_next_sequence_number() + kMinResumedSequenceNumber,
                      client_epoch);
    phone.uplink_key =
        derive_traffic_key(phone.secret, Direction::kUplink, phone.flow_id, {}, client_epoch);
    const auto send_keepalive = [&](Bytes plaintext) {
      ByteWriter(plaintext).write_bytes(encode_frame(KeepaliveFrame{}));
      DatagramBuffer buffer;
      const ByteView datagram = seal_datagram(phone, plaintext, buffer);
      const auto start_time = std::chrono::steady_clock::now();
      worker_->handle_datagram(now_, {}, datagram);
      return std::chrono::steady_clock::now() - start_time;
    };
    const auto challenge_time = send_keepalive({});
    return challenge_time + send_keepalive(encode_frame(make_response(phone)));
  }

  Phone& select_phone() { return phones_[random_() % kFlowCount]; }
  Phone& get_phone(std::size_t index) { return phones_[index]; }
  [[nodiscard]] const KeyRing& get_key_ring() const { return *view_.key_ring; }
  [[nodiscard]] std::int64_t get_output_count() const { return output_count_; }
  [[nodiscard]] double get_bytes_per_flow() const { return bytes_per_flow_; }

 private:
  void connect_phone(Phone& phone) {
    const FlowRecord record = make_record(phone);
    DatagramBuffer buffer;
    load_flow(seal_datagram(phone, encode_frame(KeepaliveFrame{}), buffer),
              seal_record(get_key_ring(), record, get_system_random()));
    worker_->handle_datagram(now_, {},
                             seal_datagram(phone, encode_frame(make_response(phone)), buffer));
  }

  // Answers the latest output.
  PathResponseFrame make_response(const Phone& phone) {
    PlaintextBuffer plaintext;
    const AeadKey key = derive_traffic_key(phone.secret, Direction::kDownlink, phone.flow_id, {},
                                           phone.sealer.get_client_epoch());
    ByteReader reader(open_datagram(key, last_output_, plaintext).value().subspan(8));
    return {std::get<PathChallengeFrame>(read_frames(reader)[0]).token};
  }

  void send_datagram(const PhonePath& /*path*/, ByteView datagram) override {
    last_output_.assign(datagram.begin(), datagram.end());
    ++output_count_;
  }
  bool send_trunk_message(TrunkId /*trunk_id*/, ByteView message) override {
    send_datagram({}, message);
    return true;
  }
  void read_record(const FlowId& /*flow_id*/) override {}
  Epoch acquire_epoch() override { std::abort(); }
  void close_trunk(TrunkId /*trunk_id*/) override { std::abort(); }

  MonotonicTime now_{1h};
  ClusterClock clock_;
  WorkerView view_{std::make_shared<KeyRing>(*KeyRing::create(std::array{ClusterKey{}}, 0)),
                   std::make_shared<RoutePlanner>(std::vector<ProxyMember>{}),
                   std::make_shared<Revocations>()};
  std::optional<Worker> worker_;
  std::vector<Phone> phones_;
  std::minstd_rand random_{std::random_device()()};
  Bytes last_output_;
  std::int64_t output_count_ = 0;
  std::size_t record_count_ = 0;
  double bytes_per_flow_ = 0;
};

LoadedWorker& get_loaded_worker() {
  static LoadedWorker worker;
  return worker;
}

// Times `process_chunk`, and fails the benchmark unless each input produced exactly one output.
void run_chunks(benchmark::State& state, auto prepare_input, auto process_chunk) {
  const std::int64_t initial_output_count = get_loaded_worker().get_output_count();
  while (state.KeepRunningBatch(kChunkSize)) {
    state.PauseTiming();
    for (std::size_t index = 0; index < kChunkSize; ++index) prepare_input(index);
    state.ResumeTiming();
    process_chunk();
  }
  if (get_loaded_worker().get_output_count() - initial_output_count != state.iterations()) {
    state.SkipWithError("the worker dropped inputs");
  }
}

void receive_frame(benchmark::State& state, const Bytes& plaintext) {
  LoadedWorker& worker = get_loaded_worker();
  std::vector<DatagramBuffer> buffers(kChunkSize);
  std::vector<ByteView> datagrams(kChunkSize);
  run_chunks(
      state,
      [&](std::size_t index) {
        datagrams[index] =
            LoadedWorker::seal_datagram(worker.select_phone(), plaintext, buffers[index]);
      },
      [&] {
        for (std::size_t offset = 0; offset < kChunkSize; offset += kBatchSize) {
          worker.receive_batch(std::span(datagrams).subspan(offset, kBatchSize));
        }
      });
  state.counters["bytes_per_flow"] = worker.get_bytes_per_flow();
}

void send_frame(benchmark::State& state, const Bytes& frame) {
  LoadedWorker& worker = get_loaded_worker();
  std::vector<TrunkMessageBuffer> buffers(kChunkSize);
  std::vector<ByteView> messages(kChunkSize);
  run_chunks(
      state,
      [&](std::size_t index) {
        messages[index] = encode_trunk_message(
            RelayedFrame{.endpoint = worker.select_phone().endpoint, .frame = frame},
            buffers[index]);
      },
      [&] {
        for (std::size_t offset = 0; offset < kChunkSize; offset += kBatchSize) {
          worker.receive_trunk_batch(std::span(messages).subspan(offset, kBatchSize));
        }
      });
}

void load_flow(benchmark::State& state) {
  LoadedWorker& worker = get_loaded_worker();
  std::vector<std::pair<Bytes, SealedRecord>> inputs(kChunkSize);
  run_chunks(
      state,
      [&](std::size_t index) {
        LoadedWorker::Phone phone;
        const FlowRecord record = worker.make_record(phone);
        DatagramBuffer buffer;
        inputs[index] = {
            copy_bytes(LoadedWorker::seal_datagram(phone, encode_frame(KeepaliveFrame{}), buffer)),
            seal_record(worker.get_key_ring(), record, get_system_random())};
      },
      [&] {
        for (const auto& [datagram, record] : inputs) worker.load_flow(datagram, record);
      });
}

// It leaves every flow resumed, so it runs after those of flows that are not.
void resume_flow(benchmark::State& state) {
  LoadedWorker& worker = get_loaded_worker();
  const double initial_heap_size = read_heap_size();
  for (std::size_t index = 0; state.KeepRunning(); ++index) {
    state.SetIterationTime(
        worker.resume_phone(worker.get_phone(index * 7919 % kFlowCount)).count());
  }
  // It includes the validations' expiry queue, which a tick would empty.
  state.counters["bytes_per_flow"] = (read_heap_size() - initial_heap_size) / kFlowCount;
}

// One of 24 proxies after 6 hours at 4,000 new flows/s, each flow on two proxies.
void fill_replay_floors(benchmark::State& state) {
  const KeyRing key_ring = *KeyRing::create(std::array{ClusterKey{}}, 0);
  const double initial_heap_size = read_heap_size();
  ReplayFloorTable floors;
  ClusterTime now = kStartTime;
  while (state.KeepRunning()) {
    now += 3ms;
    floors.raise_floor(generate_flow_id(key_ring, {}, now, get_system_random()), now + 6h, 1);
  }
  state.counters["bytes_per_floor"] =
      (read_heap_size() - initial_heap_size) / floors.get_floor_count();
}

void rank_proxies(benchmark::State& state) {
  std::vector<Placement::Node> nodes(state.range());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index] = {make_proxy_id(std::to_string(index)), std::to_string(index % 3)};
  }
  const Placement placement(nodes);
  EndpointId endpoint;
  while (state.KeepRunning()) {
    ByteWriter(MutableByteView(endpoint.bytes).last(8)).write_u64(state.iterations());
    benchmark::DoNotOptimize(placement.rank_proxies(endpoint, kRouteCount));
  }
}

Bytes encode_fragment(std::size_t size) {
  return encode_frame(FragmentFrame{.count = 1, .content = Bytes(size)});
}

BENCHMARK_CAPTURE(receive_frame, keepalive, encode_frame(KeepaliveFrame{}));
BENCHMARK_CAPTURE(receive_frame, fragment_800, encode_fragment(800));
BENCHMARK_CAPTURE(receive_frame, ack, encode_frame(AckFrame{}));
BENCHMARK_CAPTURE(send_frame, fragment_800, encode_fragment(800));
BENCHMARK_CAPTURE(send_frame, ack, encode_frame(AckFrame{}));
BENCHMARK(load_flow)->Iterations(200 * kChunkSize);
BENCHMARK(resume_flow)->Iterations(kFlowCount)->UseManualTime();
BENCHMARK_CAPTURE(receive_frame, resumed_keepalive, encode_frame(KeepaliveFrame{}));
BENCHMARK(fill_replay_floors)->Iterations(6h / 3ms);
BENCHMARK(rank_proxies)->Arg(24)->Arg(300)->Arg(3000);

}  // namespace
}  // namespace sigedge::proxy

BENCHMARK_MAIN();
