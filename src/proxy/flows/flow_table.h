#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "base/prefetch.h"
#include "protocol/flow_id.h"
#include "proxy/flows/flow_arena.h"

namespace sigedge::proxy {

// A worker's resident flows, indexed by flow ID and by endpoint. Each index is split into segments
// that grow independently, so that neither a rehash nor a sweep stalls the worker.
class FlowTable {
 public:
  explicit FlowTable(std::size_t max_flow_count);
  FlowTable(const FlowTable&) = delete;
  FlowTable& operator=(const FlowTable&) = delete;
  ~FlowTable();

  [[nodiscard]] Flow* find_flow(const FlowId& flow_id) const;
  [[nodiscard]] Flow* find_endpoint_flow(const EndpointId& endpoint) const;
  // Returns the flow with a path that most recently lost `endpoint` to a better one, or nullptr.
  [[nodiscard]] Flow* find_superseded_flow(const EndpointId& endpoint) const;

  // Starts to load the flows into the cache, so that their cache misses overlap.
  void prefetch_flows(std::span<const FlowId> flow_ids) const;
  void prefetch_endpoint_flows(std::span<const EndpointId> endpoints) const;

  // Requires !is_full(), and that no resident flow has the same ID.
  Flow& insert_flow(const FlowRecord& record);
  void erase_flow(Flow& flow);

  // Makes `flow` its endpoint's flow, unless that has a better one. A flow with a validated path is
  // better than one without, so that a renewal interrupts nothing; otherwise the newest wins.
  // Returns whether it did; `flow` then has the hint slot of its predecessor.
  bool offer_endpoint_flow(Flow& flow);
  // Leaves the endpoint without a flow, if `flow` is its flow.
  void withdraw_endpoint_flow(Flow& flow);

  [[nodiscard]] std::size_t get_flow_count() const { return flow_count_; }
  [[nodiscard]] bool is_full() const { return flow_count_ >= max_flow_count_; }

  [[nodiscard]] std::size_t get_segment_count() const { return flows_.size(); }
  [[nodiscard]] std::vector<Flow*> list_segment(std::size_t segment_index) const;

 private:
  // A lookup key that equals nothing. Comparing a flow with it prefetches the flow, whereas
  // comparing IDs would wait for it.
  template <typename Id>
  struct PrefetchKey {
    const Id& id;
  };

  // Hashes and compares handles by a field of their flows, so that a slot takes 4 bytes.
  template <typename Id, Id Flow::*Field>
  struct FieldTraits {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): required by Abseil.

    static const Id& get_id(const Id& id) { return id; }
    static const Id& get_id(const PrefetchKey<Id>& key) { return key.id; }
    [[nodiscard]] const Id& get_id(FlowHandle handle) const {
      return arena->get_flow(handle).*Field;
    }
    std::size_t operator()(const auto& value) const { return absl::HashOf(get_id(value)); }
    bool operator()(const auto& left, const auto& right) const {
      return get_id(left) == get_id(right);
    }
    bool operator()(FlowHandle handle, const PrefetchKey<Id>& /*key*/) const {
      prefetch_memory(&arena->get_flow(handle), sizeof(Flow));
      return false;
    }

    const FlowArena* arena = nullptr;
  };
  template <typename Id, Id Flow::*Field>
  using Segment = absl::flat_hash_set<FlowHandle, FieldTraits<Id, Field>, FieldTraits<Id, Field>>;

  template <typename Id>
  void prefetch_entries(const auto& segments, std::span<const Id> ids) const;
  [[nodiscard]] std::size_t get_segment_index(ByteView id) const;

  std::size_t max_flow_count_;
  std::size_t flow_count_ = 0;
  FlowArena arena_;
  std::vector<Segment<FlowId, &Flow::id>> flows_;
  std::vector<Segment<EndpointId, &Flow::endpoint>> endpoint_flows_;
  absl::btree_map<EndpointId, FlowId> superseded_flow_ids_;
};

}  // namespace sigedge::proxy
