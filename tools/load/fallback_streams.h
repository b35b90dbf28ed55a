#pragma once

#include "load/delay_line.h"
#include "load/lane_state.h"
#include "net/tcp.h"

namespace sigedge::load {

// The TCP connections on which one thread's phones carry datagrams after they have given up UDP.
// The rules in net/event_loop.h apply.
class FallbackStreams {
 public:
  using ReceiveCallback = std::function<void(std::uint16_t proxy_index, ByteView datagram)>;

  // `state` must outlive the streams.
  FallbackStreams(LaneState& state, ReceiveCallback on_receive);

  // Uses or opens the connection for the datagram's flow and proxy.
  void send_datagram(const Transit& transit);

 private:
  struct Stream {
    std::optional<net::TcpStream> connection;
    MonotonicTime last_sent_at;
  };
  // The random bits of the flow ID, and the proxy index.
  using StreamKey = std::pair<std::uint64_t, std::uint16_t>;

  void open_stream(const StreamKey& key, const FlowId& flow_id);
  void close_idle_streams();

  LaneState& state_;
  ReceiveCallback on_receive_;
  const std::size_t max_stream_count_;
  std::map<StreamKey, Stream> streams_;
  net::Timer idle_timer_;
};

}  // namespace sigedge::load
