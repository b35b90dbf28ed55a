#include "checker/checks/replay_checker.h"

#include "checker/checks/datagram_decryption.h"

namespace sigedge::checker {
namespace {

constexpr std::size_t kMaxMonitoredFlowCount = 2048;
// A flow keeps this many of its first datagrams, and as many of its latest.
constexpr std::size_t kCaptureCount = 4;

}  // namespace

void ReplayChecker::add_flow(const FlowId& flow_id, const SecretKey& secret) {
  const std::size_t index = added_flow_count_++ % kMaxMonitoredFlowCount;
  if (index == flow_ids_.size()) flow_ids_.emplace_back();
  flows_.erase(std::exchange(flow_ids_[index], flow_id));
  flows_[flow_id].secret = secret;
}

void ReplayChecker::count_keepalive(const DatagramHeader& header, ByteView datagram) {
  const auto entry = flows_.find(header.flow_id);
  if (entry == flows_.end()) return;
  MonitoredFlow& flow = entry->second;

  if (flow.client_epochs.empty() || flow.client_epochs.back() != header.client_epoch) {
    flow.client_epochs.push_back(header.client_epoch);
  }
  PlaintextBuffer buffer;
  const FrameList frames = decrypt_frames({flow.secret, header.client_epoch}, datagram, buffer);
  if (const auto* keepalive = find_frame<KeepaliveFrame>(frames)) {
    ++flow.unanswered_counts_by_timestamp[keepalive->timestamp];
  }
}

void ReplayChecker::capture_uplink(const DatagramHeader& header, ByteView datagram,
                                   std::size_t proxy_index, std::size_t socket_index) {
  const auto entry = flows_.find(header.flow_id);
  if (entry == flows_.end()) return;
  MonitoredFlow& flow = entry->second;
  CapturedDatagram& capture =
      flow.captures.size() < 2 * kCaptureCount
          ? flow.captures.emplace_back()
          : flow.captures[kCaptureCount + header.sequence_number % kCaptureCount];
  capture = {copy_bytes(datagram), proxy_index, socket_index};
}

void ReplayChecker::check_downlink(const DatagramHeader& header, ByteView datagram) {
  const auto entry = flows_.find(header.flow_id);
  if (entry == flows_.end()) return;
  MonitoredFlow& flow = entry->second;

  PlaintextBuffer buffer;
  FrameList frames;
  for (const ClientEpoch client_epoch : flow.client_epochs) {
    if (frames.empty()) frames = decrypt_frames({flow.secret, client_epoch}, datagram, buffer);
  }
  const auto* reply = find_frame<KeepaliveReplyFrame>(frames);
  if (reply == nullptr || --flow.unanswered_counts_by_timestamp[reply->timestamp] >= 0) return;
  record_.add_violation("P4: a captured datagram was accepted twice",
                        fmt::format("a keepalive of flow {} was answered again under epoch {}",
                                    to_string(header.flow_id), to_string(header.epoch)));
}

const CapturedDatagram* ReplayChecker::select_capture(std::uint64_t random_bits) const {
  if (flow_ids_.empty()) return nullptr;
  const auto& captures = flows_.at(flow_ids_[random_bits % flow_ids_.size()]).captures;
  return captures.empty() ? nullptr : &captures[(random_bits >> 32) % captures.size()];
}

}  // namespace sigedge::checker
