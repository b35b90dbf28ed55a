// The requests that need no mutable replica state, so that any number of threads can answer them.
#pragma once

#include "store/disk/storage.h"
#include "store/protocol/messages.h"

namespace sigedge::store {

// As CopyStatus, with a time instead of the lag.
struct CopyProgress {
  CellId partner{};
  PartitionSet eligible;
  PartitionSet assigned;
  MonotonicTime copied_until;

  friend bool operator==(const CopyProgress&, const CopyProgress&) = default;
};

struct ReplicaSnapshot {
  std::shared_ptr<const PartitionMap> map;  // Null until the replica has one.
  ReplicaStatus status;
  PartitionSet complete;  // Only for these may it answer kAbsent (I11).
  Duration clock_offset{};
  TimeLabel time_label;
  bool is_time_confirmed = false;  // By a majority of the stores.
  bool needs_client_time = true;
  PartitionSet readable;                      // Only for these may it answer a read.
  bool knows_exclusions = true;               // As in ReplicaOutput.
  std::optional<CopyProgress> copy_progress;  // Set while the cell has a partner.

  [[nodiscard]] std::uint64_t get_map_version() const { return map ? map->version : 0; }
  // Whether the partition has not changed since `map_version` (I12).
  [[nodiscard]] bool is_current(std::size_t partition_index, std::uint64_t map_version) const {
    return map && map->partitions[partition_index].version <= map_version;
  }
  friend bool operator==(const ReplicaSnapshot&, const ReplicaSnapshot&) = default;
};

enum class Requester : std::uint8_t {
  kClient,  // A proxy. It can neither list records nor change the map.
  kStore,   // Another store or an administrator.
};

// Returns nothing if `message` is malformed, or of a kind that `requester` may not send.
std::optional<Request> decode_permitted_request(ByteView message, Requester requester,
                                                std::string_view requester_name = {});

// As decode_permitted_request(), for a store of the cell `guest_cell`. It may ask for the status,
// for the digests of that cell's records, and to store such records.
std::optional<Request> decode_guest_request(ByteView message, CellId guest_cell);

// Returns nothing if `request` is for Replica::handle_request().
std::optional<Reply> answer_query(MonotonicTime now, const ReplicaSnapshot& snapshot,
                                  const Storage& storage, const Request& request);

// `records` has an element for each flow ID of `request`, or none if they were not read.
ReadReply make_read_reply(const ReplicaSnapshot& snapshot, std::uint64_t requester_map_version,
                          const ReadRequest& request,
                          std::vector<std::optional<SealedRecord>> records);
StatusReply make_status_reply(MonotonicTime now, const ReplicaSnapshot& snapshot,
                              const StatusRequest& request, std::uint64_t requester_map_version);

}  // namespace sigedge::store
