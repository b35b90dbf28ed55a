#include "load/calls/kamailio_pool.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/quote.h"
#include "cluster/operations/polling.h"
#include "cluster/plan/core_files.h"
#include "load/run/interruption.h"

namespace sigedge::load {
namespace {

constexpr Duration kCoreStartTimeout = 60s;

Result<> append_line(const std::string& path, std::string_view line) {
  std::ofstream file(path, std::ios::app);
  if (file << line << '\n' << std::flush) return {};
  return make_error("cannot append to {}: {}", path, net::describe_errno(errno));
}

}  // namespace

std::vector<std::string> KamailioPool::list_addresses(const CallSettings& settings) {
  std::vector<std::string> addresses(settings.core_node_count);
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    addresses[index] = to_string(VirtualNetwork::get_core_node_address(settings, index));
  }
  return addresses;
}

void KamailioPool::set_core_addresses(const Scenario& scenario, cluster::PlanOptions& options) {
  options.core_addresses = list_addresses(*scenario.calls);
  for (std::size_t cell_index = 0; cell_index < options.cells.size(); ++cell_index) {
    for (std::size_t index = 0; index < options.core_addresses.size(); ++index) {
      if (scenario.calls->get_core_region(index) == scenario.topology.get_cell_region(cell_index))
        options.cells[cell_index].core_addresses.push_back(options.core_addresses[index]);
    }
  }
}

Result<std::unique_ptr<KamailioPool>> KamailioPool::start(const CallSettings& settings,
                                                          const cluster::Plan& plan,
                                                          const VirtualNetwork& network) {
  Result<net::UdpSocket> socket =
      net::UdpSocket::bind({VirtualNetwork::get_core_ip()}, {.receive_buffer_size = 16 << 20});
  if (!socket) return socket.error();
  std::unique_ptr<KamailioPool> pool(new KamailioPool(settings, plan, network, *std::move(socket)));
  std::filesystem::create_directories(plan.directory / "logs");
  // Lets kill_node() wait for Kamailio itself, whose ports a restart needs.
  prctl(PR_SET_CHILD_SUBREAPER, 1);

  for (std::size_t index = 0; index < settings.core_node_count; ++index) {
    Result<> result = pool->configure_node(index);
    if (result) result = pool->start_node(index);
    if (!result) return result.error();
    result = cluster::poll_until_success([&] { return pool->set_maintenance(index, false); },
                                         kCoreStartTimeout,
                                         [&] { return is_interrupted() || !pool->check_nodes(); });
    if (!result) return result.error();
  }
  return pool;
}

KamailioPool::KamailioPool(const CallSettings& settings, const cluster::Plan& plan,
                           const VirtualNetwork& network, net::UdpSocket voicemail_socket)
    : settings_(settings),
      plan_(plan),
      network_(network),
      voicemail_(std::move(voicemail_socket)),
      pids_(settings.core_node_count) {}

KamailioPool::~KamailioPool() {
  for (std::size_t index = 0; index < pids_.size(); ++index) kill_node(index);
}

// In a PID namespace, Kamailio's workers cannot outlive its main process, or this one.
Result<> KamailioPool::start_node(std::size_t core_index) {
  if (is_started(core_index)) return {};
  const std::string directory = cluster::get_core_directory(plan_, core_index);
  cluster::Command command = network_.get_core_command_prefix(core_index);
  command.insert(command.end(),
                 {"setpriv", "--pdeathsig", "KILL", "unshare", "--pid", "--kill-child"});
  command.insert(command.end(),
                 {"/usr/sbin/kamailio", "-DD", "-E", "-f" + directory + "/kamailio.cfg",
                  "-Y" + directory, fmt::format("-n{}", settings_.core_process_count),
                  fmt::format("-m{}", settings_.core_memory_mb), "-xtlsf", "--log-engine=json:M"});
  const Result<pid_t> pid = cluster::spawn_process(std::move(command), get_log_path(core_index));
  if (!pid) return pid.error();
  pids_[core_index] = *pid;
  return {};
}

void KamailioPool::kill_node(std::size_t core_index) {
  if (!is_started(core_index)) return;
  send_signal(core_index, SIGKILL);
  const pid_t group_id = std::exchange(pids_[core_index], 0);
  while (waitpid(-group_id, nullptr, 0) > 0) {
  }
}

void KamailioPool::send_signal(std::size_t core_index, int signal_number) const {
  if (is_started(core_index)) killpg(pids_[core_index], signal_number);
}

Result<> KamailioPool::set_maintenance(std::size_t core_index, bool is_in_maintenance) const {
  const std::string directory = cluster::get_core_directory(plan_, core_index);
  const Result<pid_t> pid =
      cluster::spawn_process({"/usr/sbin/kamcmd", "-s", "unix:" + directory + "/kamailio_ctl",
                              "cfg.set", "sigedge", "maintenance", is_in_maintenance ? "1" : "0"},
                             get_log_path(core_index));
  if (!pid) return pid.error();
  int status = 0;
  if (waitpid(*pid, &status, 0) == *pid && status == 0) return {};
  return make_error("core:{} does not answer kamcmd; see {}", core_index,
                    get_log_path(core_index).string());
}

Result<> KamailioPool::check_nodes() {
  for (std::size_t index = 0; index < pids_.size(); ++index) {
    if (!is_started(index) || waitpid(pids_[index], nullptr, WNOHANG) == 0) continue;
    pids_[index] = 0;
    return make_error("core:{} exited by itself; see {}", index, get_log_path(index).string());
  }
  return {};
}

// The plan expects each node's directory to be its host's /etc/kamailio.
Result<> KamailioPool::configure_node(std::size_t core_index) const {
  const std::filesystem::path directory = cluster::get_core_directory(plan_, core_index);
  const std::string list_path = directory / "dispatcher.list";
  const Result<> appended =
      append_line(list_path, fmt::format("4 sip:{} 8", to_string(voicemail_.get_address())));
  if (!appended) return appended;
  return append_line(
      directory / "node.cfg",
      fmt::format(R"(modparam("dispatcher", "list_file", {}))", quote_text(list_path)));
}

std::filesystem::path KamailioPool::get_log_path(std::size_t core_index) const {
  return plan_.directory / "logs" / fmt::format("core-{}.log", core_index);
}

}  // namespace sigedge::load
