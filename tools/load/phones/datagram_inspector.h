#pragma once

#include "checker/checks/datagram_decryption.h"
#include "checker/checks/message_ledger.h"
#include "checker/checks/nonce_checker.h"
#include "checker/checks/replay_checker.h"
#include "protocol/message_id.h"
#include "protocol/transport.h"

namespace sigedge::load {

// Feeds the checkers with the datagrams that cross one thread's access network. Not thread-safe.
class DatagramInspector {
 public:
  // The references must outlive the inspector.
  DatagramInspector(checker::RunRecord& record, checker::MessageLedger& messages,
                    bool captures_replays);

  void add_flow(const FlowId& flow_id, const SecretKey& secret);
  void inspect_uplink(const DatagramHeader& header, ByteView datagram, Transport transport,
                      std::size_t proxy_index, std::size_t socket_index);
  void prefetch_downlink(const DatagramHeader& header) const { nonces_.prefetch_slot(header); }
  void inspect_downlink(const DatagramHeader& header, ByteView datagram, std::size_t proxy_index);

  // Counts a transmission of the message whose first fragment `datagram` carries, if any.
  void trace_transmission(const checker::FlowSecret& flow_secret, ByteView datagram,
                          checker::RunTime now, std::size_t proxy_index);
  // Excludes from the delay figures the message of which the lost `datagram` carried a fragment.
  void trace_loss(const checker::FlowSecret& flow_secret, ByteView datagram);

  // Requires `captures_replays`.
  [[nodiscard]] const checker::ReplayChecker& get_replay_checker() const { return *replays_; }

 private:
  struct TracedMessage {
    MessageId id;
    checker::MessageIndex index = 0;
  };

  TracedMessage& get_slot(const MessageId& message_id);

  checker::MessageLedger& messages_;
  checker::NonceChecker nonces_;
  std::optional<checker::ReplayChecker> replays_;
  // Only a message's first fragment names its index. Direct-mapped by message ID.
  std::vector<TracedMessage> traced_messages_;
};

}  // namespace sigedge::load
