#pragma once

#include "simulator/world.h"

namespace sigedge::simulator {

// Starts faults and membership changes. Every fault ends by itself, at `end_time` at the latest.
class FaultInjector {
 public:
  // It must live until the simulation ends.
  FaultInjector(World& world, Duration end_time);

  // Starts one fault or change of any kind.
  void inject_any_fault();
  // Starts one fault or change that affects the stores.
  void inject_store_fault();
  // Starts one fault of a phone's link.
  void inject_access_fault();
  // Interrupts a phone's link for 1 to 4 s, unless it has had an outage.
  void start_radio_gap();
  // No phone reaches any proxy for `duration`, regardless of `end_time`.
  void isolate_phones(Duration duration);
  // Each is back within 500 ms.
  void restart_proxies();
  // The same, but each returns on another's address.
  void exchange_proxy_addresses();
  // Each affects a proxy that serves a phone, most of the time.
  void fail_proxy() { fail_proxy(choose_serving_proxy()); }
  void fail_two_proxies();
  void cut_trunk();
  void fail_zone(std::span<const Role> roles);
  void cut_off_zone();  // From the other zones, but not from phones.
  // A cell crashes, pauses, or is cut off from phones, from the other cell or from both.
  void fail_cell();
  // Cuts the link between two nodes.
  void cut_one_link();
  // Cuts any set of links between nodes, or makes a gateway read its trunks slowly.
  void inject_link_fault();
  // Adds or drains a node, or makes one store, core node or gateway's path to the core fail.
  void change_membership();
  // Starts one fault of the world's ClockHistory, a restart, a restore or a cut.
  void inject_control_fault();
  // Follows the runbook on all stores, or all but one.
  void correct_time();

  [[nodiscard]] Duration get_remaining_time() const {
    return end_time_ - world_.scheduler.get_time();
  }

 private:
  struct Action {
    std::string_view name;
    void (FaultInjector::*method)();
  };

  struct Cut {
    std::string_view direction;  // "->", "<-" or "<->".
    Duration duration{};
  };

  void run_random_action(std::initializer_list<Action> actions);

  // fault_injector.cc
  void crash_any_host();
  void pause_any_host();
  void freeze_proxy();
  void isolate_any_host();
  void restart_role();
  void lose_disk();
  void lose_all_disks();
  void fill_disk();
  void step_wall_clock();
  void stall_watch();
  void fail_core_node();
  void fail_whole_zone();
  void overload_gateway();

  Duration generate_fault_duration();
  void exempt_core_node(const Host& node, Duration duration);
  Host& choose_any_host();
  Host& choose_serving_proxy();
  void fail_proxy(Host& proxy);
  void crash_host(Host& host, Duration duration);
  void isolate_host(Host& host, std::span<const Role> roles, Duration duration);
  void replace_disk(Host& store, const store::MemoryDisk& disk);

  // link_faults.cc
  void divide_network();
  void cut_random_links();
  void partition_host_pair();
  void cut_gateway_from_core();
  Cut generate_cut();
  void cut_off_nodes(const std::function<bool(const Host&)>& is_selected, Cut cut);
  void visit_links(const std::function<void(Host&, Host&)>& visitor);
  void cut_link(Host& left, Host& right, Cut cut);

  // access_faults.cc
  void rebind_phone();
  void restart_phone();
  void clone_phone();
  void block_udp();
  void impair_link();
  void interrupt_link();
  void start_outage(const Host& phone, Duration duration);

  // control_faults.cc
  [[nodiscard]] bool may_restart(const Host& host) const;
  void restart_some_nodes();
  void restore_backup();
  void stop_etcd();
  void disturb_store_clocks();

  // membership_changes.cc
  void add_proxy() { add_node(Role::kProxy); }
  void add_gateway() { add_node(Role::kGateway); }
  void drain_proxy() { drain_node(Role::kProxy); }
  void drain_gateway() { drain_node(Role::kGateway); }
  void drain_proxies();
  void add_node(Role role);
  void drain_node(Role role);
  void add_store();
  void drain_store();
  void replace_lost_store();
  // Returns false if `store` has already left the partition map, or if too few would remain.
  bool remove_store(const Host& store, StoreState state);
  void retire_when_vacated(Host& store);

  World& world_;
  SeededRandom& random_;
  const Duration end_time_;
  // No record survives the loss of two of its disks, so only lose_all_disks() affects any other.
  Host& unreliable_store_;
  std::vector<store::MemoryDisk> disk_snapshots_{
      {}};  // Of `unreliable_store_`; the first is empty.
};

}  // namespace sigedge::simulator
