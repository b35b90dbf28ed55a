// The store protocol, which docs/store.md specifies. The side that opened a connection
// sends requests, and the other replies.
#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "protocol/records/flow_record.h"
#include "protocol/timing.h"
#include "store/protocol/key_range.h"
#include "store/protocol/time_label.h"

namespace sigedge::store {

inline constexpr const char* kStoreAlpn = "sigedge-store/2";
// From a store to the stores of its cell's partner.
inline constexpr const char* kCopyAlpn = "sigedge-copy/1";

inline constexpr Duration kOperationTimeout = timing::kStoreOperationTimeout;
// Requests find a failed store sooner than heartbeats would, so an idle client asks rarely.
inline constexpr Duration kClientStatusInterval = 10s;
// For a reply from the partner, which paces its reading.
inline constexpr Duration kCopyTimeout = 10s;
// The most records, flow IDs or digests in one message.
inline constexpr std::size_t kMaxBatchSize = 1024;

// Chosen by the requester and echoed in the reply.
using RequestId = std::uint64_t;

struct StatusRequest {
  static constexpr std::uint8_t kTag = 0;

  std::optional<ClusterTime> cluster_time;  // The requester's, if it has one.
  std::string client_name;                  // Not encoded: the store takes it from the certificate.
  bool is_from_store = false;               // The same.
  TimeLabel label;                          // In extensions.
};

struct WriteRequest {
  static constexpr std::uint8_t kTag = 1;

  std::vector<RequestId> ids;  // One for each record.
  std::vector<SealedRecord> records;
};

struct ReadRequest {
  static constexpr std::uint8_t kTag = 2;

  std::vector<RequestId> ids;  // One for each flow ID.
  std::vector<FlowId> flow_ids;
};

// Only stores may send the next four. A MapOffer has no reply.
struct MapOffer {
  static constexpr std::uint8_t kTag = 3;

  std::shared_ptr<const PartitionMap> map;
};

// Asks for the digests of the children of `range`, restricted to `partitions`.
struct DigestRequest {
  static constexpr std::uint8_t kTag = 4;

  RequestId id = 0;
  KeyRange range;
  PartitionSet partitions;
};

// Asks for one page of the bucket of `first`, without the records that the requester has.
struct FetchRequest {
  static constexpr std::uint8_t kTag = 5;

  RequestId id = 0;
  FlowId first;
  std::vector<FlowId> known_flow_ids;  // In order.
};

// Asks for the version of the map on the store's disk.
struct SavedMapRequest {
  static constexpr std::uint8_t kTag = 6;
};

// Only a guest cell's store may send it. The receiver writes the records to their replicas.
struct CopyRequest {
  static constexpr std::uint8_t kTag = 7;

  RequestId id = 0;
  std::vector<SealedRecord> records;
};

struct Request {
  using Body = std::variant<StatusRequest, WriteRequest, ReadRequest, MapOffer, DigestRequest,
                            FetchRequest, SavedMapRequest, CopyRequest>;

  std::uint64_t map_version = 0;
  MonotonicTime sent_at;
  Body body;
  std::optional<CellId> guest_cell;  // Not encoded: the requester's, if it is of another cell.
};

struct ReplicaStatus {
  bool is_ready = false;
  bool is_writable = false;
  bool has_cluster_time = false;  // Otherwise its time is that of its own wall clock.
  PartitionSet serving;           // It has caught up on these, and acknowledges writes.
  // It has caught up on these with every peer and its map is on disk, so a move may copy them.
  PartitionSet copyable;

  friend bool operator==(const ReplicaStatus&, const ReplicaStatus&) = default;
};

// What a store does for its cell's copies in the partner.
struct CopyStatus {
  CellId partner{};
  PartitionSet eligible;  // It could be their sender.
  PartitionSet assigned;  // It is their sender.
  Duration lag{};         // The highest of `assigned`.
};

struct StatusReply {
  static constexpr std::uint8_t kTag = 0;

  ReplicaStatus status;
  ClusterTime time;
  std::shared_ptr<const PartitionMap> map;  // Null unless the requester's is older.
  TimeLabel label;                          // In extensions, as the next one.
  std::optional<CopyStatus> copy_status;
};

enum class Outcome : std::uint8_t {
  kUnavailable = 0,
  kStored = 1,
  kConflict = 2,
  kFound = 3,
  kAbsent = 4,
};

struct OperationResult {
  RequestId id = 0;
  Outcome outcome = Outcome::kUnavailable;
  std::optional<SealedRecord> record;  // Set for kFound.
};

struct WriteReply {
  static constexpr std::uint8_t kTag = 1;

  std::vector<OperationResult> results;
};

struct ReadReply {
  static constexpr std::uint8_t kTag = 2;

  std::vector<OperationResult> results;
};

struct ChildDigest {
  KeyRange range;
  RangeDigest digest;
};

struct DigestReply {
  static constexpr std::uint8_t kTag = 3;

  RequestId id = 0;
  std::vector<ChildDigest> children;  // Those with records, in order.
};

struct FetchReply {
  static constexpr std::uint8_t kTag = 4;

  RequestId id = 0;
  std::vector<SealedRecord> records;
  std::optional<FlowId> next;  // The start of the bucket's next page.
};

struct SavedMapReply {
  static constexpr std::uint8_t kTag = 5;

  std::uint64_t saved_map_version = 0;
};

struct CopyReply {
  static constexpr std::uint8_t kTag = 6;

  RequestId id = 0;
  bool is_stored = false;  // A quorum has each record.
};

struct Reply {
  using Body = std::variant<StatusReply, WriteReply, ReadReply, DigestReply, FetchReply,
                            SavedMapReply, CopyReply>;

  std::uint64_t map_version = 0;  // 0 if the store has no map yet.
  MonotonicTime request_sent_at;
  Body body;
};

Bytes encode_request(const Request& request);
Bytes encode_reply(const Reply& reply);
std::optional<Request> decode_request(ByteView message);
std::optional<Reply> decode_reply(ByteView message);

}  // namespace sigedge::store
