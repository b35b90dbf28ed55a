// Batched UDP I/O with no allocation per datagram. Typical use: a DescriptorWatcher calls
// receive_batch(), handlers call queue_datagram(), and a DeferredTask calls flush().
#pragma once

#include <memory>
#include <span>

#include "net/socket.h"

namespace sigedge::net {

inline constexpr std::size_t kMaxUdpPayloadSize = 65'527;
// The limits of one packet with UDP_SEGMENT. The count is the kernel's before Linux 6.9.
inline constexpr std::size_t kMaxUdpSegmentCount = 64;
inline constexpr std::size_t kMaxSegmentedPayloadSize = 60'000;

// Makes the kernel split the payload of `header` into datagrams of `segment_size` bytes. Requires
// CMSG_SPACE(2) free bytes after the first `msg_controllen` bytes of `msg_control`.
void append_segment_size(msghdr& header, std::uint16_t segment_size);

class UdpSocket {
 public:
  // A socket bound to a wildcard reports each datagram's destination address (IP_PKTINFO).
  static Result<UdpSocket> bind(const SocketAddress& address, const SocketOptions& options = {});

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  [[nodiscard]] const SocketAddress& get_local_address() const { return local_address_; }
  [[nodiscard]] bool has_segmentation_offload() const { return has_segmentation_offload_; }
  // Returns how many packets the kernel has dropped, mostly because the receive buffer was full.
  [[nodiscard]] std::uint32_t read_kernel_drop_count() const;
  // These three count what the kernel charges to the buffer, which includes its own overhead.
  [[nodiscard]] std::uint32_t read_queued_byte_count() const;
  [[nodiscard]] std::uint32_t read_receive_buffer_size() const;
  void set_receive_buffer_size(std::uint32_t size) const;

  // Sends one datagram immediately. Returns 0 or an errno value. For `source_ip`, see UdpSender.
  int send_datagram(const SocketAddress& destination, ByteView payload,
                    const IpAddress& source_ip = {}) const;

 private:
  UdpSocket(FileDescriptor socket, bool has_segmentation_offload);

  FileDescriptor socket_;
  SocketAddress local_address_;
  bool has_segmentation_offload_;
};

struct ReceivedDatagram {
  SocketAddress source;
  IpAddress local_ip;  // The address that `source` contacted.
  MutableByteView payload;
  bool is_truncated = false;  // The datagram was larger than max_datagram_size.
};

// The buffers for recvmmsg. One receiver can serve all sockets of a thread.
class UdpReceiver {
 public:
  explicit UdpReceiver(std::size_t max_datagram_size, std::size_t batch_size = 64);
  ~UdpReceiver();

  // Makes one system call. The result is valid until the next call, and is empty if `socket` has no
  // datagram. With segmentation offload, it can be longer than `batch_size`.
  std::span<const ReceivedDatagram> receive_batch(const UdpSocket& socket);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Collects datagrams for sendmmsg. It drops and counts those that the kernel rejects.
class UdpSender {
 public:
  // `socket` must stay open while the sender is used.
  explicit UdpSender(const UdpSocket& socket, std::size_t batch_size = 64);
  ~UdpSender();

  // Copies `payload`, and flushes if the batch is full. To reply from the contacted address of a
  // wildcard socket, pass ReceivedDatagram::local_ip as `source_ip`; by default routing selects it.
  void queue_datagram(const SocketAddress& destination, ByteView payload,
                      const IpAddress& source_ip = {});
  void flush();

  [[nodiscard]] std::uint64_t get_drop_count() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::net
