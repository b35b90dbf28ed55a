#include "client/tcp_carrier.h"

#include "protocol/datagram.h"
#include "protocol/datagram_stream.h"
#include "protocol/handshake_messages.h"

namespace sigedge::client {
namespace {

// TCP's retransmission backoff would outlast an outage by as long again. A new connection recovers
// as soon as the network does.
constexpr Duration kStreamStallTimeout = 3s;
constexpr std::size_t kMaxStreamQueueSize = std::size_t{512} << 10;

}  // namespace

TcpCarrier::TcpCarrier(net::EventLoop& loop, Callbacks callbacks)
    : loop_(loop), callbacks_(std::move(callbacks)) {}

bool TcpCarrier::send_datagram(const SocketAddress& destination, ByteView datagram) {
  const FlowId flow_id{copy_prefix<FlowId::kSize>(datagram.subspan(kDatagramFlowIdOffset))};
  const auto [entry, is_new] = streams_.try_emplace({destination, flow_id});
  Stream& stream = entry->second;
  if (is_new) open_stream(entry->first, stream);

  FramedDatagramBuffer buffer;
  const bool is_queued = stream.connection->write(frame_datagram(datagram, buffer));
  stream.last_sent_at = net::read_monotonic_time();
  if (!stream.expected_acknowledged_count) arm_timer(stream);
  return is_queued;
}

void TcpCarrier::set_idle_timeout(Duration idle_timeout) {
  if (std::exchange(idle_timeout_, idle_timeout) == idle_timeout) return;
  for (auto& [key, stream] : streams_) {
    if (!stream.expected_acknowledged_count) arm_timer(stream);
  }
}

void TcpCarrier::close_connections() { streams_.clear(); }

void TcpCarrier::open_stream(const StreamKey& key, Stream& stream) {
  stream.timer.emplace(loop_, [this, key] { handle_timeout(key); });
  stream.connection.emplace(
      loop_, key.first,
      net::TcpStreamCallbacks{
          .on_data = [this, &stream](ByteView data) { return deliver_datagrams(stream, data); },
          .on_close = [this, key](const Error&) { handle_failure(key); }},
      net::TcpStreamOptions{.max_queued_bytes = kMaxStreamQueueSize});
  stream.connection->write(
      encode_preamble({.purpose = ConnectionPurpose::kDatagramStream, .flow_id = key.second}));
}

std::size_t TcpCarrier::deliver_datagrams(Stream& stream, ByteView data) const {
  return consume_framed_datagrams(data, [&](ByteView datagram) {
    stream.has_received = true;
    callbacks_.on_datagram(datagram);
  });
}

void TcpCarrier::arm_timer(Stream& stream) const {
  const std::uint64_t acknowledged_count = stream.connection->read_acknowledged_byte_count();
  if (acknowledged_count < stream.connection->get_written_byte_count()) {
    stream.expected_acknowledged_count = acknowledged_count + 1;
    stream.timer->start_after(kStreamStallTimeout);
  } else {
    stream.expected_acknowledged_count.reset();
    stream.timer->start_at(stream.last_sent_at + idle_timeout_);
  }
}

void TcpCarrier::handle_timeout(const StreamKey& key) {
  Stream& stream = streams_.at(key);
  if (!stream.expected_acknowledged_count) {
    streams_.erase(key);
  } else if (stream.connection->read_acknowledged_byte_count() <
             *stream.expected_acknowledged_count) {
    handle_failure(key);
  } else {
    arm_timer(stream);
  }
}

void TcpCarrier::handle_failure(const StreamKey& key) {
  if (streams_.extract(key).mapped().has_received) callbacks_.on_connection_loss();
}

}  // namespace sigedge::client
