#include "proxy/flow_table.h"

#include <bit>

namespace sigedge::proxy {
namespace {

constexpr std::size_t kMaxSegmentSize = 4096;

}  // namespace

FlowTable::FlowTable(std::size_t max_flow_count)
    : max_flow_count_(max_flow_count),
      flows_(std::bit_ceil(max_flow_count / kMaxSegmentSize)),
      endpoint_flows_(flows_.size()) {}

Flow* FlowTable::find_flow(const FlowId& flow_id) const {
  const auto& segment = flows_[get_segment_index(flow_id.bytes)];
  const auto entry = segment.find(flow_id);
  return entry == segment.end() ? nullptr : entry->get();
}

Flow* FlowTable::find_endpoint_flow(const EndpointId& endpoint) const {
  const auto& segment = endpoint_flows_[get_segment_index(endpoint.bytes)];
  const auto entry = segment.find(endpoint);
  return entry == segment.end() ? nullptr : *entry;
}

// The first pass fetches the hash slots, and the second the flows to which they point.
template <typename Id>
void FlowTable::prefetch_entries(const auto& segments, std::span<const Id> ids) const {
  for (const Id& id : ids) segments[get_segment_index(id.bytes)].prefetch(id);
  for (const Id& id : ids) segments[get_segment_index(id.bytes)].contains(PrefetchKey<Id>{id});
}

void FlowTable::prefetch_flows(std::span<const FlowId> flow_ids) const {
  prefetch_entries(flows_, flow_ids);
}

void FlowTable::prefetch_endpoint_flows(std::span<const EndpointId> endpoints) const {
  prefetch_entries(endpoint_flows_, endpoints);
}

void FlowTable::insert_flow(Flow::Pointer flow) {
  auto& segment = flows_[get_segment_index(flow->id.bytes)];
  const bool is_inserted = segment.insert(std::move(flow)).second;
  SIGEDGE_CHECK(is_inserted);
  ++flow_count_;
}

void FlowTable::erase_flow(Flow& flow) {
  if (flow.is_endpoint_flow) endpoint_flows_[get_segment_index(flow.endpoint.bytes)].erase(&flow);
  --flow_count_;
  const FlowId flow_id = flow.id;
  flows_[get_segment_index(flow_id.bytes)].erase(flow_id);
}

void FlowTable::offer_endpoint_flow(Flow& flow) {
  auto& segment = endpoint_flows_[get_segment_index(flow.endpoint.bytes)];
  if (const auto entry = segment.find(flow.endpoint); entry != segment.end()) {
    const auto get_precedence = [](const Flow& candidate) {
      return std::pair<bool, ClusterTime>(candidate.has_path, candidate.get_creation_time());
    };
    if (get_precedence(flow) <= get_precedence(**entry)) return;
    (*entry)->is_endpoint_flow = false;
    segment.erase(entry);
  }
  flow.is_endpoint_flow = true;
  segment.insert(&flow);
}

std::vector<Flow*> FlowTable::list_segment(std::size_t segment_index) const {
  std::vector<Flow*> flows;
  flows.reserve(flows_[segment_index].size());
  for (const Flow::Pointer& flow : flows_[segment_index]) flows.push_back(flow.get());
  return flows;
}

// Bytes 4 to 7 are uniformly distributed in both a flow ID and an endpoint ID.
std::size_t FlowTable::get_segment_index(ByteView id) const {
  return ByteReader(id.subspan(4)).read_u32() & (flows_.size() - 1);
}

}  // namespace sigedge::proxy
