#pragma once

#include <functional>
#include <vector>

#include "net/event_loop.h"
#include "net/udp.h"
#include "proxy/local_addresses.h"
#include "proxy/phone_path.h"

namespace sigedge::proxy {

// Returns one socket per worker, all bound to `address`. The kernel gives each datagram to the
// socket of the worker that owns its flow ID, whatever its source address (I5).
Result<std::vector<net::UdpSocket>> bind_worker_sockets(const SocketAddress& address,
                                                        std::size_t worker_count,
                                                        net::SocketOptions options);

using DatagramHandler =
    std::function<void(MonotonicTime now, const PhonePath& source, ByteView datagram)>;

// Sees each batch before its datagrams are handled. After a full batch, more are probably waiting.
using BatchObserver = std::function<void(std::span<const ByteView> datagrams, bool is_full)>;

// A worker's UDP socket. It receives and sends in batches, and replies from the local address that
// the phone contacted.
class PhoneSocket {
 public:
  PhoneSocket(net::EventLoop& loop, net::UdpSocket socket, BatchObserver observer,
              DatagramHandler handler);

  void send_datagram(const PhonePath& path, ByteView datagram);

  [[nodiscard]] LocalAddresses& get_local_addresses() { return local_addresses_; }
  [[nodiscard]] std::uint32_t read_receive_drop_count() const {
    return socket_.read_kernel_drop_count();
  }
  [[nodiscard]] std::uint64_t get_send_drop_count() const { return sender_.get_drop_count(); }

 private:
  void receive_datagrams();
  void handle_batch(std::span<const net::ReceivedDatagram> batch, bool is_full);

  net::UdpSocket socket_;
  BatchObserver observer_;
  DatagramHandler handler_;
  net::UdpReceiver receiver_;
  net::UdpSender sender_;
  LocalAddresses local_addresses_;
  net::DeferredTask flush_task_;
  net::DescriptorWatcher watcher_;
};

}  // namespace sigedge::proxy
