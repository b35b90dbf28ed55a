#include "load/fallback_streams.h"

#include <unistd.h>

#include "protocol/datagram_stream.h"
#include "protocol/flow_id.h"
#include "protocol/timing.h"

namespace sigedge::load {

FallbackStreams::FallbackStreams(LaneState& state, ReceiveCallback on_receive)
    : state_(state),
      on_receive_(std::move(on_receive)),
      max_stream_count_(sysconf(_SC_OPEN_MAX) / 3 / state.scenario.generator.phone_thread_count),
      idle_timer_(state.loop, [this] { close_idle_streams(); }) {
  idle_timer_.start_periodic(state.scenario.topology.keepalive_interval);
}

void FallbackStreams::send_datagram(const Transit& transit) {
  const FlowId flow_id = decode_datagram_header(transit.datagram)->flow_id;
  const StreamKey key{get_random_bits(flow_id), transit.proxy_index};
  if (!streams_.contains(key)) {
    if (streams_.size() >= max_stream_count_) {
      return state_.record.add_invalid_reason(
          "the phones' TCP fallback used up the generator's file descriptors");
    }
    open_stream(key, flow_id);
  }
  Stream& stream = streams_[key];
  stream.last_sent_at = net::read_monotonic_time();
  FramedDatagramBuffer buffer;
  stream.connection->write(frame_datagram(transit.datagram, buffer));
}

void FallbackStreams::open_stream(const StreamKey& key, const FlowId& flow_id) {
  const auto handle_data = [this, key](ByteView data) {
    return consume_framed_datagrams(data,
                                    [&](ByteView datagram) { on_receive_(key.second, datagram); });
  };
  const GeneratorContext& context = state_.context;
  net::TcpStream& connection = streams_[key].connection.emplace(
      state_.loop, context.proxy_addresses[key.second],
      net::TcpStreamCallbacks{.on_data = handle_data,
                              .on_close = [this, key](const Error&) { streams_.erase(key); }},
      net::TcpStreamOptions{.source_ip = context.shard.phone_addresses.get_address(key.first)});
  connection.write(encode_preamble({ConnectionPurpose::kDatagramStream, flow_id}));
  ++state_.record.get_nearest_bin(net::read_monotonic_time() - state_.origin).fallback_stream_count;
}

void FallbackStreams::close_idle_streams() {
  const MonotonicTime idle_since =
      net::read_monotonic_time() -
      timing::compute_idle_timeout(state_.scenario.topology.keepalive_interval);
  std::erase_if(streams_,
                [&](const auto& entry) { return entry.second.last_sent_at < idle_since; });
}

}  // namespace sigedge::load
