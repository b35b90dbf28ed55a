#include "proxy/phone_streams.h"

#include "net/clock.h"
#include "protocol/datagram_stream.h"
#include "service/log.h"

namespace sigedge::proxy {
namespace {

// A connection is closed unless the worker answers one of its datagrams within this time.
constexpr Duration kAuthenticationTimeout = 5s;
constexpr std::size_t kMaxStreamQueueSize = std::size_t{256} << 10;

}  // namespace

PhoneStreams::Stream::Stream(PhoneStreams& owner, net::FileDescriptor socket,
                             const SocketAddress& peer)
    : connection(
          owner.loop_, std::move(socket),
          {.on_data = [&owner, peer](ByteView data) { return owner.receive_bytes(peer, data); },
           .on_close = [&owner, peer](const Error&) { owner.streams_.erase(peer); }},
          {.max_queued_bytes = kMaxStreamQueueSize,
           .max_unconsumed_bytes = kMaxFramedDatagramSize}),
      idle_timer(owner.loop_, [&owner, peer] { owner.streams_.erase(peer); }) {
  idle_timer.start_after(kAuthenticationTimeout);
}

void PhoneStreams::adopt_stream(net::FileDescriptor socket, const SocketAddress& peer) {
  streams_.erase(peer);
  if (streams_.size() == max_stream_count_) {
    return service::log_warning("refusing a TCP stream", {{"max_tcp_streams", max_stream_count_}});
  }
  streams_.try_emplace(peer, *this, std::move(socket), peer);
}

void PhoneStreams::send_datagram(const SocketAddress& peer, ByteView datagram) {
  const auto stream = streams_.find(peer);
  FramedDatagramBuffer buffer;
  if (stream == streams_.end() ||
      !stream->second.connection.write(frame_datagram(datagram, buffer))) {
    ++send_drop_count_;
    return;
  }
  stream->second.idle_timer.start_after(idle_timeout_);
}

std::size_t PhoneStreams::receive_bytes(const SocketAddress& peer, ByteView data) {
  const MonotonicTime now = net::read_monotonic_time();
  return consume_framed_datagrams(data, [&](ByteView datagram) {
    handler_(now, {peer, Transport::kTcp}, datagram);
  });
}

}  // namespace sigedge::proxy
