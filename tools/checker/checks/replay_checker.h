#pragma once

#include <absl/container/flat_hash_map.h>

#include "checker/record/run_record.h"

namespace sigedge::checker {

struct CapturedDatagram {
  Bytes content;
  std::size_t proxy_index = 0;
  std::size_t socket_index = 0;
};

// Captures uplink datagrams of the most recent flows for replay, and checks that none is accepted
// twice (P4). A gateway would hide a replayed message as a duplicate, but a proxy answers every
// keepalive that it accepts, so more replies than keepalives prove a replay. Not thread-safe.
class ReplayChecker {
 public:
  // `record` must outlive the checker.
  explicit ReplayChecker(RunRecord& record) : record_(record) {}

  void add_flow(const FlowId& flow_id, const SecretKey& secret);
  // Call it for the uplink datagrams of every transport, as check_downlink() sees all replies.
  void count_keepalive(const DatagramHeader& header, ByteView datagram);
  void capture_uplink(const DatagramHeader& header, ByteView datagram, std::size_t proxy_index,
                      std::size_t socket_index);
  void check_downlink(const DatagramHeader& header, ByteView datagram);

  // Returns nullptr if the flow that `random_bits` selects has sent nothing.
  [[nodiscard]] const CapturedDatagram* select_capture(std::uint64_t random_bits) const;

 private:
  struct MonitoredFlow {
    SecretKey secret;
    std::vector<ClientEpoch> client_epochs;
    std::vector<CapturedDatagram> captures;
    absl::flat_hash_map<std::uint32_t, int> unanswered_counts_by_timestamp;
  };

  RunRecord& record_;
  absl::flat_hash_map<FlowId, MonitoredFlow> flows_;
  std::vector<FlowId> flow_ids_;  // A ring buffer of the keys of `flows_`.
  std::size_t added_flow_count_ = 0;
};

}  // namespace sigedge::checker
