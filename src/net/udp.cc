#include "net/udp.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <algorithm>
#include <bit>

#include "net/buffer.h"

namespace sigedge::net {

// The storage to which one packet's msghdr points.
struct DatagramSlot {
  SystemAddress address;
  iovec payload;
  alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(int))> control;

  msghdr make_header() {
    return {.msg_name = &address,
            .msg_namelen = sizeof address,
            .msg_iov = &payload,
            .msg_iovlen = 1,
            .msg_control = control.data()};
  }
};

namespace {

void append_control_message(msghdr& header, int level, int type, const auto& value) {
  auto* const message =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  header.msg_controllen += CMSG_SPACE(sizeof value);
  message->cmsg_len = CMSG_LEN(sizeof value);
  message->cmsg_level = level;
  message->cmsg_type = type;
  std::memcpy(CMSG_DATA(message), &value, sizeof value);
}

template <typename T>
T read_control_message(const cmsghdr* message) {
  T value;
  std::memcpy(&value, CMSG_DATA(message), sizeof value);
  return value;
}

std::array<std::uint32_t, SK_MEMINFO_VARS> read_memory_statistics(const FileDescriptor& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> statistics{};
  socklen_t size = sizeof statistics;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, statistics.data(), &size);
  return statistics;
}

struct PacketInfo {
  IpAddress local_ip;
  std::size_t segment_size = 0;  // Of each datagram in the packet; the last can be smaller.
};

// Returns `info` with the values that the control messages of `header` supply.
PacketInfo read_packet_info(msghdr& header, PacketInfo info) {
  for (cmsghdr* message = CMSG_FIRSTHDR(&header); message != nullptr;
       message = CMSG_NXTHDR(&header, message)) {
    if (message->cmsg_level == SOL_UDP) {
      info.segment_size = read_control_message<int>(message);
    } else if (message->cmsg_level == IPPROTO_IP) {
      info.local_ip = IpAddress::from_ipv4(
          std::bit_cast<ByteArray<4>>(read_control_message<in_pktinfo>(message).ipi_spec_dst));
    } else {
      info.local_ip =
          std::bit_cast<IpAddress>(read_control_message<in6_pktinfo>(message).ipi6_addr);
    }
  }
  return info;
}

}  // namespace

// Builds the headers of the datagrams that one socket sends.
class SendHeaderBuilder {
 public:
  explicit SendHeaderBuilder(const IpAddress& bound_ip)
      : family_(get_address_family(bound_ip)), is_wildcard_(bound_ip.is_wildcard()) {}

  msghdr build_header(DatagramSlot& slot, const SocketAddress& destination, ByteView payload,
                      const IpAddress& source_ip) const {
    slot.address = to_system_address(destination, family_);
    slot.payload = {const_cast<std::uint8_t*>(payload.data()), payload.size()};
    msghdr header = slot.make_header();
    if (!is_wildcard_ || source_ip.is_wildcard()) return header;

    const SystemAddress source = to_system_address({source_ip}, family_);
    if (family_ == AF_INET) {
      append_control_message(header, IPPROTO_IP, IP_PKTINFO,
                             in_pktinfo{.ipi_spec_dst = source.ipv4.sin_addr});
    } else {
      append_control_message(header, IPPROTO_IPV6, IPV6_PKTINFO,
                             in6_pktinfo{.ipi6_addr = source.ipv6.sin6_addr});
    }
    return header;
  }

 private:
  int family_;
  bool is_wildcard_;
};

void append_segment_size(msghdr& header, std::uint16_t segment_size) {
  append_control_message(header, SOL_UDP, UDP_SEGMENT, segment_size);
}

Result<UdpSocket> UdpSocket::bind(const SocketAddress& address, const SocketOptions& options) {
  Result<FileDescriptor> socket = bind_udp_socket(address, options);
  if (!socket) return socket.error();
  return UdpSocket(*std::move(socket), options.has_segmentation_offload);
}

UdpSocket::UdpSocket(FileDescriptor socket, bool has_segmentation_offload)
    : socket_(std::move(socket)),
      local_address_(net::get_local_address(socket_)),
      has_segmentation_offload_(has_segmentation_offload) {}

std::uint32_t UdpSocket::read_kernel_drop_count() const {
  return read_memory_statistics(socket_)[SK_MEMINFO_DROPS];
}

std::uint32_t UdpSocket::read_queued_byte_count() const {
  return read_memory_statistics(socket_)[SK_MEMINFO_RMEM_ALLOC];
}

std::uint32_t UdpSocket::read_receive_buffer_size() const {
  return read_memory_statistics(socket_)[SK_MEMINFO_RCVBUF];
}

// The kernel doubles the value.
void UdpSocket::set_receive_buffer_size(std::uint32_t size) const {
  net::set_receive_buffer_size(socket_, static_cast<int>(size / 2));
}

int UdpSocket::send_datagram(const SocketAddress& destination, ByteView payload,
                             const IpAddress& source_ip) const {
  DatagramSlot slot{};
  const msghdr header =
      SendHeaderBuilder(local_address_.ip).build_header(slot, destination, payload, source_ip);
  return sendmsg(socket_.get(), &header, 0) < 0 ? errno : 0;
}

struct UdpReceiver::State {
  UninitializedBuffer buffer;
  std::vector<DatagramSlot> slots;
  std::vector<mmsghdr> headers;
  std::vector<ReceivedDatagram> datagrams;

  void reset_header(std::size_t index) {
    headers[index].msg_hdr = slots[index].make_header();
    headers[index].msg_hdr.msg_controllen = slots[index].control.size();
  }
};

