#include "load/network/fallback_streams.h"

#include <unistd.h>

#include "protocol/flow_id.h"
#include "protocol/wire/datagram_stream.h"

namespace sigedge::load {

FallbackStreams::FallbackStreams(LaneState& state, Callbacks callbacks)
    : state_(state),
      callbacks_(std::move(callbacks)),
      max_attempt_count_(sysconf(_SC_OPEN_MAX) * 2 / 3 /
                         state.scenario.generator.phone_thread_count) {}

void FallbackStreams::send_datagram(const Transit& transit) {
  const MonotonicTime now = net::read_monotonic_time();
  const FlowId flow_id = decode_datagram_header(transit.datagram)->flow_id;
  const StreamKey key{get_random_bits(flow_id), transit.proxy_index};
  if (!streams_.contains(key)) {
    if (attempts_.size() > max_attempt_count_) {
      erase_stream(attempts_.front());
      ++state_.record.get_nearest_bin(now - state_.origin).abandoned_stream_count;
    }
    const GeneratorContext& context = state_.context;
    Result<net::FileDescriptor> socket = net::connect_tcp_socket(
        context.proxy_addresses[key.second], context.shard.phone_addresses.get_address(key.first),
        {client::kSafeSegmentSize, client::kStreamStallTimeout});
    if (!socket) return state_.record.add_invalid_reason(socket.error().message);
    if (!context.descriptors->try_acquire()) {
      return state_.record.add_invalid_reason(
          "the phones' TCP fallback used up the generator's file descriptors");
    }
    open_stream(key, flow_id, transit.phone_index, *std::move(socket));
    state_.record_packets(transit.phone_index, now, {.control_count = 1});
    ++state_.record.get_nearest_bin(now - state_.origin).fallback_stream_count;
  }
  Stream& stream = streams_[key];
  stream.last_sent_at = now;
  FramedDatagramBuffer buffer;
  stream.connection->write(frame_datagram(transit.datagram, buffer));
}

void FallbackStreams::record_offline_attempt(const Transit& transit, MonotonicTime now) {
  while (!offline_attempt_deadlines_.empty() && offline_attempt_deadlines_.front().first <= now) {
    offline_attempts_.erase(offline_attempt_deadlines_.front().second);
    offline_attempt_deadlines_.pop_front();
  }
  const StreamKey key{get_random_bits(decode_datagram_header(transit.datagram)->flow_id),
                      transit.proxy_index};
  if (streams_.contains(key) || !offline_attempts_.insert(key).second) return;
  offline_attempt_deadlines_.emplace_back(now + client::kStreamStallTimeout, key);
  state_.record_packets(transit.phone_index, now, {.control_count = 1});
}

bool FallbackStreams::is_established(const FlowId& flow_id, std::uint16_t proxy_index) const {
  const auto entry = streams_.find(StreamKey{get_random_bits(flow_id), proxy_index});
  return entry != streams_.end() && !entry->second.attempt;
}

void FallbackStreams::open_stream(const StreamKey& key, const FlowId& flow_id,
                                  std::uint32_t phone_index, net::FileDescriptor socket) {
  Stream& stream = streams_[key];
  stream.phone_index = phone_index;
  stream.attempt = attempts_.insert(attempts_.end(), key);
  const auto handle_data = [this, key, &stream](ByteView data) {
    if (stream.attempt) {
      const MonotonicTime now = net::read_monotonic_time();
      state_.control_rates.record_tcp_connection(stream.phone_index, now);
      state_.record_packets(stream.phone_index, now, {.control_count = 1});  // Its first datagram.
    }
    end_attempt(stream);
    return consume_framed_datagrams(
        data, [&](ByteView datagram) { callbacks_.on_datagram(key.second, datagram); });
  };
  stream.connection.emplace(
      state_.loop, std::move(socket),
      net::TcpStreamCallbacks{.on_data = handle_data,
                              .on_close = [this, key](const Error&) { handle_close(key); }});
  stream.connection->write(encode_preamble({ConnectionPurpose::kDatagramStream, flow_id}));
  stream.idle_timer.emplace(state_.loop, [this, key] { close_stream_if_idle(key); })
      .start_after(0s);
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
  if (const Stream& stream = streams_[key]; !stream.attempt) {
    callbacks_.on_loss(stream.phone_index, key.second);
  }
  erase_stream(key);
}

void FallbackStreams::end_attempt(Stream& stream) {
  if (stream.attempt) attempts_.erase(*std::exchange(stream.attempt, std::nullopt));
}

void FallbackStreams::erase_stream(StreamKey key) {
  end_attempt(streams_[key]);
  streams_.erase(key);
  state_.context.descriptors->release();
}

}  // namespace sigedge::load
