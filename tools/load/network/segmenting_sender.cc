#include "load/network/segmenting_sender.h"

#include "protocol/flow_id.h"
#include "protocol/wire/datagram.h"

namespace sigedge::load {
namespace {

constexpr std::size_t kMaxGroupCount = 256;
constexpr int kMaxSearchedGroupCount = 8;

}  // namespace

SegmentingSender::SegmentingSender(const net::UdpSocket& socket,
                                   std::span<const SocketAddress> proxy_addresses,
                                   std::size_t worker_count, std::size_t max_segment_count)
    : socket_(socket),
      proxy_addresses_(proxy_addresses),
      worker_count_(worker_count),
      max_segment_count_(max_segment_count),
      groups_(kMaxGroupCount),
      latest_groups_(proxy_addresses.size() * worker_count) {}

void SegmentingSender::queue_datagram(std::size_t proxy_index, ByteView datagram) {
  std::size_t destination_index = proxy_index * worker_count_;
  std::size_t flow_hash = 0;
  Group* group = nullptr;
  if (const std::optional<DatagramHeader> header = decode_datagram_header(datagram)) {
    destination_index += select_worker(get_shard(header->flow_id), worker_count_);
    flow_hash = get_random_bits(header->flow_id) % kFlowFilterSize;
    const bool is_ordinary = header->traffic_class == TrafficClass::kOrdinary;
    if (is_ordinary) group = find_group(destination_index, datagram.size(), flow_hash);
    if (group == nullptr) group = &add_group(destination_index, datagram.size());
    group->segment_count = is_ordinary ? group->segment_count + 1 : max_segment_count_;
  } else {
    // A malformed datagram has no worker, so its group is full.
    group = &add_group(destination_index, datagram.size());
    group->segment_count = max_segment_count_;
  }
  group->flow_filter.set(flow_hash);
  group->payload.insert(group->payload.end(), datagram.begin(), datagram.end());
}

void SegmentingSender::flush() {
  std::array<mmsghdr, kMaxGroupCount> headers;
  for (std::size_t index = 0; index < group_count_; ++index) {
    headers[index] = {make_header(groups_[index])};
    latest_groups_[groups_[index].destination_index] = nullptr;
  }
  std::span<mmsghdr> unsent = std::span(headers).first(std::exchange(group_count_, 0));
  while (!unsent.empty()) {
    const int sent_count = sendmmsg(socket_.get_descriptor(), unsent.data(), unsent.size(), 0);
    unsent = unsent.subspan(std::max(sent_count, 1));
  }
}

SegmentingSender::Group* SegmentingSender::find_group(std::size_t destination_index,
                                                      std::size_t datagram_size,
                                                      std::size_t flow_hash) {
  Group* group = latest_groups_[destination_index];
  for (int count = 0; group != nullptr && count < kMaxSearchedGroupCount; ++count) {
    if (group->segment_size == datagram_size) {
      const bool is_full = group->segment_count == max_segment_count_ ||
                           group->payload.size() + datagram_size > net::kMaxSegmentedPayloadSize;
      return is_full ? nullptr : group;
    }
    if (group->flow_filter.test(flow_hash)) break;
    group = group->previous;
  }
  return nullptr;
}

SegmentingSender::Group& SegmentingSender::add_group(std::size_t destination_index,
                                                     std::size_t segment_size) {
  if (group_count_ == kMaxGroupCount) flush();
  Group& group = groups_[group_count_++];
  group.destination_index = destination_index;
  group.segment_size = segment_size;
  group.segment_count = 0;
  group.previous = std::exchange(latest_groups_[destination_index], &group);
  group.flow_filter.reset();
  group.payload.clear();
  return group;
}

msghdr SegmentingSender::make_header(Group& group) const {
  group.address = net::to_system_address(proxy_addresses_[group.destination_index / worker_count_],
                                         net::get_address_family(socket_.get_local_address().ip));
  group.payload_vector = {group.payload.data(), group.payload.size()};
  msghdr header{.msg_name = &group.address,
                .msg_namelen = sizeof group.address,
                .msg_iov = &group.payload_vector,
                .msg_iovlen = 1,
                .msg_control = group.control.data()};
  if (group.payload.size() > group.segment_size)
    net::append_segment_size(header, group.segment_size);
  return header;
}

}  // namespace sigedge::load
