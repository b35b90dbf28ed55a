#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "protocol/wire/handshake_messages.h"
#include "simulator/network/packet.h"

namespace sigedge::simulator {

struct World;

// Checks P3, P4, I1, I7 and I14 on the datagrams and trunk messages that enter and leave processes.
// It knows every flow secret, and no internal state of a proxy. Each method may throw a Violation.
class DatagramChecker {
 public:
  explicit DatagramChecker(World& world) : world_(world) {}

  void record_flow(const FlowGrant& grant, const SecretKey& secret, const Host& phone,
                   const IpAddress& handshake_ip);
  // Call once for each datagram that a phone or a proxy has sealed. Returns it decrypted.
  std::shared_ptr<Datagram> record_datagram(ByteView bytes);

  void record_proxy_input(const Packet& packet, std::optional<ClusterTime> proxy_time);
  // A proxy reads a record only while it has no state of the flow, and so no address.
  void record_flow_load(const Host& proxy, const FlowId& flow_id);
  void check_proxy_output(const Packet& packet);
  void check_gateway_output(const Host& gateway, ByteView message);
  void check_trunk_output(const Host& proxy, ByteView message);
  void check_phone_acceptance(const Packet& packet);

 private:
  using FrameKey = std::pair<std::string, Bytes>;  // The identity and the encoded frame.

  // The traffic of one client epoch between one proxy process and one address.
  struct PathHistory {
    MonotonicTime next_prompt_at;
    std::size_t received_bytes = 0;
    std::size_t sent_bytes = 0;
    absl::flat_hash_set<std::uint64_t> challenge_tokens;
    absl::flat_hash_set<std::uint64_t> received_sequence_numbers;
    // The grant's token has come from the handshake's IP address, unexpired, in a newest datagram.
    bool has_address_token = false;
    // One of `challenge_tokens` has come back, or the proxy has used the token for a first address.
    bool is_validated = false;
  };

  // What one proxy process has revealed about its state of a flow.
  struct ProcessHistory {
    std::map<ClientEpoch, std::uint64_t> highest_echoes;
    bool has_address = false;
  };

  struct FlowHistory {
    SecretKey secret;
    SecretKey absence_secret;
    const Host* phone = nullptr;
    IpAddress handshake_ip;
    std::uint64_t address_token = 0;
    ClusterTime issued_at;
    absl::flat_hash_map<ProcessId, ProcessHistory> processes;
    std::vector<ClientEpoch> client_epochs{ClientEpoch{}};
    absl::flat_hash_map<std::tuple<Direction, Epoch, ClientEpoch>, AeadKey> keys;
    absl::flat_hash_set<std::tuple<Direction, Epoch, ClientEpoch, std::uint64_t>> used_nonces;
    absl::flat_hash_map<std::tuple<ProcessId, SocketAddress, Transport, ClientEpoch>, PathHistory>
        paths;
    // By timestamp: the distinct keepalives that reached any proxy, minus the replies.
    absl::flat_hash_map<std::uint32_t, int> unanswered_keepalive_counts;
  };

  const AeadKey& get_key(const DatagramHeader& header);
  PathHistory& get_path_history(const Packet& packet);
  ProcessHistory& get_process_history(const Packet& packet);
  bool has_valid_address_token(const Packet& packet, std::optional<ClusterTime> proxy_time);
  void check_prompt(const Packet& packet, PathHistory& path);
  void check_unvalidated_output(const Packet& packet, PathHistory& path);

  World& world_;
  absl::flat_hash_map<FlowId, FlowHistory> flows_;
  absl::flat_hash_set<Bytes> derived_keys_;
  // The datagrams from an address to a proxy, minus the notices of a missing copy.
  absl::flat_hash_map<std::pair<const Host*, SocketAddress>, int> unanswered_input_counts_;
  absl::flat_hash_map<Epoch, ProcessId> epoch_owners_;
  // The distinct datagrams with a frame that reached any proxy, plus its returns, minus the
  // proxies' trunk messages with it.
  absl::flat_hash_map<FrameKey, int> unrelayed_frame_counts_;
  // The trunk messages with a frame and a return request, minus its returns.
  absl::flat_hash_map<FrameKey, int> returnable_frame_counts_;
};

}  // namespace sigedge::simulator
