#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <list>

#include "load/generator/lane_state.h"
#include "load/network/delay_line.h"
#include "net/tcp.h"

namespace sigedge::load {

// The TCP connections on which one thread's phones try or use the fallback transport. They open and
// close as in a client::Session, with one exception. An overload can cause more attempts than the
// process has file descriptors. Each is still made, but the oldest that has no answer is closed
// early. The rules in net/event_loop.h apply.
class FallbackStreams {
 public:
  struct Callbacks {
    std::function<void(std::uint16_t proxy_index, ByteView datagram)> on_datagram;
    // A connection that had received a datagram was closed by its proxy, or failed.
    std::function<void(std::uint32_t phone_index, std::uint16_t proxy_index)> on_loss;
    std::function<Transport(std::uint32_t phone_index)> get_transport;
  };

  // `state` must outlive the streams.
  FallbackStreams(LaneState& state, Callbacks callbacks);

  // Uses or opens the connection for the datagram's flow and proxy.
  void send_datagram(const Transit& transit);
  // For a datagram of an offline phone: counts the attempt to open that connection, if it needs
  // one.
  void record_offline_attempt(const Transit& transit, MonotonicTime now);
  // Returns whether that connection has received data. Until then, its datagrams are no packets.
  [[nodiscard]] bool is_established(const FlowId& flow_id, std::uint16_t proxy_index) const;

 private:
  // The random bits of the flow ID, and the proxy index.
  using StreamKey = std::pair<std::uint64_t, std::uint16_t>;

  struct Stream {
    std::optional<net::TcpStream> connection;
    std::optional<net::Timer> idle_timer;
    MonotonicTime last_sent_at;
    std::uint32_t phone_index = 0;
    std::optional<std::list<StreamKey>::iterator> attempt;  // Until it has received data.
  };

  void open_stream(const StreamKey& key, const FlowId& flow_id, std::uint32_t phone_index,
                   net::FileDescriptor socket);
  void close_stream_if_idle(StreamKey key);
  void handle_close(StreamKey key);
  void end_attempt(Stream& stream);
  void erase_stream(StreamKey key);

  LaneState& state_;
  Callbacks callbacks_;
  absl::node_hash_map<StreamKey, Stream> streams_;
  const std::size_t max_attempt_count_;
  std::list<StreamKey> attempts_;  // Oldest first.
  // Offline phones' attempts have no socket, and end after client::kStreamStallTimeout.
  absl::flat_hash_set<StreamKey> offline_attempts_;
  std::deque<std::pair<MonotonicTime, StreamKey>> offline_attempt_deadlines_;
};

}  // namespace sigedge::load
