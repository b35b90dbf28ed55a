#include "proxy/flows/flow_table.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace sigedge::proxy {
namespace {

constexpr std::size_t kMaxSegmentSize = 4096;

}  // namespace

FlowTable::FlowTable(std::size_t max_flow_count)
    : max_flow_count_(max_flow_count),
      flows_(std::bit_ceil(max_flow_count / kMaxSegmentSize),
             decltype(flows_)::value_type(0, {&arena_}, {&arena_})),
      endpoint_flows_(flows_.size(),
                      decltype(endpoint_flows_)::value_type(0, {&arena_}, {&arena_})) {}

FlowTable::~FlowTable() {
  for (const auto& segment : flows_) {
    for (const FlowHandle handle : segment) arena_.destroy_flow(handle);
  }
}

Flow* FlowTable::find_flow(const FlowId& flow_id) const {
  const auto& segment = flows_[get_segment_index(flow_id.bytes)];
  const auto entry = segment.find(flow_id);
  return entry == segment.end() ? nullptr : &arena_.get_flow(*entry);
}

Flow* FlowTable::find_endpoint_flow(const EndpointId& endpoint) const {
  const auto& segment = endpoint_flows_[get_segment_index(endpoint.bytes)];
  const auto entry = segment.find(endpoint);
  return entry == segment.end() ? nullptr : &arena_.get_flow(*entry);
}

Flow* FlowTable::find_superseded_flow(const EndpointId& endpoint) const {
  const auto entry = superseded_flow_ids_.find(endpoint);
  return entry == superseded_flow_ids_.end() ? nullptr : find_flow(entry->second);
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

Flow& FlowTable::insert_flow(const FlowRecord& record) {
  const FlowHandle handle = arena_.create_flow(record);
  const bool is_inserted = flows_[get_segment_index(record.flow_id.bytes)].insert(handle).second;
  SIGEDGE_CHECK(is_inserted);
  ++flow_count_;
  return arena_.get_flow(handle);
}

void FlowTable::erase_flow(Flow& flow) {
  withdraw_endpoint_flow(flow);
  --flow_count_;
  arena_.destroy_flow(flows_[get_segment_index(flow.id.bytes)].extract(flow.id).value());
}

bool FlowTable::offer_endpoint_flow(Flow& flow) {
  auto& segment = endpoint_flows_[get_segment_index(flow.endpoint.bytes)];
  if (const auto entry = segment.find(flow.endpoint); entry != segment.end()) {
    const auto get_precedence = [](const Flow& candidate) {
      return std::pair<bool, ClusterTime>(candidate.has_path, candidate.get_creation_time());
    };
    Flow& previous = arena_.get_flow(*entry);
    const Flow& superseded = get_precedence(flow) <= get_precedence(previous) ? flow : previous;
    if (superseded.has_path) superseded_flow_ids_[flow.endpoint] = superseded.id;
    if (&superseded == &flow) return false;
    previous.is_endpoint_flow = false;
    previous.was_displaced = true;
    flow.hint_index = std::exchange(previous.hint_index, kNoHintIndex);
    segment.erase(entry);
  }
  if (find_superseded_flow(flow.endpoint) == &flow) superseded_flow_ids_.erase(flow.endpoint);
  flow.is_endpoint_flow = true;
  segment.insert(*flows_[get_segment_index(flow.id.bytes)].find(flow.id));
  return true;
}

void FlowTable::withdraw_endpoint_flow(Flow& flow) {
  if (find_superseded_flow(flow.endpoint) == &flow) superseded_flow_ids_.erase(flow.endpoint);
  if (!flow.is_endpoint_flow) return;
  flow.is_endpoint_flow = false;
  endpoint_flows_[get_segment_index(flow.endpoint.bytes)].erase(flow.endpoint);
}

std::vector<Flow*> FlowTable::list_segment(std::size_t segment_index) const {
  std::vector<Flow*> flows;
  flows.reserve(flows_[segment_index].size());
  for (const FlowHandle handle : flows_[segment_index]) {
    flows.push_back(&arena_.get_flow(handle));
    prefetch_memory(flows.back(), sizeof(Flow));
  }
  return flows;
}

// Bytes 4 to 7 are uniformly distributed in both a flow ID and an endpoint ID.
std::size_t FlowTable::get_segment_index(ByteView id) const {
  return ByteReader(id.subspan(4)).read_u32() & (flows_.size() - 1);
}

}  // namespace sigedge::proxy
