#include <set>

#include "client/client.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/value_generator.h"

namespace sigedge::fuzz {
namespace {

// A client::Client whose proxies and gateways are authenticated but hostile.
class ClientHarness final : client::ClientOutput {
 public:
  explicit ClientHarness(ByteView input) : generator_(input) {}

  void resume_flow(const client::SavedFlow& saved) {
    const MonotonicTime now = generator_.get_time();
    std::ignore = client_.resume_flow({now, generator_.generate_cluster_time()}, saved);
  }

  void run_operations() {
    run_timers(generator_.get_time());
    while (generator_.has_input()) run_operation(generator_.get_time());
    run_timers(generator_.get_time() + kSendTimeout);
    SIGEDGE_CHECK(pending_message_numbers_.empty());
    client_.close_flow(generator_.get_time() + kSendTimeout);
  }

 private:
  void run_operation(MonotonicTime now) {
    switch (generator_.generate_index(14)) {
      case 0:
      case 1:
        generator_.advance_time();
        return run_timers(generator_.get_time());
      case 2:
        return finish_handshake(now);
      case 3:
        if (const auto number = client_.send_message(now, generator_.generate_message())) {
          pending_message_numbers_.insert(*number);
        }
        return;
      case 4:
        return client_.handle_network_change(now);
      case 5:
        return run_rare_operation(now);
      default:
        return receive_datagram(now);
    }
  }

  void run_rare_operation(MonotonicTime now) {
    switch (generator_.generate_index(4)) {
      case 0:
        return client_.handle_stream_loss(now, make_address(generator_.generate_index(8)));
      case 1:
        return client_.renew_flow(now);
      case 2:
        return client_.set_region_pinned(generator_.generate_bool());
      default:
        if (const auto saved = client_.save_flow({now, kStartClusterTime}))
          SIGEDGE_CHECK(client::decode_saved_flow(client::encode_saved_flow(*saved, {}), {}));
    }
  }

  void run_timers(MonotonicTime now) {
    client_.handle_timeout(now);
    // Otherwise the application's event loop would spin.
    SIGEDGE_CHECK(client_.get_next_deadline() > now);
    std::ignore = client_.get_status();
  }

  void finish_handshake(MonotonicTime now) {
    if (!std::exchange(is_handshake_running_, false)) return;
    if (generator_.generate_index(8) == 7)
      return client_.handle_handshake_failure(now, {}, generator_.generate_bool());
    HomeList homes = generator_.generate_homes();
    if (!homes.empty() && generator_.generate_index(4) == 3)
      return client_.handle_redirect(now, std::move(homes));
    if (generator_.generate_index(8) == 7) return client_.handle_admission(now);
    const FlowGrant grant{
        .flow_id = {{++flow_number_}},
        .issued_at = generator_.generate_cluster_time(),
        .expires_at = generator_.generate_cluster_time() + 30s,
        .keepalive = {1ms * (1 << generator_.generate_index(31)), generator_.generate_bool()},
        .routes = generator_.generate_routes(),
        .extension = GrantExtension{generator_.generate_number(), std::move(homes)}};
    if (decode_flow_response(encode_flow_response(grant))) {
      client_.handle_handshake_success(now, grant, {});
    } else {
      client_.handle_handshake_failure(now, 1s);
    }
  }

  void receive_datagram(MonotonicTime now) {
    const DatagramHeader header{
        Direction::kDownlink,
        generator_.generate_index(8) == 7 ? FlowId{{generator_.generate_index(4)}}
                                          : last_sent_.flow_id,
        generator_.generate_bool() ? generator_.generate_epoch() : last_sent_.epoch,
        generator_.generate_index(8) == 7 ? generator_.generate_number() : ++sequence_number_,
        {},
        last_sent_.client_epoch};
    const std::uint64_t echo = last_sent_.sequence_number - generator_.generate_index(4) + 1;
    const Bytes datagram = generator_.generate_datagram(header, echo);
    client_.handle_datagram(
        now, datagram,
        {generator_.generate_transport(),
         generator_.generate_index(8) == 7 ? client::IpVersion::kIpv6 : client::IpVersion::kIpv4});
  }

  void send_datagram(const SocketAddress& /*destination*/, Transport /*transport*/,
                     ByteView datagram) override {
    last_sent_ = generator_.learn_from_datagram(datagram);
  }
  void start_handshake(const client::HandshakeRequest& /*request*/) override {
    SIGEDGE_CHECK(!is_handshake_running_);
    is_handshake_running_ = true;
  }
  void deliver_message(ByteView message) override {
    SIGEDGE_CHECK(!message.empty() && message.size() <= kMaxMessageSize);
  }
  void complete_send(std::uint64_t message_number, SendOutcome /*outcome*/) override {
    const bool was_pending = pending_message_numbers_.erase(message_number) == 1;
    SIGEDGE_CHECK(was_pending);
  }

  ValueGenerator generator_;
  SeededRandom random_{1};
  const client::ClientOptions options_{.proxy_addresses = {make_address(0), make_address(1)},
                                       .silence_timeout = 5s};
  std::set<std::uint64_t> pending_message_numbers_;
  DatagramHeader last_sent_;
  std::uint64_t sequence_number_ = 0;
  std::uint8_t flow_number_ = 0;
  bool is_handshake_running_ = false;
  client::Client client_{options_, random_, *this};
};

// The input is a 16-bit size, a saved flow without its checksum, and operations for the client that
// resumes it.
void test_saved_flow(ByteView input) {
  const auto decode = [](ByteView state) { return client::decode_saved_flow(state, {}); };
  ByteReader reader(input);
  Bytes state = copy_bytes(reader.read_bytes(reader.read_u16()));
  ByteWriter(state).write_bytes(compute_sha256({state}));
  check_round_trip(state, decode, [](const client::SavedFlow& flow) {
    return client::encode_saved_flow(flow, {});
  });
  if (Result<client::SavedFlow> saved = decode(state)) {
    saved->secret = {};
    ClientHarness harness(reader.read_remaining());
    harness.resume_flow(*saved);
    harness.run_operations();
  }
}

}  // namespace

FuzzTarget make_saved_flow_target() {
  client::SavedFlow flow{.grant = make_flow_grant(0),
                         .saved_at = {kStartTime, kStartClusterTime},
                         .was_time_confirmed = true,
                         .renew_at = kStartClusterTime + 30s,
                         .routes = {{.offer = GatewayOfferFrame{}}},
                         .other_cell = OtherCellFrame{false, {make_address(5)}}};
  flow.grant.extension = {1, {{1, {make_address(1)}}, {2, {make_address(5)}}}};
  const Bytes state = client::encode_saved_flow(flow, {});
  SIGEDGE_CHECK(client::decode_saved_flow(state, {}));
  const ByteView content = ByteView(state).first(state.size() - sizeof(Digest));
  FuzzTarget target{"saved_flow", test_saved_flow};
  for (const Bytes& operations : make_random_inputs()) {
    ByteWriter writer(target.seed_inputs.emplace_back());
    writer.write_u16(content.size());
    writer.write_bytes(content);
    writer.write_bytes(operations);
  }
  return target;
}

FuzzTarget make_client_target() {
  return {"client", [](ByteView input) { ClientHarness(input).run_operations(); },
          make_random_inputs()};
}

}  // namespace sigedge::fuzz
