#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "net/event_loop.h"
#include "net/udp.h"
#include "protocol/wire/datagram.h"
#include "proxy/sockets/local_addresses.h"
#include "proxy/sockets/phone_path.h"
#include "proxy/sockets/socket_queue_limit.h"

namespace sigedge::proxy {

// By TrafficClass. The first worker has one more, which only counts malformed datagrams.
using WorkerSockets = std::vector<net::UdpSocket>;

// Binds each worker's sockets to `address`. The kernel gives a datagram to the worker that owns its
// flow ID, whatever its source address (I5), and there to the socket of its TrafficClass.
Result<std::vector<WorkerSockets>> bind_worker_sockets(const SocketAddress& address,
                                                       std::size_t worker_count,
                                                       net::SocketOptions options);

using DatagramHandler =
    std::function<void(MonotonicTime now, const PhonePath& source, ByteView datagram)>;

struct PhoneSocketCallbacks {
  // Sees each batch before its datagrams are handled.
  std::function<void(std::span<const ByteView> datagrams)> on_batch;
  DatagramHandler on_datagram;
  // Follows each read. With `has_backlog`, more datagrams are probably waiting.
  std::function<void(MonotonicTime now, TrafficClass queue, bool has_backlog)> on_read;
  // While it returns false, the kernel drops most new routes, at no cost to the worker.
  std::function<bool()> admits_new_routes;
};

// A worker's UDP sockets. It receives and sends in batches, and replies from the local address that
// the phone contacted. Keepalives wait until they fill a batch, and only a few of them are handled
// between two reads of the message socket, so a message never queues behind them.
class PhoneSocket {
 public:
  PhoneSocket(net::EventLoop& loop, WorkerSockets sockets, PhoneSocketCallbacks callbacks);

  void send_datagram(const PhonePath& path, ByteView datagram);
  void set_request_filter(const RequestFilter& filter);

  [[nodiscard]] LocalAddresses& get_local_addresses() { return local_addresses_; }
  [[nodiscard]] std::uint64_t read_drop_count(TrafficClass queue) const;
  // Returns the time that reading the socket for messages would take.
  [[nodiscard]] Duration read_message_delay() const;
  [[nodiscard]] std::uint64_t read_malformed_count() const;
  [[nodiscard]] std::uint64_t get_send_drop_count() const { return sender_.get_drop_count(); }

 private:
  struct Input {
    Input(net::EventLoop& loop, PhoneSocket& owner, TrafficClass input_queue);

    TrafficClass queue;
    const net::UdpSocket& socket;
    net::DescriptorWatcher watcher;
    net::Timer timer;
    MonotonicTime read_at;
    SocketQueueLimit limit{queue};
    const std::size_t max_buffer_size = socket.read_receive_buffer_size();
    std::size_t buffer_size = max_buffer_size;
  };

  void read_input(Input& input);
  void handle_batch(std::span<const net::ReceivedDatagram> batch);

  WorkerSockets sockets_;
  PhoneSocketCallbacks callbacks_;
  net::UdpReceiver receiver_;
  net::UdpSender sender_;
  LocalAddresses local_addresses_;
  net::DeferredTask flush_task_;
  std::deque<Input> inputs_;
  RequestFilter request_filter_;
  std::size_t contended_iteration_count_ = 0;
};

}  // namespace sigedge::proxy
