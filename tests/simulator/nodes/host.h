#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "fault_model/seeded_random.h"
#include "protocol/routing/cell_map.h"
#include "proxy/flows/address_hint.h"
#include "simulator/network/capacity.h"
#include "simulator/scheduler.h"

namespace sigedge::simulator {

using fault_model::SeededRandom;

enum class Role : std::uint8_t { kPhone, kProxy, kGateway, kStore, kCore };
inline constexpr std::array kRoles = {Role::kPhone, Role::kProxy, Role::kGateway, Role::kStore,
                                      Role::kCore};
inline constexpr std::array kRoleNames = {"phone", "proxy", "gateway", "store", "core"};

class Host;
class Stream;

// A host, and the number of processes that have ended on it.
using ProcessId = std::pair<const Host*, std::uint32_t>;

// Drives a role's production state machines, as its real process does with sockets and timers.
class Process {
 public:
  virtual ~Process() = default;
  // Gateways, stores and core nodes listen for streams. `stream` is the server's end.
  virtual void accept_stream(Stream& /*stream*/) {}
  // Proxies, gateways and stores watch the control plane.
  virtual void update_view() {}
  // Proxies and gateways exit once they have drained.
  virtual void start_drain() {}
};

// A machine, which runs at most one process at a time.
class Host {
 public:
  Host(Scheduler& scheduler, SeededRandom& random, Role role, std::size_t index);

  // `create_process` may already post tasks.
  void start_process(const std::function<std::unique_ptr<Process>()>& create_process);
  // Destroys the process without notifying it, and discards its tasks. Does nothing if none runs.
  void kill_process();
  // If `freezes_clock`, the monotonic clock stops too, as in a suspended virtual machine.
  void pause_process(Duration duration, bool freezes_clock);
  // Nothing that it sends reaches `destination` for `duration`.
  void block_traffic(const Host& destination, Duration duration);
  // A fault of this host has started or ended, or its epoch or registration has changed.
  // Simultaneous calls count as one.
  void record_change() {
    if (std::exchange(changed_at_, scheduler_.get_time()) != scheduler_.get_time()) ++change_count_;
  }

  // Runs `task` in the current process after `delay`, or when the process resumes after that.
  void post_task(Duration delay, Task task);
  void post_periodic_task(Duration interval, Task task);
  // Runs `task` now, or when the process resumes. Requires is_running().
  void deliver_input(Task task);
  void add_exit_hook(Task hook) { exit_hooks_.push_back(std::move(hook)); }

  // Requires is_running().
  template <typename T = Process>
  [[nodiscard]] T& get_process() const {
    return static_cast<T&>(*process_);
  }
  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] std::size_t get_change_count() const { return change_count_; }
  [[nodiscard]] Duration get_stable_time() const { return scheduler_.get_time() - changed_at_; }
  [[nodiscard]] ProcessId get_process_id() const { return {this, process_number_}; }
  [[nodiscard]] MonotonicTime read_clock() const {
    return MonotonicTime(scheduler_.get_time() + clock_offset_);
  }
  [[nodiscard]] bool can_send_to(const Host& other) const {
    return !blocked_destinations.contains(&other);
  }
  [[nodiscard]] bool is_connected_to(const Host& other) const {
    return can_send_to(other) && other.can_send_to(*this);
  }
  // Returns whether a cut of its link to `other` has ended after `time`.
  [[nodiscard]] bool has_reconnected_since(const Host& other, Duration time) const;

  const Role role;
  const std::size_t index;  // Among the hosts of its role.
  const std::string name;
  const std::string zone;
  CellId cell_id{};                                    // Of a phone: its home.
  SocketAddress address;                               // A proxy can return on another proxy's.
  std::multiset<const Host*> blocked_destinations;     // One element per active partition.
  bool is_retired = false;                             // It is leaving, and will not be restarted.
  std::map<std::size_t, proxy::HintSlots> hint_files;  // Of a proxy, by worker index.
  std::array<Capacity, 2> link_capacities;             // Of a proxy: from and to phones.

 private:
  void resume_process();

  Scheduler& scheduler_;
  SeededRandom& random_;
  std::unique_ptr<Process> process_;
  std::uint32_t process_number_ = 0;
  Duration clock_offset_{};
  Duration changed_at_{};
  std::size_t change_count_ = 0;
  std::map<const Host*, Duration> unblocked_at_;
  bool is_paused_ = false;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> deferred_inputs_;
  std::vector<Task> exit_hooks_;
};

// Returns what the distance between the regions of two hosts adds to a packet's delay.
inline Duration get_region_delay(const Host& sender, const Host& receiver) {
  return sender.cell_id == receiver.cell_id ? 0ms : 40ms;
}

// Returns the index of the host that has `address`, among the hosts of its role.
inline std::size_t get_host_index(const SocketAddress& address) {
  return address.ip.bytes[13] << 8 | address.ip.bytes[14];
}

// Calls a state machine's timeout handler at its next deadline, or occasionally before it.
class DeadlineTimer {
 public:
  DeadlineTimer(Host& host, Task handler) : host_(host), handler_(std::move(handler)) {}

  void set_deadline(MonotonicTime deadline);

 private:
  Host& host_;
  Task handler_;
  std::set<MonotonicTime> posted_deadlines_;
};

}  // namespace sigedge::simulator
