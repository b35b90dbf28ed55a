#include "net/tcp.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include "net/buffer.h"

namespace sigedge::net {
namespace {

// Borrows the thread's read buffer. A nested event loop finds it missing and allocates its own.
class BorrowedReadBuffer {
 public:
  BorrowedReadBuffer() : buffer_(std::exchange(get_cache(), std::nullopt)) {
    if (!buffer_) buffer_.emplace(std::size_t{128} << 10);
  }
  ~BorrowedReadBuffer() { get_cache() = std::move(buffer_); }

  [[nodiscard]] MutableByteView get_bytes() const { return buffer_->get_bytes(); }

 private:
  static std::optional<UninitializedBuffer>& get_cache() {
    thread_local std::optional<UninitializedBuffer> cache;
    return cache;
  }

  std::optional<UninitializedBuffer> buffer_;
};

tcp_info read_tcp_info(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Duration read_connection_age(const FileDescriptor& socket) {
  return std::chrono::milliseconds(read_tcp_info(socket).tcpi_last_data_sent);
}

struct TcpListener::State : std::enable_shared_from_this<State> {
  State(EventLoop& loop, FileDescriptor listening_socket, AcceptCallback callback)
      : socket(std::move(listening_socket)),
        on_accept(std::move(callback)),
        watcher(std::in_place, loop, socket.get(), IoEvents{.readable = true},
                [this](IoEvents) { shared_from_this()->accept_connections(); }),
        resume_timer(loop, [this] { watcher->set_interest({.readable = true}); }) {}

  void accept_connections() {
    for (int index = 0; index < max_accept_count && socket; ++index) {
      SystemAddress peer{};
      socklen_t size = sizeof peer;
      FileDescriptor connection(
          accept4(socket.get(), &peer.generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!connection) {
        // The socket stays readable while a resource is exhausted, so polling it would spin.
        if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
          watcher->set_interest({});
          resume_timer.start_after(50ms);
        }
        return;
      }
      on_accept(std::move(connection), from_system_address(peer));
    }
    if (watcher) watcher->report_backlog();
  }

  FileDescriptor socket;
  AcceptCallback on_accept;
  std::optional<DescriptorWatcher> watcher;
  Timer resume_timer;
  int max_accept_count = 0;  // For each iteration.
};

Result<std::unique_ptr<TcpListener>> TcpListener::listen(EventLoop& loop,
                                                         const SocketAddress& address,
                                                         AcceptCallback on_accept,
                                                         const SocketOptions& options) {
  Result<FileDescriptor> socket = listen_tcp_socket(address, options);
  if (!socket) return socket.error();
  return std::make_unique<TcpListener>(loop, *std::move(socket), std::move(on_accept));
}

TcpListener::TcpListener(EventLoop& loop, FileDescriptor socket, AcceptCallback on_accept,
                         int max_accepts_per_iteration)
    : state_(std::make_shared<State>(loop, std::move(socket), std::move(on_accept))) {
  state_->max_accept_count = max_accepts_per_iteration;
}

TcpListener::~TcpListener() {
  state_->watcher.reset();
  state_->socket = {};
}

SocketAddress TcpListener::get_local_address() const {
  return net::get_local_address(state_->socket);
}

// Each event handler holds a reference to the state, because a callback may destroy the stream.
struct TcpStream::State : std::enable_shared_from_this<State> {
  enum class Phase : std::uint8_t { kConnecting, kOpen, kClosed };

  State(EventLoop& loop, TcpStreamCallbacks stream_callbacks,
        const TcpStreamOptions& stream_options)
      : callbacks(std::move(stream_callbacks)),
        options(stream_options),
        flush_task(loop, [this] { shared_from_this()->flush_queue(); }) {}

  void watch_socket(EventLoop& loop, FileDescriptor stream_socket, IoEvents interest) {
    socket = std::move(stream_socket);
    watcher.emplace(loop, socket.get(), interest,
                    [this](IoEvents events) { shared_from_this()->handle_events(events); });
  }

  void schedule_connect_failure(EventLoop& loop, Duration delay, Error reason) {
    connect_timer.emplace(
        loop, [this, reason = std::move(reason)] { shared_from_this()->report_close(reason); });
    connect_timer->start_after(delay);
  }

  void update_interest() {
    watcher->set_interest(
        {.readable = !is_read_paused, .writable = is_send_blocked && send_errno == 0});
  }

  void handle_events(IoEvents events) {
    if (phase == Phase::kConnecting) return finish_connect();
    if (events.readable) read_input();
    if (events.writable) flush_queue();
  }

  void finish_connect() {
    if (const int error_number = get_socket_error(socket); error_number != 0) {
      return report_close(make_error("cannot connect to {}: {}", to_string(remote_address),
                                     describe_errno(error_number)));
    }
    // The kernel can assign a closed loopback port as the source port of a connection to itself.
    if (net::get_local_address(socket) == remote_address) {
      return report_close(make_error("cannot connect to {}: {}", to_string(remote_address),
                                     describe_errno(ECONNREFUSED)));
    }
    phase = Phase::kOpen;
    connect_timer.reset();
    update_interest();
    flush_task.schedule();
    if (callbacks.on_connect) callbacks.on_connect();
  }

  void read_input() {
    const BorrowedReadBuffer buffer;
    const ssize_t size =
        recv(socket.get(), buffer.get_bytes().data(), buffer.get_bytes().size(), 0);
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0) {
      const int error_number = size < 0 ? errno : send_errno;
      return report_close(error_number == 0
                              ? Error{"connection closed by peer"}
                              : make_error("connection failed: {}", describe_errno(error_number)));
    }
    if (size == std::ssize(buffer.get_bytes())) watcher->report_backlog();
    if (!is_closing && callbacks.on_data) deliver_input(buffer.get_bytes().first(size));
  }

  void deliver_input(ByteView input) {
    if (unconsumed.empty()) {
      append_bytes(unconsumed, input.subspan(callbacks.on_data(input)));
    } else {
      append_bytes(unconsumed, input);
      const std::size_t consumed_size = callbacks.on_data(unconsumed);
      if (consumed_size > 0) unconsumed = copy_bytes(ByteView(unconsumed).subspan(consumed_size));
    }
    if (unconsumed.size() > options.max_unconsumed_bytes && !is_closing) {
      report_close(make_error("incomplete input has {} bytes, expected at most {}",
                              unconsumed.size(), options.max_unconsumed_bytes));
    }
  }

  void flush_queue() {
    if (phase != Phase::kOpen || send_errno != 0) return;
    const ByteView unsent = ByteView(queue).subspan(queue_offset);
    if (!unsent.empty()) {
      // MSG_MORE puts the FIN in the segment of the last bytes.
      const int flags = MSG_NOSIGNAL | (is_closing ? MSG_MORE : 0);
      const ssize_t size = send(socket.get(), unsent.data(), unsent.size(), flags);
      if (size < 0 && errno != EAGAIN) {
        // read_input() reports the error after the remaining input, which often gives its cause.
        send_errno = errno;
        return update_interest();
      }
      if (size > 0) remove_sent_bytes(size);
    }
    is_send_blocked = !queue.empty();
    update_interest();
    if (is_send_blocked) return;
    if (is_closing) {
      shutdown(socket.get(), SHUT_WR);
    } else if (!unsent.empty() && callbacks.on_drain) {
      callbacks.on_drain();
    }
  }

  void remove_sent_bytes(std::size_t size) {
    sent_byte_count += size;
    queue_offset += size;
    if (queue_offset < queue.size() / 2) return;  // Keeps the cost of compaction linear.
    queue.erase(queue.begin(), queue.begin() + static_cast<std::ptrdiff_t>(queue_offset));
    queue_offset = 0;
    if (queue.empty()) reset_buffer(queue);
    if (queue.empty() && !options.retains_queue_capacity) queue.shrink_to_fit();
  }

  void cancel_events() {
    phase = Phase::kClosed;
    watcher.reset();
    connect_timer.reset();
  }

  void report_close(const Error& reason) {
    if (phase == Phase::kClosed) return;
    cancel_events();
    if (callbacks.on_close) callbacks.on_close(reason);
  }

  TcpStreamCallbacks callbacks;
  TcpStreamOptions options;
  SocketAddress remote_address;  // Of an outgoing connection.
  Phase phase = Phase::kOpen;
  bool is_closing = false;
  bool is_read_paused = false;
  bool is_send_blocked = false;
  int send_errno = 0;

  Bytes unconsumed;
  Bytes queue;
  std::size_t queue_offset = 0;  // Of the first unsent byte.
  std::uint64_t sent_byte_count = 0;

  FileDescriptor socket;
  std::optional<DescriptorWatcher> watcher;
  std::optional<Timer> connect_timer;
  DeferredTask flush_task;
};

TcpStream::TcpStream(EventLoop& loop, FileDescriptor socket, TcpStreamCallbacks callbacks,
                     const TcpStreamOptions& options)
    : state_(std::make_shared<State>(loop, std::move(callbacks), options)) {
  state_->watch_socket(loop, std::move(socket), {.readable = true});
}

TcpStream::TcpStream(EventLoop& loop, const SocketAddress& remote_address,
                     TcpStreamCallbacks callbacks, const TcpStreamOptions& options)
    : TcpStream(loop, remote_address,
                connect_tcp_socket(
                    remote_address, options.source_ip,
                    {.max_segment_size = options.max_segment_size, .uses_reno = options.uses_reno}),
                std::move(callbacks), options) {}

TcpStream::TcpStream(EventLoop& loop, const SocketAddress& remote_address,
                     Result<FileDescriptor> socket, TcpStreamCallbacks callbacks,
                     const TcpStreamOptions& options)
    : state_(std::make_shared<State>(loop, std::move(callbacks), options)) {
  state_->phase = State::Phase::kConnecting;
  state_->remote_address = remote_address;
  if (!socket) {
    state_->schedule_connect_failure(loop, {}, socket.error());
    return;
  }
  if (options.delays_acknowledgements) set_socket_option(*socket, IPPROTO_TCP, TCP_QUICKACK, 0);
  state_->watch_socket(loop, *std::move(socket), {.writable = true});
  state_->schedule_connect_failure(
      loop, options.connect_timeout,
      make_error("cannot connect to {}: no response within {} ms", to_string(remote_address),
                 options.connect_timeout / 1ms));
}

TcpStream::~TcpStream() {
  state_->cancel_events();
  state_->socket = {};
}

bool TcpStream::write(ByteView data) {
  State& state = *state_;
  if (state.phase == State::Phase::kClosed || state.is_closing || state.send_errno != 0 ||
      get_queued_byte_count() + data.size() > state.options.max_queued_bytes) {
    return false;
  }
  append_bytes(state.queue, data);
  if (!state.is_send_blocked) state.flush_task.schedule();
  return true;
}

void TcpStream::close_after_flush() {
  state_->is_closing = true;
  state_->flush_task.schedule();
}

FileDescriptor TcpStream::release_socket() {
  state_->cancel_events();
  return std::exchange(state_->socket, {});
}

void TcpStream::reset_on_destruction(bool is_enabled) {
  const linger option{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
  setsockopt(state_->socket.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

void TcpStream::set_user_timeout(Duration timeout) {
  set_socket_option(state_->socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / 1ms));
}

void TcpStream::set_keepalive_time(Duration idle_time) {
  set_socket_option(state_->socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(state_->socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(idle_time / 1s));
  set_socket_option(state_->socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

void TcpStream::set_max_unsent_size(int size) {
  set_socket_option(state_->socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, size);
}

void TcpStream::set_send_buffer_size(int size) {
  set_socket_option(state_->socket, SOL_SOCKET, SO_SNDBUF, size);
}

void TcpStream::set_reno_enabled(bool is_enabled) {
  net::set_reno_enabled(state_->socket, is_enabled);
}

std::size_t TcpStream::read_peer_window_size() const {
  return read_tcp_info(state_->socket).tcpi_snd_wnd;
}

SegmentCounts TcpStream::read_segment_counts() const {
  constexpr std::uint32_t kMaxBaseRoundTripUs = 50'000;
  const tcp_info info = read_tcp_info(state_->socket);
  return {info.tcpi_segs_in,
          info.tcpi_segs_out,
          info.tcpi_total_retrans + info.tcpi_rcv_ooopack,
          1us * (info.tcpi_rtt - std::min({info.tcpi_rtt, info.tcpi_min_rtt, kMaxBaseRoundTripUs})),
          info.tcpi_rcv_ooopack,
          info.tcpi_data_segs_in,
          info.tcpi_snd_mss};
}

bool TcpStream::is_retransmitting() const {
  return read_tcp_info(state_->socket).tcpi_retransmits != 0;
}

void TcpStream::set_read_paused(bool is_paused) {
  state_->is_read_paused = is_paused;
  if (state_->phase == State::Phase::kOpen) state_->update_interest();
}

std::size_t TcpStream::get_queued_byte_count() const {
  return state_->queue.size() - state_->queue_offset;
}

std::uint64_t TcpStream::get_written_byte_count() const {
  return state_->sent_byte_count + get_queued_byte_count();
}

std::uint64_t TcpStream::read_acknowledged_byte_count() const {
  int unacknowledged_count = 0;  // Includes an unacknowledged FIN.
  if (ioctl(state_->socket.get(), SIOCOUTQ, &unacknowledged_count) != 0) return 0;
  return state_->sent_byte_count -
         std::min<std::uint64_t>(state_->sent_byte_count, unacknowledged_count);
}

SocketAddress TcpStream::get_local_address() const {
  return net::get_local_address(state_->socket);
}

}  // namespace sigedge::net
