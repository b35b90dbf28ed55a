#include "proxy/sockets/phone_streams.h"

#include <algorithm>

#include "net/clock.h"
#include "protocol/wire/datagram_stream.h"
#include "service/log.h"

namespace sigedge::proxy {
namespace {

// A connection is closed unless it is confirmed within this time.
constexpr Duration kAuthenticationTimeout = 5s;
constexpr std::size_t kMaxStreamQueueSize = std::size_t{256} << 10;
// An identity's share is this part of the streams, and at least the two that a renewal needs.
constexpr std::size_t kStreamShareDivisor = 32;
constexpr std::size_t kMinStreamShare = 2;

}  // namespace

PhoneStreams::Stream::Stream(PhoneStreams& streams, net::FileDescriptor socket,
                             const SocketAddress& peer)
    : owner(streams),
      connection(
          streams.loop_, std::move(socket),
          {.on_data = [&streams, peer](ByteView data) { return streams.receive_bytes(peer, data); },
           .on_close = [&streams, peer](const Error&) { streams.streams_.erase(peer); }},
          {.max_queued_bytes = kMaxStreamQueueSize,
           .max_unconsumed_bytes = kMaxFramedDatagramSize}),
      close_timer(streams.loop_, [&streams, peer] { streams.streams_.erase(peer); }),
      anonymous_entry(streams.anonymous_peers_.insert(streams.anonymous_peers_.end(), peer)) {
  close_timer.start_after(kAuthenticationTimeout);
}

PhoneStreams::Stream::~Stream() {
  if (identity) {
    owner.confirmed_streams_.release(*identity);
  } else {
    owner.anonymous_peers_.erase(anonymous_entry);
  }
}

PhoneStreams::PhoneStreams(net::EventLoop& loop, std::size_t max_stream_count,
                           Duration idle_timeout, DatagramHandler handler)
    : loop_(loop),
      max_stream_count_(max_stream_count),
      idle_timeout_(idle_timeout),
      handler_(std::move(handler)),
      confirmed_streams_(
          {.capacity = max_stream_count,
           .max_share = std::max(max_stream_count / kStreamShareDivisor, kMinStreamShare)}) {}

void PhoneStreams::adopt_stream(AcceptedStream accepted) {
  const SocketAddress& peer = accepted.peer;
  streams_.erase(peer);
  if (streams_.size() == max_stream_count_) {
    if (anonymous_peers_.empty()) {
      return service::log_warning("refusing a TCP stream",
                                  {{"max_tcp_streams", max_stream_count_}});
    }
    streams_.erase(streams_.find(anonymous_peers_.front()));
  }
  Stream& stream =
      streams_.try_emplace(peer, *this, std::move(accepted.socket), peer).first->second;
  stream.tls_session = std::move(accepted.tls_session);
  stream.plaintext = std::move(accepted.plaintext);
  receive_bytes(peer, accepted.ciphertext);
}

void PhoneStreams::confirm_stream(const SocketAddress& peer, IdentityHash identity) {
  const auto entry = streams_.find(peer);
  if (entry == streams_.end()) return;
  Stream& stream = entry->second;
  if (!stream.identity) {
    if (!confirmed_streams_.try_acquire(identity)) {
      service::log_warning("closing a TCP stream in excess of its identity's share",
                           {{"peer", peer}});
      return stream.close_timer.start_after(0s);
    }
    stream.identity = identity;
    anonymous_peers_.erase(stream.anonymous_entry);
  }
  stream.close_timer.start_after(idle_timeout_);
}

void PhoneStreams::reject_stream(const SocketAddress& peer) {
  constexpr Duration kFlushTime = 10ms;
  const auto entry = streams_.find(peer);
  if (entry != streams_.end() && !entry->second.identity) {
    entry->second.close_timer.start_after(kFlushTime);
  }
}

void PhoneStreams::send_datagram(const SocketAddress& peer, ByteView datagram) {
  const auto entry = streams_.find(peer);
  // A TLS record cannot be dropped once it is sealed, so the queue keeps room for one.
  if (entry == streams_.end() || entry->second.connection.get_queued_byte_count() >
                                     kMaxStreamQueueSize - 2 * kMaxFramedDatagramSize) {
    ++send_drop_count_;
    return;
  }
  Stream& stream = entry->second;
  FramedDatagramBuffer buffer;
  ByteView bytes = frame_datagram(datagram, buffer);
  if (stream.tls_session) {
    stream.tls_session->write_plaintext(bytes);
    bytes = stream.tls_session->get_output();
  }
  if (!stream.connection.write(bytes)) ++send_drop_count_;
  if (stream.tls_session) stream.tls_session->clear_output();
}

std::size_t PhoneStreams::receive_bytes(const SocketAddress& peer, ByteView data) {
  Stream& stream = streams_.at(peer);
  if (!stream.tls_session) return receive_datagrams(peer, data);
  const Result<> result = stream.tls_session->process_input(data, stream.plaintext);
  stream.plaintext =
      copy_bytes(ByteView(stream.plaintext).subspan(receive_datagrams(peer, stream.plaintext)));
  if (!result || stream.plaintext.size() > kMaxFramedDatagramSize)
    stream.close_timer.start_after(0s);
  return data.size();
}

std::size_t PhoneStreams::receive_datagrams(const SocketAddress& peer, ByteView data) {
  const MonotonicTime now = net::read_monotonic_time();
  return consume_framed_datagrams(data, [&](ByteView datagram) {
    handler_(now, {peer, Transport::kTcp}, datagram);
  });
}

}  // namespace sigedge::proxy