UdpReceiver::UdpReceiver(std::size_t max_datagram_size, std::size_t batch_size)
    : state_(std::make_unique<State>(State{UninitializedBuffer(max_datagram_size * batch_size)})) {
  state_->slots.resize(batch_size);
  state_->headers.resize(batch_size);
  state_->datagrams.reserve(batch_size);
  for (std::size_t index = 0; index < batch_size; ++index) {
    state_->slots[index].payload = {&state_->buffer.get_bytes()[index * max_datagram_size],
                                    max_datagram_size};
    state_->reset_header(index);
  }
}

UdpReceiver::~UdpReceiver() = default;

std::span<const ReceivedDatagram> UdpReceiver::receive_batch(const UdpSocket& socket) {
  State& state = *state_;
  const int packet_count =
      recvmmsg(socket.get_descriptor(), state.headers.data(), state.headers.size(), 0, nullptr);
  state.datagrams.clear();
  for (int index = 0; index < packet_count; ++index) {
    auto& [header, packet_size] = state.headers[index];
    const DatagramSlot& slot = state.slots[index];
    const PacketInfo info = read_packet_info(header, {socket.get_local_address().ip, packet_size});
    ReceivedDatagram datagram{.source = from_system_address(slot.address),
                              .local_ip = info.local_ip,
                              .is_truncated = (header.msg_flags & MSG_TRUNC) != 0};
    MutableByteView remaining(static_cast<std::uint8_t*>(slot.payload.iov_base), packet_size);
    do {
      datagram.payload = remaining.first(std::min(remaining.size(), info.segment_size));
      state.datagrams.push_back(datagram);
      remaining = remaining.subspan(datagram.payload.size());
    } while (!remaining.empty());
    state.reset_header(index);
  }
  return state.datagrams;
}

struct UdpSender::State {
  struct Packet {
    SocketAddress destination;
    IpAddress source_ip;
    std::size_t segment_size = 0;
    std::size_t segment_count = 1;
  };

  // Makes `datagram` a segment of the last packet, whose payload it must follow in `buffer`.
  bool try_append_segment(const Packet& datagram) {
    if (!has_segmentation_offload || packets.empty()) return false;
    Packet& packet = packets.back();
    msghdr& header = headers.back().msg_hdr;
    std::size_t& payload_size = header.msg_iov->iov_len;
    const bool has_same_path =
        datagram.destination == packet.destination && datagram.source_ip == packet.source_ip;
    // Only the last segment may be smaller than the first.
    const bool has_valid_size = datagram.segment_size != 0 &&
                                datagram.segment_size <= packet.segment_size &&
                                payload_size == packet.segment_count * packet.segment_size;
    if (!has_same_path || !has_valid_size || packet.segment_count == kMaxUdpSegmentCount ||
        payload_size + datagram.segment_size > kMaxSegmentedPayloadSize) {
      return false;
    }
    if (++packet.segment_count == 2) append_segment_size(header, packet.segment_size);
    payload_size += datagram.segment_size;
    return true;
  }

  int descriptor;
  bool has_segmentation_offload;
  SendHeaderBuilder header_builder;
  UninitializedBuffer buffer;
  std::vector<DatagramSlot> slots;
  std::vector<Packet> packets;
  std::vector<mmsghdr> headers;  // One for each of `packets`.
  std::size_t queued_byte_count = 0;
  std::uint64_t drop_count = 0;
};

UdpSender::UdpSender(const UdpSocket& socket, std::size_t batch_size) {
  constexpr std::size_t kEthernetMtu = 1500;
  state_ = std::make_unique<State>(
      State{socket.get_descriptor(), socket.has_segmentation_offload(),
            SendHeaderBuilder(socket.get_local_address().ip),
            UninitializedBuffer(std::max(batch_size * kEthernetMtu, kMaxUdpPayloadSize)),
            std::vector<DatagramSlot>(batch_size)});
  state_->packets.reserve(batch_size);
  state_->headers.reserve(batch_size);
}

UdpSender::~UdpSender() = default;

void UdpSender::queue_datagram(const SocketAddress& destination, ByteView payload,
                               const IpAddress& source_ip) {
  State& state = *state_;
  if (payload.size() > kMaxUdpPayloadSize) {
    ++state.drop_count;
    return;
  }
  const MutableByteView buffer = state.buffer.get_bytes();
  if (state.queued_byte_count + payload.size() > buffer.size()) flush();
  const MutableByteView copy = buffer.subspan(state.queued_byte_count, payload.size());
  std::copy(payload.begin(), payload.end(), copy.begin());
  state.queued_byte_count += payload.size();
  const State::Packet packet{destination, source_ip, payload.size()};
  if (state.try_append_segment(packet)) return;

  state.packets.push_back(packet);
  DatagramSlot& slot = state.slots[state.headers.size()];
  state.headers.push_back({state.header_builder.build_header(slot, destination, copy, source_ip)});
  if (state.headers.size() == state.slots.size()) flush();
}

void UdpSender::flush() {
  State& state = *state_;
  std::span<mmsghdr> unsent = state.headers;
  while (!unsent.empty()) {
    // An error belongs to the first packet, for example an unroutable destination.
    const int sent_count = sendmmsg(state.descriptor, unsent.data(), unsent.size(), 0);
    if (sent_count <= 0)
      state.drop_count += std::span(state.packets).last(unsent.size()).front().segment_count;
    unsent = unsent.subspan(std::max(sent_count, 1));
  }
  state.packets.clear();
  state.headers.clear();
  state.queued_byte_count = 0;
}

std::uint64_t UdpSender::get_drop_count() const { return state_->drop_count; }

}  // namespace sigedge::net
