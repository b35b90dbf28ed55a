#pragma once

#include "cluster/operations/supervisor.h"
#include "load/calls/call_voicemail.h"
#include "load/network/virtual_network.h"

namespace sigedge::load {

// The SIP core of a scenario with calls: a Kamailio node in each core namespace, with the
// configuration that the plan has for it, and a voicemail server. Not thread-safe.
class KamailioPool {
 public:
  // Returns HOST:PORT of each node.
  static std::vector<std::string> list_addresses(const CallSettings& settings);
  // Gives each cell the core nodes of its region.
  static void set_core_addresses(const Scenario& scenario, cluster::PlanOptions& options);
  // Returns once every node is running. The arguments must outlive the pool.
  static Result<std::unique_ptr<KamailioPool>> start(const CallSettings& settings,
                                                     const cluster::Plan& plan,
                                                     const VirtualNetwork& network);
  KamailioPool(const KamailioPool&) = delete;
  KamailioPool& operator=(const KamailioPool&) = delete;
  ~KamailioPool();

  // Does nothing if the node is running. It starts with no registration.
  Result<> start_node(std::size_t core_index);
  // Both act on all processes of the node, and do nothing if it is not running.
  void kill_node(std::size_t core_index);
  void send_signal(std::size_t core_index, int signal_number) const;
  // In maintenance, a node answers probes and new requests with 503.
  Result<> set_maintenance(std::size_t core_index, bool is_in_maintenance) const;

  [[nodiscard]] bool is_started(std::size_t core_index) const { return pids_[core_index] != 0; }
  [[nodiscard]] pid_t get_group_id(std::size_t core_index) const { return pids_[core_index]; }
  // Fails if a node has exited by itself.
  Result<> check_nodes();

 private:
  KamailioPool(const CallSettings& settings, const cluster::Plan& plan,
               const VirtualNetwork& network, net::UdpSocket voicemail_socket);

  Result<> configure_node(std::size_t core_index) const;
  [[nodiscard]] std::filesystem::path get_log_path(std::size_t core_index) const;

  const CallSettings& settings_;
  const cluster::Plan& plan_;
  const VirtualNetwork& network_;
  VoicemailServer voicemail_;
  std::vector<pid_t> pids_;  // Of each node's process group; 0 if it is not running.
};

}  // namespace sigedge::load
