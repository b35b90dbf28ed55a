#pragma once

#include <functional>
#include <map>

#include "protocol/cluster_clock.h"
#include "protocol/records/store_list.h"
#include "store/protocol/store_links.h"
#include "store/replica/write_rate.h"

namespace sigedge::store {

enum class ReadError : std::uint8_t {
  kUnavailable,  // Nothing is known about the record.
  kAbsent,       // Two replicas that have fully caught up lack it (I11).
};
using ReadResult = Result<SealedRecord, ReadError>;
using ReadCallback = std::function<void(ReadResult result)>;
// Success means that the record is on disk on 2 of its 3 replicas (P1).
using WriteCallback = std::function<void(Result<> result)>;
// Receives each sample of a client's clock, as an offset from the monotonic clock.
using TimeCallback = std::function<void(std::uint64_t source_id, Duration offset)>;

struct StoreAccess {
  std::uint16_t unreachable_store_count = 0;  // Of the map's stores that are not lost.
  std::uint16_t unwritable_partition_count = 0;
};

// Writes records to a quorum and reads them from the fastest replica. It performs no I/O and reads
// no clock. `now` must not decrease between calls. Not thread-safe.
//
// Each operation's callback is invoked once, at the latest soon after kOperationTimeout, and never
// from inside write_record() or read_record(). A callback may start further operations.
class QuorumClient final : private LinkObserver {
 public:
  // While so many operations wait, a read fails without a request, and at twice as many a write.
  static constexpr std::size_t kMaxOperationCount = 65'536;

  // `output` must outlive the client.
  explicit QuorumClient(LinkOutput& output);

  // Ignores a null or older `map`. After the first, newer maps also arrive from the stores.
  void set_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map) override;
  // Later maps that `store_list` rejects are ignored. Null accepts all.
  void set_store_list(std::shared_ptr<const StoreList> store_list) {
    store_list_ = std::move(store_list);
  }

  void set_time_callback(TimeCallback callback) { on_time_sample_ = std::move(callback); }

  // Requires record.get_size() <= kMaxRecordSize.
  void write_record(MonotonicTime now, SealedRecord record, WriteCallback callback);
  // The record may have expired: stores delete records some time after their expiry.
  void read_record(MonotonicTime now, const FlowId& flow_id, ReadCallback callback);

  // Receives the events of the connections that `output` opens.
  [[nodiscard]] StoreLinks& get_links() { return links_; }

  // Sends the batched requests, hedges reads and fails late operations.
  void handle_timeout(MonotonicTime now);
  // Any call, also to get_links(), can change it. It can be in the past.
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  // Whether enough stores are ready, writable and responsive for some write to succeed.
  [[nodiscard]] bool has_write_quorum(MonotonicTime now) const;
  [[nodiscard]] StoreAccess get_store_access(MonotonicTime now) const;
  // It is set once a store that has cluster time has replied.
  [[nodiscard]] const ClusterClock& get_clock() const { return clock_; }

 private:
  struct Operation {
    SealedRecord record;  // A read uses only the flow ID.
    std::variant<ReadCallback, WriteCallback> callback;
    MonotonicTime deadline;
    bool may_wait_for_commit = false;
    NodeIndex last_asked = 0;
    MonotonicTime last_asked_at;
    MonotonicTime next_round_at;  // When to ask the replicas that refused again.
    NodeSet asked;                // In this round.
    NodeSet pending;
    NodeSet votes;  // The replicas that stored the record, or for a read, that lack it.
  };
  using Operations = std::map<RequestId, Operation>;

  struct Batch {
    WriteRequest writes;
    ReadRequest reads;
    bool is_urgent = false;              // It is sent at `next_flush_at_`.
    MonotonicTime due_at = kNoDeadline;  // For the store's next commit.
  };

  void handle_link_reply(MonotonicTime now, NodeIndex node, Reply& reply) override;
  void handle_link_failure(MonotonicTime now, NodeIndex node) override;
  [[nodiscard]] std::optional<ClusterTime> get_cluster_time(MonotonicTime now) const override;
  [[nodiscard]] TimeLabel get_time_label(MonotonicTime now) const override;

  [[nodiscard]] bool is_partition_writable(MonotonicTime now, std::size_t index) const;
  void add_time_sample(MonotonicTime now, NodeIndex node, ClusterTime time, TimeLabel label);
  void start_operation(MonotonicTime now, Operation operation);
  // Asks replicas that have not been asked in this round. Returns false if there is none.
  bool ask_replicas(MonotonicTime now, RequestId id, Operation& operation);
  // Returns when retry_operations() may have to act on `operation`.
  [[nodiscard]] MonotonicTime get_retry_time(const Operation& operation) const;
  void queue_request(MonotonicTime now, NodeIndex node, RequestId id, Operation& operation);
  void flush_due_batches(MonotonicTime now);
  void flush_batch(MonotonicTime now, NodeIndex node);
  void handle_result(MonotonicTime now, NodeIndex node, OperationResult& result);
  void retry_operations(MonotonicTime now);
  void finish_operation(Operations::iterator entry, Outcome outcome);
  static void invoke_callback(Operation& operation, Outcome outcome);

  StoreLinks links_;
  std::shared_ptr<const StoreList> store_list_;
  ClusterClock clock_;
  TimeCallback on_time_sample_;
  TimeLabel time_label_{.generation =
                            TimeGeneration()};  // Of the latest reply that agreed with `clock_`.
  Duration labelled_offset_{};                  // Of that reply.
  std::array<std::vector<NodeIndex>, kPartitionCount> holders_;
  std::vector<Batch> batches_;  // By NodeIndex.
  WriteRate write_rate_;
  MonotonicTime next_flush_at_;
  Operations operations_;
  std::vector<Operation> refused_;  // They exceeded kMaxOperationCount.
  RequestId next_id_ = 1;
  MonotonicTime next_retry_at_ = kNoDeadline;
  MonotonicTime min_retry_at_;
  MonotonicTime next_link_check_at_;
};

}  // namespace sigedge::store
