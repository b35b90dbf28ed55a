#include "load/faults/floods.h"

#include "protocol/wire/datagram_stream.h"

namespace sigedge::load {
namespace {

constexpr Duration kStallCheckInterval = 20ms;
constexpr std::size_t kMaxConnectionsPerCheck = 100;

enum class Forgery : std::uint8_t { kAltered, kTruncated, kFlowId, kEpoch, kSequenceNumber };
constexpr std::array kForgeries = {Forgery::kAltered, Forgery::kTruncated, Forgery::kFlowId,
                                   Forgery::kEpoch, Forgery::kSequenceNumber};

void corrupt_datagram(SeededRandom& random, Bytes& datagram) {
  const MutableByteView bytes(datagram);
  switch (random.choose_element(kForgeries)) {
    case Forgery::kAltered:
      bytes[kDatagramHeaderSize + random.generate_index(bytes.size() - kDatagramHeaderSize)] ^= 1;
      break;
    case Forgery::kTruncated:
      datagram.resize(random.generate_index(bytes.size()));
      break;
    case Forgery::kFlowId:
      random.fill_bytes(bytes.subspan(kDatagramFlowIdOffset, FlowId::kSize));
      break;
    case Forgery::kEpoch:
      random.fill_bytes(bytes.subspan(kDatagramFlowIdOffset + FlowId::kSize, Epoch::kSize));
      break;
    case Forgery::kSequenceNumber:
      // A proxy that advanced its replay window would reject the flow's genuine datagrams.
      ++bytes[kDatagramHeaderSize - 3];
      break;
  }
}

// Half of the time it is the original destination, if that is among `proxies`.
std::size_t select_flood_target(SeededRandom& random, const std::vector<NodeId>& proxies,
                                std::size_t original_index) {
  const bool is_target =
      std::ranges::find(proxies, original_index, &NodeId::index) != proxies.end();
  return is_target && random.generate_bernoulli(0.5) ? original_index
                                                     : random.choose_element(proxies).index;
}

}  // namespace

void send_flood_handshake(LaneState& state, HandshakeQueue& handshakes,
                          const std::vector<NodeId>& proxies) {
  HandshakeJob job{
      .proxy_address = state.context.proxy_addresses[state.random.choose_element(proxies).index],
      .identity = fmt::format("sip:flood-{:x}@load.test", state.random.generate_u64()),
      .options = {.instance = {state.random.generate_array<InstanceId::kSize>()},
                  .waits_for_verdict = true}};
  if (!handshakes.try_start_job(job)) {
    state.record.add_invalid_reason(
        "the generator fell behind: a handshake flood used up its file descriptors");
  }
}

void send_replay(LaneState& state, PhoneFleet& fleet, const std::vector<NodeId>& proxies) {
  const checker::CapturedDatagram* const capture =
      state.inspector.get_replay_checker().select_capture(state.random.generate_u64());
  if (capture == nullptr) return;
  const std::size_t socket_index = state.random.generate_bernoulli(0.5)
                                       ? capture->socket_index
                                       : AccessNetwork::kFloodSocketIndex;
  fleet.get_network().send_datagram(
      socket_index, select_flood_target(state.random, proxies, capture->proxy_index),
      capture->content);
  ++state.record.counters[checker::Counter::kReplaysSent];
}

void send_forgery(LaneState& state, PhoneFleet& fleet, const std::vector<NodeId>& proxies) {
  checker::CapturedDatagram capture = fleet.get_latest_uplink();
  corrupt_datagram(state.random, capture.content);
  fleet.get_network().send_datagram(capture.socket_index,
                                    select_flood_target(state.random, proxies, capture.proxy_index),
                                    capture.content);
  ++state.record.counters[checker::Counter::kForgeriesSent];
}

StalledConnections::StalledConnections(LaneState& state, std::vector<NodeId> proxies,
                                       std::size_t count, Duration duration,
                                       ByteView captured_datagram)
    : state_(state),
      proxies_(std::move(proxies)),
      captured_datagram_(copy_bytes(captured_datagram)),
      end_time_(net::read_monotonic_time() + duration),
      streams_(count),
      timer_(state.loop, [this] { open_connections(); }) {
  timer_.start_periodic(kStallCheckInterval);
}

void StalledConnections::write_initial_bytes(net::TcpStream& stream) {
  const std::optional<DatagramHeader> header = decode_datagram_header(captured_datagram_);
  if (!header) {
    const auto preamble = encode_preamble({});
    stream.write(ByteView(preamble).first(state_.random.generate_index(3) * preamble.size() / 2));
    return;
  }
  FramedDatagramBuffer buffer;
  stream.write(encode_preamble({ConnectionPurpose::kDatagramStream, header->flow_id}));
  stream.write(frame_datagram(captured_datagram_, buffer));
}

void StalledConnections::open_connections() {
  if (net::read_monotonic_time() >= end_time_) {
    streams_.clear();
    timer_.cancel();
  }
  const GeneratorContext& context = state_.context;
  SeededRandom& random = state_.random;
  std::size_t opened_count = 0;
  for (std::unique_ptr<net::TcpStream>& stream : streams_) {
    if (stream) continue;
    stream = std::make_unique<net::TcpStream>(
        state_.loop, context.proxy_addresses[random.choose_element(proxies_).index],
        net::TcpStreamCallbacks{.on_data = [](ByteView data) { return data.size(); },
                                .on_close = [&stream](const Error&) { stream.reset(); }},
        net::TcpStreamOptions{
            .source_ip = context.shard.phone_addresses.get_address(random.generate_u64())});
    write_initial_bytes(*stream);
    ++state_.record.counters[checker::Counter::kConnectionsStalled];
    if (++opened_count == kMaxConnectionsPerCheck) return;
  }
}

}  // namespace sigedge::load
