#include "store/disk/record_listing.h"

#include "store/disk/record_database.h"
#include "store/protocol/store_channels.h"
#include "store/replica/sync_session.h"

namespace sigedge::store {
namespace {

// Syncs with each store as a replica would, onto a Storage that only visits the records. The
// digests of what it has seen keep it from fetching a bucket again from the other replicas.
class ClusterLister final : private Storage, private LinkObserver {
 public:
  ClusterLister(const PartitionMap& map, std::shared_ptr<const net::TlsContext> tls_context,
                const RecordVisitor& visit_record)
      : visit_record_(visit_record),
        channels_(loop_, std::move(tls_context), [] {}),
        links_("", 1s, channels_, *this),
        queue_(*this, {}) {
    channels_.set_links(links_);
    links_.set_map(net::read_monotonic_time(), std::make_shared<const PartitionMap>(map));
  }

  // Returns whether every record of `node` has been visited.
  bool list_store(NodeIndex node, ClusterTime min_creation_time) {
    const StoreLink& link = links_.get_link(node);
    while (link.state == LinkState::kUnknown) run_loop_once();
    if (!link.status.is_ready) return false;
    session_ = std::make_shared<SyncSession>(
        net::read_monotonic_time(),
        SyncPlan{.partitions = link.status.serving, .min_creation_time = min_creation_time},
        static_cast<Storage&>(*this), queue_, next_request_id_);
    while (session_->get_state() == SyncSession::State::kRunning) {
      const MonotonicTime now = net::read_monotonic_time();
      if (link.state != LinkState::kUp || session_->has_timed_out(now)) return false;
      for (Request::Body& request : session_->take_requests(now)) {
        links_.send_request(now, node, std::move(request));
      }
      run_loop_once();
    }
    return session_->get_state() == SyncSession::State::kFinished;
  }

 private:
  void run_loop_once() {
    loop_.run_once(100ms);
    links_.check_links(net::read_monotonic_time());
    while (std::exchange(has_pending_commit_, false)) queue_.handle_commit(true);
  }

  [[nodiscard]] Result<std::vector<std::optional<SealedRecord>>> read_records(
      std::span<const FlowId> flow_ids) const override {
    return std::vector<std::optional<SealedRecord>>(flow_ids.size());
  }
  [[nodiscard]] Result<std::vector<SealedRecord>> scan_bucket(
      const FlowId& /*first*/, std::size_t /*max_count*/) const override {
    return std::vector<SealedRecord>();
  }
  void start_commit(std::shared_ptr<const Commit> commit) override {
    for (const SealedRecord& record : commit->records) visit_record_(record);
    has_pending_commit_ = true;
  }

  void handle_link_reply(MonotonicTime now, NodeIndex /*node*/, Reply& reply) override {
    if (session_) session_->handle_reply(now, reply);
  }
  void set_map(MonotonicTime /*now*/, std::shared_ptr<const PartitionMap> /*map*/) override {}
  void handle_link_failure(MonotonicTime /*now*/, NodeIndex /*node*/) override {}
  [[nodiscard]] std::optional<ClusterTime> get_cluster_time(MonotonicTime /*now*/) const override {
    return std::nullopt;
  }

  const RecordVisitor& visit_record_;
  net::EventLoop loop_;
  StoreChannels channels_;
  StoreLinks links_;
  CommitQueue queue_;
  std::shared_ptr<SyncSession> session_;
  RequestId next_request_id_ = 1;
  bool has_pending_commit_ = false;
};

}  // namespace

Result<> list_records(const std::string& data_directory, const RecordVisitor& visit_record) {
  const auto database = RecordDatabase::open(data_directory, RecordDatabase::Access::kReadOnly);
  if (!database) return Error{database.error().message};
  const DatabaseResult<> scanned = (*database)->scan_records({}, [&](const SealedRecord& record) {
    visit_record(record);
    return true;
  });
  if (!scanned) return Error{scanned.error().message};
  return {};
}

Result<> list_cluster_records(const PartitionMap& map,
                              std::shared_ptr<const net::TlsContext> tls_context,
                              const RecordVisitor& visit_record, ClusterTime min_creation_time) {
  ClusterLister lister(map, std::move(tls_context), visit_record);
  NodeSet listed;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    listed[node] = lister.list_store(static_cast<NodeIndex>(node), min_creation_time);
  }
  for (const Partition& partition : map.partitions) {
    if (partition.is_quorum(listed)) continue;
    return make_error(
        "cannot list records: {} of {} stores answered, expected {} of each partition",
        listed.count(), map.nodes.size(), kQuorumSize);
  }
  return {};
}

}  // namespace sigedge::store
