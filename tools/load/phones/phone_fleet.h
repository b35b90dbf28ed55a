#pragma once

#include <functional>

#include "load/generator/timer_wheel.h"
#include "load/handshakes/handshake_queue.h"
#include "load/network/access_network.h"
#include "load/phones/phone_history.h"

namespace sigedge::load {

// The phones of one lane: production clients, each behind its own NAT and delay. Not thread-safe.
class PhoneFleet final : private client::ClientOutput {
 public:
  // A phone is about 25 cache lines, so this many stay in the L1 cache.
  static constexpr std::size_t kPrefetchedPhoneCount = 16;
  using PhoneIndexBatch = absl::InlinedVector<std::uint32_t, kPrefetchedPhoneCount>;

  // The references must outlive the fleet.
  PhoneFleet(LaneState& state, HandshakeQueue& handshakes, std::vector<net::UdpSocket> sockets);

  // Starts more phones if few handshakes are running, and handles a bounded number of the timers
  // and delayed datagrams that are due at `now`.
  void run_due_work(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const;
  void set_fault_active(bool is_active);

  // A phone is ready once its flow's routes have answered. Only ready phones carry traffic.
  [[nodiscard]] bool is_ready(std::uint32_t phone_index) const {
    return serving_proxies_[phone_index] != kNotReady;
  }
  [[nodiscard]] std::size_t get_ready_count() const { return ready_count_; }
  // Returns the ready phones whose serving proxy is one of `proxies`.
  [[nodiscard]] std::vector<std::uint32_t> find_served_phones(
      const std::vector<NodeId>& proxies) const;

  // Starts to load what is_ready(), get_endpoint() and get_one_way_delay() read.
  void prefetch_endpoint(std::uint32_t phone_index) const;
  // Starts to load the whole state of several phones, so that their cache misses overlap.
  void prefetch_clients(const PhoneIndexBatch& phone_indexes) const;

  // Distinct for each phone. It changes only in replace_phone().
  [[nodiscard]] std::string get_identity(std::uint32_t phone_index) const;

  // These require a phone that has been ready.
  [[nodiscard]] EndpointId get_endpoint(std::uint32_t phone_index) const;
  // Returns the cell in the token of its registration.
  [[nodiscard]] CellId get_registered_cell(std::uint32_t phone_index) const {
    return phones_[phone_index].registered_cell;
  }
  [[nodiscard]] Duration get_one_way_delay(std::uint32_t phone_index) const;
  void send_message(std::uint32_t phone_index, checker::MessageIndex message_index, Bytes message);
  // Sends a message that is in no ledger. Returns its number, or nothing if the client refused it.
  std::optional<std::uint64_t> send_untracked_message(std::uint32_t phone_index, Bytes message,
                                                      MessagePriority priority = {});
  // The access network drops all datagrams of the phone from now until `end`.
  void start_link_outage(std::uint32_t phone_index, RunTime end);
  // The phone keeps its routes alive, but neither receives nor acknowledges a message.
  void ignore_fragments(std::uint32_t phone_index);
  // Closes the flow, and leaves the phone withdrawn, and offline until `end`.
  void close_phone(std::uint32_t phone_index, RunTime end = checker::kNever);
  void rebind_phone(std::uint32_t phone_index);
  // Makes a phone not ready, until one of the next three methods is called.
  void withdraw_phone(std::uint32_t phone_index);
  // Also reverts ignore_fragments(). The phone keeps its flow.
  void restore_phone(std::uint32_t phone_index);
  // Drops the flow without closing it, and handshakes again as the same endpoint.
  void reconnect_phone(std::uint32_t phone_index);
  // Returns nothing unless the phone is ready, and has just one flow.
  [[nodiscard]] std::optional<client::SavedFlow> save_flow(std::uint32_t phone_index) const;
  // Replaces the client with one that resumes `saved` behind a new NAT. A phone that has closed its
  // flow is ready again once its routes have answered.
  void resume_phone(std::uint32_t phone_index, const client::SavedFlow& saved);
  // Ends the phone, and starts a new endpoint under its index.
  void replace_phone(std::uint32_t phone_index, bool closes_flow);

  [[nodiscard]] AccessNetwork& get_network() { return network_; }
  [[nodiscard]] const std::optional<PhoneHistory>& get_history() const { return history_; }
  // The uplink datagram that a phone sent last, if the scenario has a forgery flood.
  [[nodiscard]] const checker::CapturedDatagram& get_latest_uplink() const {
    return latest_uplink_;
  }

  // Both are optional, and must not call a method that uses a client.
  // Gets each delivered message that belongs to no MESSAGE transaction.
  std::function<void(std::uint32_t phone_index, ByteView message)> on_other_message;
  std::function<void(std::uint32_t phone_index, std::uint64_t message_number, SendOutcome)>
      on_untracked_send_complete;

 private:
  static constexpr std::uint16_t kNotReady = 0xffff;

  struct FlowState {
    std::uint64_t key = 0;  // The random bits of the flow ID.
    std::uint64_t next_sequence_number = 0;
    checker::FlowSecret secret;
  };

  // The delay is a copy of the NAT's, so that receiving a keepalive reply does not read the phone.
  struct FlowOwner {
    std::uint32_t phone_index = 0;
    std::chrono::duration<std::uint32_t, std::micro> one_way_delay{};
  };

  struct Phone {
    Nat nat{NatType::kNone, {}, {}, 0};
    std::uint32_t endpoint_generation = 0;
    std::uint8_t client_generation = 0;
    CellId registered_cell{};
    bool is_rehandshaking = false;
    bool is_withdrawn : 1 = false;
    bool has_link_outage : 1 = false;  // Saves the lookup in the route ledger for other phones.
    bool ignores_fragments : 1 = false;
    bool is_resuming : 1 = false;  // It has an entry in `resumption_times_`.
    FlowState flow;
    std::unique_ptr<FlowState> previous_flow;
    std::optional<client::Client> client;
  };

  void send_datagram(const SocketAddress& destination, Transport transport,
                     ByteView datagram) override;
  void start_handshake(const client::HandshakeRequest& request) override;
  void deliver_message(ByteView message) override;
  void complete_send(std::uint64_t message_number, SendOutcome outcome) override;

  // Invokes `call` with the phone's client, then updates its timer and its serving proxy.
  template <typename Function>
  void call_client(std::uint32_t phone_index, Function call);
  // Invokes `visit` for each of `items`, after prefetching the phones of several at once.
  template <typename Item, typename Function>
  void visit_with_prefetch(std::span<const Item> items, Function visit);
  void start_client(std::uint32_t phone_index);
  void handle_handshake_result(std::uint32_t phone_index, const client::HandshakeResult& result);

  FallbackStreams::Callbacks make_stream_callbacks();
  void prefetch_batch(std::span<const net::ReceivedDatagram> batch) const;
  void receive_batch(std::size_t socket_index, std::span<const net::ReceivedDatagram> batch);
  void receive_datagram(MonotonicTime now, std::size_t socket_index, std::uint16_t proxy_index,
                        ByteView datagram);
  void enter_network(MonotonicTime now, Duration delay, const Transit& transit);
  void deliver_datagram(MonotonicTime now, const Transit& transit);
  void trace_transmission(MonotonicTime now, const Transit& transit);
  // An independent loss is due neither to an outage nor to the NAT.
  void record_loss(MonotonicTime now, const Transit& transit, bool is_independent = false);
  // These add to the history, if there is one. A note is of the current phone.
  void record_datagram(MonotonicTime now, const Transit& transit, bool is_lost);
  void record_note(std::string_view text, std::string_view detail = {});

  // Returns the index of the socket from which the current phone's datagram leaves.
  std::uint8_t select_socket(std::uint16_t proxy_index, Transport transport);
  [[nodiscard]] bool is_offline(MonotonicTime now, std::uint32_t phone_index) const;
  bool has_fragment(const Transit& transit);
  Nat generate_nat();
  FlowState* find_flow(std::uint32_t phone_index, const FlowId& flow_id);
  [[nodiscard]] InstanceId get_instance(std::uint32_t phone_index) const;
  [[nodiscard]] Nat::Time to_nat_time(MonotonicTime time) const;

  LaneState& state_;
  HandshakeQueue& handshakes_;
  const MonotonicTime created_at_ = net::read_monotonic_time();
  const bool keeps_latest_uplink_;
  const bool traces_during_faults_;
  bool is_tracing_ = true;
  // The next handshake probably fails too, so it computes no key share before its verdict.
  bool has_latest_handshake_failed_ = false;
  AccessNetwork network_;
  TimerWheel timers_;
  std::optional<PhoneHistory> history_;

  std::vector<Phone> phones_;
  std::size_t started_count_ = 0;
  // Separate from `phones_`, so that a scan of a million phones takes a millisecond.
  std::vector<std::uint16_t> serving_proxies_;
  absl::flat_hash_map<std::uint64_t, FlowOwner> owners_by_flow_;
  // By phone index and message number.
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint64_t>, checker::MessageIndex>
      pending_sends_;
  // When each resuming phone would have its first route if only the network delayed it.
  absl::flat_hash_map<std::uint32_t, MonotonicTime> resumption_times_;
  std::size_t ready_count_ = 0;
  checker::CapturedDatagram latest_uplink_;

  // The phone and the time of the client call in progress.
  std::uint32_t current_index_ = 0;
  MonotonicTime now_;
};

}  // namespace sigedge::load
