#include "load/faults/fault_injector.h"

#include <sys/wait.h>

#include <csignal>

#include "cluster/operations/operations.h"
#include "cluster/operations/polling.h"
#include "load/faults/disk_faults.h"
#include "net/clock.h"

namespace sigedge::load {

using checker::Fault;
using checker::FaultKind;

FaultInjector::FaultInjector(const Scenario& scenario, cluster::Supervisor& supervisor,
                             VirtualNetwork* network, KamailioPool* core_pool)
    : FaultSource(scenario),
      scenario_(scenario),
      supervisor_(supervisor),
      network_(network),
      core_pool_(core_pool) {
  for (const cluster::Node& node : supervisor.get_plan().nodes) {
    NodeState& state = nodes_[{node.role, node.index}];
    state.node = &node;
    state.is_expected_to_run = supervisor.has_started(node);
  }
}

FaultInjector::~FaultInjector() { is_cancelled_ = true; }

Result<> FaultInjector::save_disks() {
  for (const Event& event : scenario_.events) {
    if (event.action != Action::kRollbackRestart) continue;
    for (const NodeId& id : event.nodes) {
      const cluster::Node& node = get_node(id);
      const auto directory = supervisor_.get_plan().get_data_directory(node);
      const std::optional<pid_t> pid = supervisor_.find_pid(node);
      if (!directory || !pid || std::filesystem::exists(get_saved_disk_path(id))) continue;
      // The copy of a stopped process's files is what a crash at this instant would leave.
      supervisor_.send_signal(node, SIGSTOP);
      siginfo_t status;
      waitid(P_PID, *pid, &status, WSTOPPED | WEXITED | WNOWAIT);
      const Result<> copied = replace_directory(get_saved_disk_path(id), *directory);
      supervisor_.send_signal(node, SIGCONT);
      if (!copied) return copied;
    }
  }
  return {};
}

Result<> FaultInjector::apply_event(const Event& event) {
  if (event.action == Action::kIsolate || event.action == Action::kLimitPacketRate ||
      event.action == Action::kLimitCpu || event.action == Action::kOverload) {
    return apply_timed_event(event);
  }
  if (event.action == Action::kSetWeight) return set_weight(event);
  if (event.action == Action::kKill || event.is_restart()) kill_nodes(event.nodes);
  for (const std::size_t core_index : event.core_indexes) {
    if (Result<> applied = apply_core_event(core_index, event); !applied) return applied;
  }
  for (const NodeId& node : event.nodes) {
    if (event.is_restart()) {
      if (Result<> restarted = restart_node(node, event); !restarted) return restarted;
    } else if (event.action == Action::kPause) {
      pause_node(node, event.duration);
    } else if (event.action == Action::kDrain) {
      drain_node(node);
    } else if (event.action == Action::kAdd) {
      add_node(node);
    } else if (event.action == Action::kDropPageCache) {
      drop_page_cache(*supervisor_.get_plan().get_data_directory(get_node(node)));
    }
  }
  return {};
}

Result<> FaultInjector::poll_operations() {
  for (auto operation = operations_.begin(); operation != operations_.end();) {
    if (!operation->is_due()) {
      ++operation;
      continue;
    }
    if (Result<> result = operation->complete(); !result) return result;
    operation = operations_.erase(operation);
  }

  for (auto& [node, state] : nodes_) {
    if (!state.is_expected_to_run || is_running(node)) continue;
    state.is_expected_to_run = false;
    ++state.generation;
    // An etcd member that has lost its disk refuses to rejoin, by design.
    if (node.role == Role::kControl) continue;
    violations_.emplace_back(
        "a node exited by itself",
        fmt::format("{} at {:.3f} s", get_node(node).name, checker::to_seconds(read_time())));
  }
  return core_pool_ != nullptr ? core_pool_->check_nodes() : Result<>();
}

void FaultInjector::report_violations(checker::RunRecord& record) {
  for (const auto& [rule, example] : violations_) record.add_violation(rule, example);
  if (finished_move_count_ < requested_move_count_) {
    record.add_violation(
        "a store was still joining or draining at the end of the run",
        fmt::format("{} of {} changes finished", finished_move_count_, requested_move_count_));
  }
}

// No promise about messages depends on a core node, so its faults are not recorded.
Result<> FaultInjector::apply_core_event(std::size_t core_index, const Event& event) {
  std::erase_if(core_limiters_,
                [&](const auto& entry) { return entry.first.second == core_index; });
  if (event.action == Action::kKill || event.is_restart()) core_pool_->kill_node(core_index);
  if (!core_pool_->is_started(core_index)) {
    const bool starts_node = event.is_restart() || event.action == Action::kAdd;
    return starts_node ? core_pool_->start_node(core_index) : Result<>();
  }
  if (event.action != Action::kPause) {
    return core_pool_->set_maintenance(core_index, event.action == Action::kDrain);
  }
  core_pool_->send_signal(core_index, SIGSTOP);
  schedule_at(read_time() + event.duration, [this, core_index]() -> Result<> {
    core_pool_->send_signal(core_index, SIGCONT);
    return {};
  });
  return {};
}

Result<> FaultInjector::set_weight(const Event& event) {
  cluster::Plan plan = supervisor_.get_plan();
  const Result<> updated = cluster::update_plan(plan, [&]() -> Result<> {
    plan.options.cells[event.cell_index].weight = event.weight;
    return {};
  });
  for (const NodeId& node : event.nodes) supervisor_.send_signal(get_node(node), SIGHUP);
  return updated;
}

// Sends every signal before it waits for any exit, so that a zone fails at one instant.
void FaultInjector::kill_nodes(const std::vector<NodeId>& nodes) {
  for (const NodeId& node : nodes) {
    nodes_[node].is_expected_to_run = false;
    ++nodes_[node].generation;
    if (!is_running(node)) continue;
    const RunTime start = read_time();
    supervisor_.send_signal(get_node(node), SIGKILL);
    add_fault({node, FaultKind::kCrash, {start}, checker::kAllPeers, {read_time()}});
  }
  if (on_faults_added) on_faults_added();
}

Result<> FaultInjector::restart_node(const NodeId& node, const Event& event) {
  supervisor_.kill_node(get_node(node));
  const auto directory = supervisor_.get_plan().get_data_directory(get_node(node));
  if (event.action == Action::kWipeRestart) {
    // For a proxy, this tells the checker that its address hints are gone.
    if (node.role == Role::kProxy) add_fault({node, FaultKind::kDiskLoss, {read_time()}});
    const Result<> removed =
        replace_directory(supervisor_.get_plan().get_state_directory(get_node(node)), "");
    if (!removed) return removed;
  }
  if (directory && event.loses_disk()) {
    add_fault({node, FaultKind::kDiskLoss, {read_time()}});
    const Result<> replaced = replace_directory(
        *directory, event.action == Action::kRollbackRestart ? get_saved_disk_path(node) : "");
    if (!replaced) return replaced;
  }
  return start_node(node);
}

Result<> FaultInjector::start_node(const NodeId& node) {
  using enum FaultKind;
  for (Fault* fault : find_open_faults(node, {kCrash, kPause})) {
    fault->confirmed_interval.end = std::min(fault->confirmed_interval.end, read_time());
    if (fault->kind == kPause) fault->interval.end = read_time();
  }
  if (Result<> started = supervisor_.start_node(get_node(node)); !started) return started;
  update_cpu_limiter(node);

  NodeState& state = nodes_[node];
  state.is_expected_to_run = true;
  const auto is_obsolete = [this, &state, generation = ++state.generation] {
    return is_cancelled_ || state.generation != generation;
  };
  const auto check_node = [this, node] { return cluster::check_readiness(get_node(node), 500ms); };
  run_task([=] { return cluster::poll_until_success(check_node, 24h, is_obsolete); },
           [=, this](const Result<>& ready) {
             if (!ready || is_obsolete()) return;
             for (Fault* fault : find_open_faults(node, {kCrash, kDiskLoss, kAbsence})) {
               fault->interval.end = read_time();
             }
           });
  return {};
}

void FaultInjector::pause_node(const NodeId& node, Duration duration) {
  if (!is_running(node)) return;
  nodes_[node].cpu_limiter.reset();
  const RunTime start = read_time();
  supervisor_.send_signal(get_node(node), SIGSTOP);
  const std::size_t index =
      add_fault({node, FaultKind::kPause, {start}, checker::kAllPeers, {read_time()}});
  schedule_at(start + duration, [=, this]() -> Result<> {
    Fault& fault = get_fault(index);
    fault.interval.end = fault.confirmed_interval.end = std::min(fault.interval.end, read_time());
    if (find_open_faults(node, {FaultKind::kPause}).empty()) {
      supervisor_.send_signal(get_node(node), SIGCONT);
      update_cpu_limiter(node);
    }
    return {};
  });
}

Result<> FaultInjector::apply_timed_event(const Event& event) {
  const std::size_t filter_id = filter_count_++;
  const std::size_t first_index = get_faults().size();
  const RunTime start = read_time();
  if (Result<> added = set_event_active(filter_id, event, true); !added) return added;
  add_timed_faults(event, {start}, {read_time()});
  schedule_at(start + event.duration, [=, this, end_index = get_faults().size()] {
    const RunTime repair_time = read_time();
    Result<> ended = set_event_active(filter_id, event, false);
    for (std::size_t index = first_index; index < end_index; ++index) {
      get_fault(index).confirmed_interval.end = repair_time;
      get_fault(index).interval.end = read_time();
    }
    return ended;
  });
  return {};
}

Result<> FaultInjector::set_event_active(std::size_t filter_id, const Event& event,
                                         bool is_active) {
  if (event.action == Action::kOverload) return {};
  if (event.queue_delay != 0s) return network_->set_queues(event, is_active);
  if (event.action != Action::kLimitCpu) {
    return is_active ? network_->add_filter(filter_id, event)
                     : VirtualNetwork::remove_filter(filter_id);
  }
  for (const NodeId& node : event.nodes) {
    std::multiset<double>& core_fractions = nodes_[node].core_fractions;
    if (is_active) {
      core_fractions.insert(event.core_fraction);
    } else {
      core_fractions.extract(event.core_fraction);
    }
    update_cpu_limiter(node);
  }
  for (const std::size_t core_index : event.core_indexes) {
    if (!is_active) {
      core_limiters_.erase({filter_id, core_index});
    } else if (core_pool_->is_started(core_index)) {
      core_limiters_.try_emplace({filter_id, core_index}, -core_pool_->get_group_id(core_index),
                                 event.core_fraction);
    }
  }
  return {};
}

void FaultInjector::update_cpu_limiter(const NodeId& node) {
  NodeState& state = nodes_[node];
  state.cpu_limiter.reset();
  const std::optional<pid_t> pid = supervisor_.find_pid(get_node(node));
  if (pid && !state.core_fractions.empty() && find_open_faults(node, {FaultKind::kPause}).empty()) {
    state.cpu_limiter.emplace(*pid, *state.core_fractions.begin());
  }
}

void FaultInjector::drain_node(const NodeId& node) {
  add_fault({node, FaultKind::kAbsence, {read_time()}});
  if (node.role != Role::kStore) {
    terminate_node(node);
    return;
  }
  operations_.push_back(
      {[this, move_index = requested_move_count_++] { return finished_move_count_ == move_index; },
       [this, node]() -> Result<> {
         // The store exits by itself once its partitions have moved.
         nodes_[node].is_expected_to_run = false;
         move_partitions(node, Action::kDrain, [this, node] { terminate_node(node); });
         return {};
       }});
}

// A node that is still draining is started again once it has exited.
void FaultInjector::add_node(const NodeId& node) {
  const bool is_store = node.role == Role::kStore;
  const std::size_t move_index = is_store ? requested_move_count_++ : 0;
  const auto is_due = [=, this] {
    return finished_move_count_ >= move_index &&
           (nodes_[node].is_expected_to_run || !is_running(node));
  };
  operations_.push_back({is_due, [=, this] {
                           Result<> started = is_running(node) ? Result<>() : start_node(node);
                           if (is_store) move_partitions(node, Action::kAdd, [] {});
                           return started;
                         }});
}

void FaultInjector::terminate_node(const NodeId& node) {
  nodes_[node].is_expected_to_run = false;
  ++nodes_[node].generation;
  supervisor_.send_signal(get_node(node), SIGTERM);
}

void FaultInjector::schedule_at(RunTime time, std::function<Result<>()> complete) {
  operations_.push_back({[this, time] { return read_time() >= time; }, std::move(complete)});
}

void FaultInjector::run_task(std::function<Result<>()> task,
                             std::function<void(const Result<>&)> complete) {
  ++running_task_count_;
  const std::shared_future<Result<>> result = std::async(std::launch::async, std::move(task));
  operations_.push_back({[result] { return result.wait_for(0s) == std::future_status::ready; },
                         [this, result, complete = std::move(complete)]() -> Result<> {
                           --running_task_count_;
                           complete(result.get());
                           return {};
                         }});
}

void FaultInjector::move_partitions(const NodeId& store, Action action,
                                    std::function<void()> on_success) {
  const auto operation = action == Action::kAdd ? cluster::join_node : cluster::drain_node;
  run_task(
      [=, this] {
        return operation(supervisor_.get_plan().select_cell(get_node(store).cell_id),
                         get_node(store),
                         {.is_cancelled = [this] { return is_cancelled_.load(); }});
      },
      [this, on_success = std::move(on_success)](const Result<>& result) {
        ++finished_move_count_;
        if (result) return on_success();
        violations_.emplace_back("a store could not be added or drained", result.error().message);
      });
}

RunTime FaultInjector::read_time() const { return net::read_monotonic_time() - origin_; }

const cluster::Node& FaultInjector::get_node(const NodeId& node) const {
  return *nodes_.at(node).node;
}

std::filesystem::path FaultInjector::get_saved_disk_path(const NodeId& node) const {
  return supervisor_.get_plan().get_data_directory(get_node(node))->concat(".saved");
}

}  // namespace sigedge::load
