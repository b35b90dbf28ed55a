#pragma once

#include <deque>
#include <optional>

#include "simulator/nodes/host.h"

namespace sigedge::simulator {

struct World;

// A stream recovers at most this long after a partition has ended.
inline constexpr Duration kMaxTcpBackoff = 1s;

// One end of a TCP connection between two nodes. Messages arrive in order. A partition delays them
// until it ends, also if their sender has closed the connection or exited meanwhile.
class Stream {
 public:
  // Returns the client's end. Its first message is empty, and means that the server has accepted.
  static Stream& connect_hosts(World& world, Host& client, Host& server, std::size_t worker_index);

  Stream(World& world, Host& host) : world_(world), host_(host) {}

  void send_message(ByteView message);
  // No handler of this end is called afterwards.
  void close_stream();
  // Also discards the messages that the peer has not received.
  void reset_stream();
  [[nodiscard]] ProcessId get_peer_process_id() const { return peer_->process_id_; }
  [[nodiscard]] const Host& get_peer_host() const { return peer_->host_; }
  // Of the gateway's worker, at either end.
  [[nodiscard]] std::size_t get_worker_index() const { return worker_index_; }

  std::function<void(ByteView)> on_message;
  Task on_close;

 private:
  enum class State : std::uint8_t { kListening, kOpen, kClosed };
  using Segment = std::optional<Bytes>;  // Nothing is the end of the stream.

  void open_stream();
  void queue_segment(Segment segment);
  void transmit_segment();
  void receive_segment(Segment segment);

  World& world_;
  Host& host_;
  ProcessId process_id_;
  Stream* peer_ = nullptr;
  std::size_t worker_index_ = 0;
  State state_ = State::kListening;
  std::deque<Segment> unsent_segments_;
  bool is_stalled_ = false;  // It waits for its retransmission timer.
};

// Keeps a stream open to one server, with the timeout and the backoff of net::ChannelClient.
class StreamClient {
 public:
  // It must live as long as the process of `client`.
  StreamClient(World& world, Host& client, Host& server, std::size_t worker_index = 0)
      : world_(world), client_(client), server_(server), worker_index_(worker_index) {}

  void connect_stream();
  // None of these three calls a handler.
  void close_stream();
  void reconnect_stream();
  void reset_stream();  // It then reconnects.
  // Drops `message` unless the stream is open.
  void send_message(ByteView message);

  [[nodiscard]] bool is_open() const { return opened_at_.has_value(); }
  // Whether it is open or will try to connect.
  [[nodiscard]] bool is_active() const { return stream_ != nullptr; }

  Task on_open;
  std::function<void(ByteView)> on_message;
  std::function<void(bool was_open)> on_close;

 private:
  static constexpr Duration kMinBackoff = 20ms;

  void handle_failure();

  World& world_;
  Host& client_;
  Host& server_;
  std::size_t worker_index_;
  Stream* stream_ = nullptr;  // Of the latest attempt.
  std::uint64_t attempt_number_ = 0;
  std::optional<MonotonicTime> opened_at_;
  Duration backoff_ = kMinBackoff;
};

}  // namespace sigedge::simulator
