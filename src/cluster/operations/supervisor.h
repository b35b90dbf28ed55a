#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <set>

#include "cluster/plan/plan.h"

namespace sigedge::cluster {

using Command = std::vector<std::string>;

// Returns null-terminated pointers into `command`, as exec takes them.
std::vector<char*> make_argument_vector(Command& command);

// The child has its own process group, so that a terminal's SIGINT reaches only the supervisor.
Result<pid_t> spawn_process(Command command, const std::filesystem::path& log_path);

// The error says why `node` is unreachable or not ready. Blocks, and is thread-safe.
Result<> check_readiness(const Node& node, Duration timeout = 2s);

struct SupervisorOptions {
  std::string host_name;                     // Empty means the nodes of every host.
  std::filesystem::path sigedge_path;        // The default is "sigedge" beside this executable.
  std::filesystem::path etcd_path = "etcd";  // A bare name is searched in PATH.
  std::string etcd_credential_path;      // If not empty, one PEM file with its certificate and key.
  std::filesystem::path data_directory;  // If set, the plan's data/ becomes a link to it.
  std::filesystem::path log_directory;   // The default is the plan's logs/.
  Duration ready_timeout = 120s;
  // If set, returns the words that precede a node's command, such as {"taskset", "-c", "3"}.
  std::function<Command(const Node&)> get_command_prefix;
  std::function<void(const std::string&)> report_warning = [](const std::string&) {};
  // Polled during waits, which fail once it returns true.
  std::function<bool()> is_cancelled = [] { return false; };
};

// Runs a plan's nodes as child processes, and restarts nothing by itself. A child is killed when
// the thread that started it exits. Not thread-safe.
class Supervisor {
 public:
  Supervisor(Plan plan, SupervisorOptions options);
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  // Kills the remaining children.
  ~Supervisor();

  [[nodiscard]] const Plan& get_plan() const { return plan_; }
  [[nodiscard]] Command make_command(const Node& node) const;
  // Fails if other users can read an etcd member's key. The other roles check their own.
  Result<> check_etcd_key_mode(const Node& node) const;
  // Fails if an etcd member would silently skip a certificate of the node authority.
  Result<> check_etcd_authority(const Node& node) const;

  // Starts the host's nodes except spares, publishes the initial partition map, waits until the
  // nodes are ready, and writes cluster.json. Nodes that have run before do not depend on etcd.
  Result<> start_cluster();
  // Call it after start_cluster() has failed. Returns whether the children should keep running, and
  // has then started the remaining ones: one node's failure must not stop the others of a host.
  bool continue_start();
  // After continue_start(): makes one attempt at the remaining steps of start_cluster().
  Result<> try_finish_start();
  // Makes spares of the nodes that were drained while this host did not run them, and stops them.
  // Fails while etcd does not answer, and does nothing after its first success.
  Result<> stop_drained_nodes();
  // Reads the plan again, and starts the nodes that `sigedge add` activated. After a change
  // of cells.toml, it reloads the others, and stops those of removed cells.
  Result<> start_added_nodes();
  // Sends SIGTERM to all children, and SIGKILL to those that remain after `timeout`.
  void stop_cluster(Duration timeout);

  // Starts or restarts `node`, which must not be running. Does not wait for readiness.
  Result<> start_node(const Node& node);
  // Fails early, with the end of the node's log, if its process exits.
  Result<> wait_until_ready(const Node& node);
  // Does nothing if `node` is not running.
  void send_signal(const Node& node, int signal_number);
  // Sends SIGKILL and waits for the exit. Does nothing if `node` is not running.
  void kill_node(const Node& node);
  // Returns nothing if `node` is not running.
  [[nodiscard]] std::optional<pid_t> find_pid(const Node& node);
  [[nodiscard]] bool has_started(const Node& node) const { return children_.contains(node.name); }

 private:
  struct Child {
    pid_t pid = 0;
    std::size_t activation_count = 0;
    bool is_running = true;
  };

  Result<> start_in_stages();
  Result<> restart_nodes();
  Result<> finish_start(const std::vector<const Node*>& nodes);
  // Runs `action` for each cell that is not in `finished_ids`, and adds those where it succeeds.
  Result<> run_once_per_cell(std::set<CellId>& finished_ids,
                             Result<> (Supervisor::*action)(CellId));
  void apply_cell_changes();
  Result<> publish_maps();
  Result<> publish_map(CellId cell_id);
  Result<> stop_drained_cell_nodes(CellId cell_id);
  // Starts the host's nodes of `roles` that were never started, and returns them.
  Result<std::vector<const Node*>> start_roles(std::initializer_list<Role> roles);
  Result<> start_roles_and_wait(std::initializer_list<Role> roles);
  // Polls `attempt` until it succeeds. Fails with the end of a child's log if that child has
  // exited.
  Result<> poll_while_running(const std::function<Result<>()>& attempt);
  // A member that etcd has removed exits at its next start. The host's nodes use the others.
  [[nodiscard]] bool is_exited_etcd_member(const Node& node);
  Result<> prepare_directories() const;
  Result<> write_process_list() const;
  [[nodiscard]] std::filesystem::path get_log_path(const Node& node) const;

  Plan plan_;
  SupervisorOptions options_;
  std::string cell_map_text_;
  std::set<CellId> published_cell_ids_;
  std::set<CellId> drain_checked_cell_ids_;
  bool has_reported_lost_map_ = false;
  bool is_restart_ = false;                // The host's nodes have run before.
  std::map<std::string, Child> children_;  // By node name.
};

}  // namespace sigedge::cluster
