#include "load/fallback_streams.h"

#include "protocol/datagram_stream.h"
#include "protocol/flow_id.h"

namespace sigedge::load {

void FallbackStreams::send_datagram(const Transit& transit) {
  const FlowId flow_id = decode_datagram_header(transit.datagram)->flow_id;
  const StreamKey key{get_random_bits(flow_id), transit.proxy_index};
  if (!streams_.contains(key)) {
    if (!state_.context.descriptors->try_acquire()) {
      return state_.record.add_invalid_reason(
          "the phones' TCP fallback used up the generator's file descriptors");
    }
    open_stream(key, flow_id, transit.phone_index);
  }
  Stream& stream = streams_[key];
  stream.last_sent_at = net::read_monotonic_time();
  FramedDatagramBuffer buffer;
  stream.connection->write(frame_datagram(transit.datagram, buffer));
}

void FallbackStreams::open_stream(const StreamKey& key, const FlowId& flow_id,
                                  std::uint32_t phone_index) {
  Stream& stream = streams_[key];
  stream.phone_index = phone_index;
  const auto handle_data = [this, key, &stream](ByteView data) {
    stream.has_received = true;
    return consume_framed_datagrams(
        data, [&](ByteView datagram) { callbacks_.on_datagram(key.second, datagram); });
  };
  const GeneratorContext& context = state_.context;
  stream.connection.emplace(
      state_.loop, context.proxy_addresses[key.second],
      net::TcpStreamCallbacks{.on_data = handle_data,
                              .on_close = [this, key](const Error&) { handle_close(key); }},
      net::TcpStreamOptions{.source_ip = context.shard.phone_addresses.get_address(key.first)});
  stream.connection->write(encode_preamble({ConnectionPurpose::kDatagramStream, flow_id}));
  stream.idle_timer.emplace(state_.loop, [this, key] { close_stream_if_idle(key); })
      .start_after(0s);
  ++state_.record.get_nearest_bin(net::read_monotonic_time() - state_.origin).fallback_stream_count;
}

void FallbackStreams::close_stream_if_idle(StreamKey key) {
  const auto compute_timeout = [&](Transport transport) {
    return client::compute_stream_idle_timeout(transport,
                                               state_.scenario.topology.keepalive_interval);
  };
  Stream& stream = streams_[key];
  const Duration remaining_time = stream.last_sent_at - net::read_monotonic_time() +
                                  compute_timeout(callbacks_.get_transport(stream.phone_index));
  if (remaining_time <= 0s) return erase_stream(key);
  // The phone may return to UDP meanwhile.
  stream.idle_timer->start_after(std::min(remaining_time, compute_timeout(Transport::kUdp)));
}

void FallbackStreams::handle_close(StreamKey key) {
  if (const Stream& stream = streams_[key]; stream.has_received) {
    callbacks_.on_loss(stream.phone_index);
  }
  erase_stream(key);
}

void FallbackStreams::erase_stream(StreamKey key) {
  streams_.erase(key);
  state_.context.descriptors->release();
}

}  // namespace sigedge::load
