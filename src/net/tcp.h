#pragma once

#include <functional>
#include <memory>

#include "net/event_loop.h"
#include "net/socket.h"

namespace sigedge::net {

// Of one connection, modulo 2^32.
struct SegmentCounts {
  std::uint32_t received_count = 0;
  std::uint32_t sent_count = 0;
  std::uint32_t lost_count = 0;  // Retransmitted ones, and those that arrived after a gap.
  // By which the smoothed round trip now exceeds the shortest, or 50 ms if that is less: the
  // connection may have opened through a queue.
  Duration queue_delay{};
  std::uint32_t out_of_order_count = 0;  // Of the received ones.
  std::uint32_t data_count = 0;          // The received ones that had data.
  std::uint32_t max_data_size = 0;       // Of one segment.
};

// Accepts connections. While the process has no free descriptor, they wait in the backlog.
class TcpListener {
 public:
  // `socket` is nonblocking and has TCP_NODELAY.
  using AcceptCallback = std::function<void(FileDescriptor socket, const SocketAddress& peer)>;

  static Result<std::unique_ptr<TcpListener>> listen(EventLoop& loop, const SocketAddress& address,
                                                     AcceptCallback on_accept,
                                                     const SocketOptions& options = {});
  // Takes a socket from listen_tcp_socket(). A loop with a batch interval makes only a few hundred
  // iterations per second.
  TcpListener(EventLoop& loop, FileDescriptor socket, AcceptCallback on_accept,
              int max_accepts_per_iteration = 512);
  TcpListener(const TcpListener&) = delete;
  TcpListener& operator=(const TcpListener&) = delete;
  ~TcpListener();

  [[nodiscard]] SocketAddress get_local_address() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Returns how long ago the kernel established an accepted `socket` on which nothing was sent.
Duration read_connection_age(const FileDescriptor& socket);

struct TcpStreamOptions {
  std::size_t max_queued_bytes = std::size_t{4} << 20;
  // The stream fails if on_data leaves more than this unconsumed.
  std::size_t max_unconsumed_bytes = std::size_t{1} << 20;
  // Saves an allocation for each write, at the cost of an idle connection's memory.
  bool retains_queue_capacity = true;
  // For outgoing connections only.
  Duration connect_timeout = 3s;
  std::optional<IpAddress> source_ip;
  // These two are as in TcpConnectOptions.
  int max_segment_size = 0;
  bool uses_reno = false;
  // Acknowledgements, including that of the SYN, share a segment with the next data. For a protocol
  // in which the client sends first and the two sides alternate.
  bool delays_acknowledgements = false;
};

struct TcpStreamCallbacks {
  // Optional. An outgoing connection was established.
  Task on_connect;
  // Returns how many bytes it consumed. The rest is passed again once more bytes follow it.
  std::function<std::size_t(ByteView data)> on_data;
  // Optional. The write queue became empty.
  Task on_drain;
  // The last callback: the connection failed, the peer closed it, or close_after_flush() finished.
  std::function<void(const Error& reason)> on_close;
};

// A TCP connection. An idle one holds no read buffer. Destroying it discards its write queue.
class TcpStream {
 public:
  // Adopts an accepted `socket`.
  TcpStream(EventLoop& loop, FileDescriptor socket, TcpStreamCallbacks callbacks,
            const TcpStreamOptions& options = {});
  // Connects to `remote_address`. Writes are queued meanwhile, and on_close reports any failure.
  TcpStream(EventLoop& loop, const SocketAddress& remote_address, TcpStreamCallbacks callbacks,
            const TcpStreamOptions& options = {});
  // The same with a `socket` whose connection has been started, or the error of that.
  TcpStream(EventLoop& loop, const SocketAddress& remote_address, Result<FileDescriptor> socket,
            TcpStreamCallbacks callbacks, const TcpStreamOptions& options = {});
  TcpStream(const TcpStream&) = delete;
  TcpStream& operator=(const TcpStream&) = delete;
  ~TcpStream();

  // Queues `data`; all writes of one loop iteration share a system call. Returns false and queues
  // nothing if the stream is closed or the queue would exceed max_queued_bytes.
  bool write(ByteView data);
  // Sends the queue and a FIN, and discards input until the peer closes. The caller applies its own
  // timeout to on_close.
  void close_after_flush();
  // Ends the stream without a callback, and discards its queue and any unconsumed input.
  FileDescriptor release_socket();
  // Makes destruction, or the end of the process, reset the connection, so that the kernel sends no
  // unacknowledged byte later.
  void reset_on_destruction(bool is_enabled = true);
  // The kernel ends the connection once a byte has been unacknowledged for `timeout`.
  void set_user_timeout(Duration timeout);
  // The kernel probes the peer after `idle_time` without input, and then every second.
  void set_keepalive_time(Duration idle_time);
  // The kernel takes no more from the write queue while it has about `size` unsent bytes.
  void set_max_unsent_size(int size);
  // Limits the unsent and unacknowledged bytes in the kernel, which then no longer adapts that.
  void set_send_buffer_size(int size);
  void set_reno_enabled(bool is_enabled);
  // While reading is paused, neither input nor a closed connection is reported.
  void set_read_paused(bool is_paused);

  [[nodiscard]] std::size_t get_queued_byte_count() const;
  // The total that write() has accepted.
  [[nodiscard]] std::uint64_t get_written_byte_count() const;
  // How many of the written bytes the peer's TCP has acknowledged (SIOCOUTQ). Also valid in and
  // after on_close.
  [[nodiscard]] std::uint64_t read_acknowledged_byte_count() const;
  // How many bytes the peer has offered to accept after those that it has acknowledged.
  [[nodiscard]] std::size_t read_peer_window_size() const;
  // Whether TCP's retransmission timer has expired since the last acknowledgement. A peer that only
  // reads nothing does not cause that.
  [[nodiscard]] bool is_retransmitting() const;
  [[nodiscard]] SegmentCounts read_segment_counts() const;
  [[nodiscard]] SocketAddress get_local_address() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace sigedge::net
