#include <set>

#include "fuzz/fuzz_target.h"
#include "fuzz/hostile_trunks.h"
#include "protocol/wire/address_token.h"
#include "proxy/worker/worker.h"

namespace sigedge::fuzz {
namespace {

// A proxy::Worker with tiny limits, whose phones and gateways are authenticated but hostile.
class WorkerHarness final : proxy::WorkerOutput {
 public:
  explicit WorkerHarness(ByteView input) : generator_(input) {
    clock_.add_sample(kStartTime, 1, kStartClusterTime);
    const std::array proxies = {ProxyMember{"proxy", "zone", {make_address(0)}}};
    worker_.emplace(kStartTime,
                    proxy::WorkerOptions{.idle_timeout = 5s,
                                         .max_flow_count = 3,
                                         .max_replay_floor_count = 2,
                                         .max_pending_datagram_bytes = 4000,
                                         .max_concurrent_reads = 2},
                    Epoch{{epoch_number_}},
                    proxy::WorkerView{get_key_ring(), std::make_shared<RoutePlanner>(proxies),
                                      std::make_shared<Revocations>()},
                    clock_, random_, static_cast<WorkerOutput&>(*this));
  }

  void run_operations() {
    while (generator_.has_input()) run_operation(generator_.get_time());
  }

 private:
  static const std::array<SealedRecord, 4>& get_records() {
    static const std::array records = {make_sealed_record(0), make_sealed_record(1),
                                       make_sealed_record(2), make_sealed_record(3)};
    return records;
  }

  void run_operation(MonotonicTime now) {
    switch (generator_.generate_index(12)) {
      case 0:
        generator_.advance_time();
        return worker_->handle_tick(generator_.get_time());
      case 1:
      case 2:
        return finish_read(now);
      case 3:
      case 4:
      case 5:
        return trunks_.run_operation(generator_, *worker_);
      case 6:
        if (generator_.generate_index(8) == 7) worker_->start_drain(now);
        return;
      default:
        return receive_datagram(now);
    }
  }

  void receive_datagram(MonotonicTime now) {
    const DatagramHeader header{
        Direction::kUplink,
        get_records()[generator_.generate_index(4)].flow_id,
        generator_.generate_index(8) == 7 ? generator_.generate_epoch() : worker_->get_epoch(),
        generator_.generate_index(8) == 7 ? generator_.generate_number() : ++sequence_number_,
        {},
        ClientEpoch{generator_.generate_index(3 * kClientEpochCount - 1) / 3U}};
    const proxy::PhonePath source{make_address(generator_.generate_index(2)),
                                  generator_.generate_transport()};
    if (generator_.generate_index(4) == 3)
      generator_.learn_number(
          make_address_token(*get_key_ring(), header.flow_id, source.address.ip));
    worker_->handle_datagram(now, source, generator_.generate_datagram(header));
  }

  void finish_read(MonotonicTime now) {
    if (pending_reads_.empty()) return;
    const FlowId flow_id = pending_reads_.extract(pending_reads_.begin()).value();
    if (generator_.generate_index(8) == 7) {
      worker_->handle_read_failure(now, flow_id, proxy::ReadFailure{generator_.generate_index(2)});
    } else {
      worker_->handle_record(now,
                             *std::ranges::find(get_records(), flow_id, &SealedRecord::flow_id));
    }
  }

  void send_datagram(const proxy::PhonePath& /*path*/, ByteView datagram) override {
    generator_.learn_from_datagram(datagram);
  }
  void read_record(const FlowId& flow_id) override {
    const bool is_only_read = pending_reads_.insert(flow_id).second;
    SIGEDGE_CHECK(is_only_read);
  }
  Epoch acquire_epoch() override { return {{++epoch_number_}}; }
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override {
    // Otherwise one phone could make a gateway close a trunk that all phones share.
    SIGEDGE_CHECK(trunks_.is_open(trunk_id) && decode_trunk_message(message));
    return true;
  }
  void close_trunk(TrunkId trunk_id) override { trunks_.close_trunk(trunk_id); }

  ValueGenerator generator_;
  HostileTrunks trunks_;
  SeededRandom random_{1};
  ClusterClock clock_;
  std::uint8_t epoch_number_ = 1;
  std::uint64_t sequence_number_ = 0;
  std::set<FlowId> pending_reads_;
  std::optional<proxy::Worker> worker_;
};

}  // namespace

FuzzTarget make_worker_target() {
  return {"worker", [](ByteView input) { WorkerHarness(input).run_operations(); },
          make_random_inputs()};
}

}  // namespace sigedge::fuzz
