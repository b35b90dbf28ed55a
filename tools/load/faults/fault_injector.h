#pragma once

#include <atomic>
#include <future>
#include <list>
#include <set>

#include "cluster/operations/supervisor.h"
#include "load/calls/kamailio_pool.h"
#include "load/faults/cpu_limiter.h"
#include "load/faults/fault_source.h"
#include "load/network/virtual_network.h"

namespace sigedge::load {

// Carries out node actions on a local cluster, and records when each fault really began and ended.
// It waits for no node: restarts, drains and timed faults continue in poll_operations(). Not
// thread-safe.
class FaultInjector final : public FaultSource {
 public:
  // The arguments must outlive the injector. `network` may be null if the scenario filters no
  // packets, and `core_pool` if it has no calls.
  FaultInjector(const Scenario& scenario, cluster::Supervisor& supervisor, VirtualNetwork* network,
                KamailioPool* core_pool);
  ~FaultInjector() override;

  // Copies the disks that rollback_restart restores. Call it just before time 0.
  Result<> save_disks();
  void set_origin(MonotonicTime origin) { origin_ = origin; }

  Result<> apply_event(const Event& event) override;
  Result<> poll_operations() override;

  // Returns whether a node is starting, joining or draining.
  [[nodiscard]] bool has_running_task() const { return running_task_count_ > 0; }
  // Adds a violation for each node that exited by itself and each operation that failed.
  void report_violations(checker::RunRecord& record);

 private:
  struct Operation {
    std::function<bool()> is_due;
    std::function<Result<>()> complete;
  };

  struct NodeState {
    const cluster::Node* node = nullptr;
    bool is_expected_to_run = false;
    // Incremented to cancel the wait for a process that has been replaced.
    std::atomic<std::size_t> generation = 0;
    std::multiset<double> core_fractions;  // Of the limit_cpu events in progress.
    std::optional<CpuLimiter> cpu_limiter;
  };

  Result<> apply_core_event(std::size_t core_index, const Event& event);
  Result<> set_weight(const Event& event);
  void kill_nodes(const std::vector<NodeId>& nodes);
  Result<> restart_node(const NodeId& node, const Event& event);
  Result<> start_node(const NodeId& node);
  void pause_node(const NodeId& node, Duration duration);
  // For isolations, limits and overloads.
  Result<> apply_timed_event(const Event& event);
  Result<> set_event_active(std::size_t filter_id, const Event& event, bool is_active);
  void update_cpu_limiter(const NodeId& node);
  void drain_node(const NodeId& node);
  void add_node(const NodeId& node);
  void terminate_node(const NodeId& node);

  void schedule_at(RunTime time, std::function<Result<>()> complete);
  // Runs `task` on another thread, and then `complete` in poll_operations().
  void run_task(std::function<Result<>()> task, std::function<void(const Result<>&)> complete);
  // Runs cluster::join_node() or cluster::drain_node() for a store, and then `on_success`.
  void move_partitions(const NodeId& store, Action action, std::function<void()> on_success);

  [[nodiscard]] RunTime read_time() const;
  [[nodiscard]] const cluster::Node& get_node(const NodeId& node) const;
  [[nodiscard]] std::filesystem::path get_saved_disk_path(const NodeId& node) const;
  bool is_running(const NodeId& node) { return supervisor_.find_pid(get_node(node)).has_value(); }

  const Scenario& scenario_;
  cluster::Supervisor& supervisor_;
  VirtualNetwork* network_;
  KamailioPool* core_pool_;
  // By filter ID and core index. Any other event of that node ends its limit.
  std::map<std::pair<std::size_t, std::size_t>, CpuLimiter> core_limiters_;
  MonotonicTime origin_;
  std::map<NodeId, NodeState> nodes_;
  std::vector<std::pair<std::string, std::string>> violations_;  // Rule and example.
  std::size_t running_task_count_ = 0;
  std::size_t filter_count_ = 0;
  // Partition moves run one after another, in the order of their events.
  std::size_t requested_move_count_ = 0;
  std::size_t finished_move_count_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  std::list<Operation> operations_;  // Last, because its tasks use the other members.
};

}  // namespace sigedge::load
