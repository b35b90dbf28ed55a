#pragma once

#include <bitset>

#include "net/udp.h"

namespace sigedge::load {

// Sends the datagrams of many phones from one socket. Datagrams of equal size for one proxy worker
// form a group, which crosses the kernel's IP layer once (UDP_SEGMENT) and arrives as ordinary
// datagrams. Keepalives are never grouped. Each flow's datagrams to one proxy keep their order. Not
// thread-safe.
class SegmentingSender {
 public:
  // `socket` and `proxy_addresses` must outlive the sender. Every proxy must have `worker_count`
  // workers: within one machine, the kernel steers a whole group by its first datagram.
  SegmentingSender(const net::UdpSocket& socket, std::span<const SocketAddress> proxy_addresses,
                   std::size_t worker_count, std::size_t max_segment_count);

  // Copies `datagram`, which leaves at the next flush() or sooner.
  void queue_datagram(std::size_t proxy_index, ByteView datagram);
  // Drops the groups that the kernel rejects, as it does while their proxy is isolated.
  void flush();

 private:
  static constexpr std::size_t kFlowFilterSize = 256;

  struct Group {
    std::size_t destination_index = 0;  // Proxy index * worker count + worker index.
    std::size_t segment_size = 0;
    std::size_t segment_count = 0;
    Group* previous = nullptr;                 // Of the same destination.
    std::bitset<kFlowFilterSize> flow_filter;  // A Bloom filter with one hash function.
    Bytes payload;

    // The storage to which the group's msghdr points.
    net::SystemAddress address{};
    iovec payload_vector{};
    alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(std::uint16_t))> control{};
  };

  // Returns nullptr if the datagram needs a new group.
  Group* find_group(std::size_t destination_index, std::size_t datagram_size,
                    std::size_t flow_hash);
  Group& add_group(std::size_t destination_index, std::size_t segment_size);
  msghdr make_header(Group& group) const;

  const net::UdpSocket& socket_;
  std::span<const SocketAddress> proxy_addresses_;
  std::size_t worker_count_;
  std::size_t max_segment_count_;
  std::vector<Group> groups_;  // The first `group_count_` are in use, in sending order.
  std::size_t group_count_ = 0;
  std::vector<Group*> latest_groups_;  // By destination index.
};

}  // namespace sigedge::load
