#pragma once

#include <functional>
#include <vector>

#include "net/event_loop.h"
#include "net/udp.h"
#include "proxy/local_addresses.h"
#include "proxy/phone_path.h"

namespace sigedge::proxy {

// Returns each worker's message socket, and then each worker's keepalive socket, all bound to
// `address`. The kernel gives a datagram to the worker that owns its flow ID, whatever its source
// address (I5), and selects that worker's socket by the datagram's size.
Result<std::vector<net::UdpSocket>> bind_worker_sockets(const SocketAddress& address,
                                                        std::size_t worker_count,
                                                        net::SocketOptions options);

struct WorkerSockets {
  net::UdpSocket messages;
  net::UdpSocket keepalives;
};

using DatagramHandler =
    std::function<void(MonotonicTime now, const PhonePath& source, ByteView datagram)>;

// Sees each batch before its datagrams are handled. With `has_backlog`, more are probably waiting.
using BatchObserver = std::function<void(std::span<const ByteView> datagrams, bool has_backlog)>;

// A worker's UDP sockets. It receives and sends in batches, and replies from the local address that
// the phone contacted. Keepalives wait until they fill a batch, and only a few of them are handled
// between two reads of the message socket, so a message never queues behind them.
class PhoneSocket {
 public:
  PhoneSocket(net::EventLoop& loop, WorkerSockets sockets, BatchObserver observer,
              DatagramHandler handler);

  void send_datagram(const PhonePath& path, ByteView datagram);

  [[nodiscard]] LocalAddresses& get_local_addresses() { return local_addresses_; }
  [[nodiscard]] std::uint32_t read_receive_drop_count() const {
    return sockets_.messages.read_kernel_drop_count();
  }
  [[nodiscard]] std::uint32_t read_keepalive_drop_count() const {
    return sockets_.keepalives.read_kernel_drop_count();
  }
  [[nodiscard]] std::uint64_t get_send_drop_count() const { return sender_.get_drop_count(); }

 private:
  void receive_messages();
  void receive_keepalives();
  // Returns how many datagrams it handled, which is less than `max_count` if `socket` is now empty.
  std::size_t receive_datagrams(const net::UdpSocket& socket, std::size_t max_count);
  void handle_batch(std::span<const net::ReceivedDatagram> batch);
  [[nodiscard]] bool has_backlog() const { return has_message_backlog_ || has_keepalive_backlog_; }

  WorkerSockets sockets_;
  BatchObserver observer_;
  DatagramHandler handler_;
  net::UdpReceiver receiver_;
  net::UdpSender sender_;
  LocalAddresses local_addresses_;
  bool has_message_backlog_ = false;
  bool has_keepalive_backlog_ = false;
  MonotonicTime keepalives_read_at_;
  net::DeferredTask flush_task_;
  net::DescriptorWatcher message_watcher_;
  net::DescriptorWatcher keepalive_watcher_;
  net::Timer message_timer_;
  net::Timer keepalive_timer_;
};

}  // namespace sigedge::proxy
