#include "cluster/operations/supervisor.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include "cluster/operations/admin_connection.h"
#include "cluster/operations/initial_map.h"
#include "cluster/operations/polling.h"
#include "cluster/plan/cell_files.h"
#include "cluster/plan/certificates.h"
#include "cluster/plan/config_files.h"
#include "cluster/plan/plan_file.h"
#include "net/clock.h"
#include "net/file.h"
#include "net/socket.h"
#include "service/admin_client.h"
#include "service/secret_file.h"

namespace sigedge::cluster {
namespace {

constexpr std::size_t kLogExcerptSize = 1500;
// After it, a restarted host is reported as ready without etcd. Its nodes serve before that.
constexpr Duration kEtcdRestartTimeout = 10s;

bool has_saved_state(const Plan& plan, const std::vector<const Node*>& nodes) {
  return std::ranges::any_of(nodes, [&](const Node* node) {
    return node->role != Role::kControl && !node->is_spare &&
           std::filesystem::exists(
               plan.get_data_directory(*node).value_or(plan.get_state_directory(*node)));
  });
}

std::string read_cell_map_text(const Plan& plan) {
  const Result<std::string> text = net::read_text_file(plan.directory / kCellMapFileName);
  return text ? *text : "";
}

std::string read_log_excerpt(const std::filesystem::path& log_path) {
  const Result<std::string> log = net::read_text_file(log_path);
  if (!log) return log.error().message;
  return fmt::format("{} ends with:\n{}", log_path.string(),
                     log->substr(log->size() - std::min(log->size(), kLogExcerptSize)));
}

// Returns the name of a credential on this host that may sign the partition map.
std::optional<std::string> find_map_signer(const Plan& plan,
                                           const std::vector<const Node*>& nodes) {
  if (std::filesystem::exists(plan.get_credential_path("admin.key"))) return "admin";
  const auto store = std::ranges::find_if(
      nodes, [](const Node* node) { return node->role == Role::kStore && !node->is_spare; });
  return store != nodes.end() ? std::optional((*store)->get_file_stem()) : std::nullopt;
}

// Other hosts can have started since `plan` was loaded.
Plan copy_resolved_plan(Plan plan) {
  resolve_dns_names(plan);
  return plan;
}

// A proxy that has not yet seen the others would give the first phones incomplete route lists.
Result<> check_proxy_views(std::vector<const Node*> nodes) {
  std::erase_if(nodes,
                [](const Node* node) { return node->role != Role::kProxy || node->is_spare; });
  for (const Node* proxy : nodes) {
    const Result<service::MetricSamples> metrics = service::fetch_metrics(proxy->admin_address);
    if (!metrics) return metrics.error();
    const auto known_count = static_cast<std::size_t>(metrics->sum_values("sigedge_known_proxies"));
    const std::size_t expected_count = std::ranges::count(nodes, proxy->cell_id, &Node::cell_id);
    if (known_count < expected_count) {
      return make_error("{} knows {} proxies, expected at least {}", proxy->name, known_count,
                        expected_count);
    }
  }
  return {};
}

}  // namespace

std::vector<char*> make_argument_vector(Command& command) {
  std::vector<char*> arguments;
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  return arguments;
}

Result<pid_t> spawn_process(Command command, const std::filesystem::path& log_path) {
  const std::vector<char*> arguments = make_argument_vector(command);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);

  pid_t pid = 0;
  const int error_number =
      posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_error("cannot run {} with log file {}: {}", command[0], log_path.string(),
                      net::describe_errno(error_number));
  }
  return pid;
}

Result<> check_readiness(const Node& node, Duration timeout) {
  if (node.has_unresolved_name()) return make_error("cannot resolve {}", node.dns_name);
  const Result<service::HttpResponse> response = service::fetch_http(
      node.admin_address, node.role == Role::kControl ? "/health" : "/ready", timeout, node.name);
  if (!response) return response.error();
  if (response->status != 200) {
    return Error{std::string(absl::StripAsciiWhitespace(response->body))};
  }
  return {};
}

Supervisor::Supervisor(Plan plan, SupervisorOptions options)
    : plan_(std::move(plan)),
      options_(std::move(options)),
      cell_map_text_(read_cell_map_text(plan_)) {
  if (options_.sigedge_path.empty()) {
    options_.sigedge_path =
        std::filesystem::read_symlink("/proc/self/exe").replace_filename("sigedge");
  }
  if (options_.log_directory.empty()) options_.log_directory = plan_.directory / "logs";
}

Supervisor::~Supervisor() { stop_cluster(0s); }

Result<> Supervisor::start_cluster() {
  const auto nodes = plan_.find_host_nodes(options_.host_name);
  if (!nodes) return nodes.error();
  Result<> result = prepare_directories();
  is_restart_ = has_saved_state(plan_, *nodes);
  if (result) result = is_restart_ ? restart_nodes() : start_in_stages();
  if (result) result = poll_while_running([&] { return check_proxy_views(*nodes); });
  if (result && !is_restart_) std::ignore = stop_drained_nodes();
  return result ? finish_start(*nodes) : result;
}

bool Supervisor::continue_start() {
  const bool has_exited_child = std::ranges::any_of(plan_.nodes, [&](const Node& node) {
    return children_.contains(node.name) && !find_pid(node);
  });
  // A first start continues only if it may be waiting for other hosts.
  if (!is_restart_ && (options_.host_name.empty() || has_exited_child)) return false;
  return start_roles(
             {Role::kControl, Role::kStore, Role::kGateway, Role::kProxy, Role::kListener}) &&
         write_process_list();
}

Result<> Supervisor::try_finish_start() {
  const auto nodes = plan_.find_host_nodes(options_.host_name);
  if (!nodes) return nodes.error();
  // Without a map, no store becomes ready.
  std::ignore = publish_maps();
  for (const Node* node : *nodes) {
    if (node->is_spare || is_exited_etcd_member(*node)) continue;
    if (!find_pid(*node)) return make_error("{} exited", node->name);
    if (Result<> ready = check_readiness(*node); !ready) return ready;
  }
  const Result<> checked = check_proxy_views(*nodes);
  return checked ? finish_start(*nodes) : checked;
}

Result<> Supervisor::finish_start(const std::vector<const Node*>& nodes) {
  for (const Node* node : nodes) {
    if (!is_exited_etcd_member(*node)) continue;
    options_.report_warning(fmt::format("{} exited, as it does after `sigedge drain`; {}",
                                        node->name, read_log_excerpt(get_log_path(*node))));
  }
  const std::filesystem::path agent_config_path = plan_.directory / kAgentConfigFileName;
  if (plan_.options.hosts.empty() && !std::filesystem::exists(agent_config_path)) {
    if (Result<> written = write_agent_config(plan_, agent_config_path); !written) return written;
  }
  return write_process_list();
}

Result<> Supervisor::start_in_stages() {
  // Each stage starts after those that it depends on, so that no node waits in a retry backoff.
  Result<> result = start_roles_and_wait({Role::kControl});
  if (!result) return result;
  const auto stores = start_roles({Role::kStore});
  if (!stores) return stores.error();
  result = poll_while_running([&] { return publish_maps(); });
  for (const Node* store : *stores) {
    if (result) result = wait_until_ready(*store);
  }
  if (result) result = start_roles_and_wait({Role::kGateway, Role::kProxy});
  if (result) result = start_roles_and_wait({Role::kListener});
  return result;
}

Result<> Supervisor::restart_nodes() {
  const auto nodes =
      start_roles({Role::kControl, Role::kStore, Role::kGateway, Role::kProxy, Role::kListener});
  if (!nodes) return nodes.error();
  const auto check_nodes = [&](bool selects_etcd) -> Result<> {
    for (const Node* node : *nodes) {
      if ((node->role == Role::kControl) != selects_etcd || node->is_spare ||
          is_exited_etcd_member(*node))
        continue;
      if (const Result<> ready = check_readiness(*node); !ready)
        return make_error("{} is not ready: {}", node->name, ready.error().message);
    }
    return {};
  };
  const MonotonicTime etcd_deadline =
      net::read_monotonic_time() + std::min(kEtcdRestartTimeout, options_.ready_timeout);
  Result<> etcd_result = Error{};
  Result<> result = poll_while_running([&]() -> Result<> {
    if (!etcd_result) {
      etcd_result = check_nodes(/*selects_etcd=*/true);
      if (etcd_result) etcd_result = stop_drained_nodes();
      if (etcd_result) etcd_result = publish_maps();
    }
    Result<> ready = check_nodes(/*selects_etcd=*/false);
    if (etcd_result || (ready && net::read_monotonic_time() >= etcd_deadline)) return ready;
    if (ready) return etcd_result;
    return make_error("{}; {}", ready.error().message, etcd_result.error().message);
  });
  if (result && !etcd_result)
    options_.report_warning("the nodes run on their saved state: " + etcd_result.error().message);
  return result;
}

Result<> Supervisor::run_once_per_cell(std::set<CellId>& finished_ids,
                                       Result<> (Supervisor::*action)(CellId)) {
  Result<> first_result;
  for (const CellId cell_id : plan_.list_cell_ids()) {
    if (finished_ids.contains(cell_id)) continue;
    const Result<> result = (this->*action)(cell_id);
    if (result) finished_ids.insert(cell_id);
    if (first_result) first_result = result;
  }
  return first_result;
}

Result<> Supervisor::publish_maps() {
  return run_once_per_cell(published_cell_ids_, &Supervisor::publish_map);
}

Result<> Supervisor::publish_map(CellId cell_id) {
  const Plan plan = plan_.select_cell(cell_id);
  const auto nodes = plan.find_host_nodes(options_.host_name);
  const std::optional<std::string> signer = nodes ? find_map_signer(plan, *nodes) : std::nullopt;
  // Only the administrator can give an added cell the revocations.
  if (!signer || (signer != "admin" && plan.has_cells() && plan.get_cell(cell_id).is_joining))
    return {};
  Result<> result = publish_initial_partition_map(copy_resolved_plan(plan), *signer);
  if (!result && result.error().message == kLostMapMessage &&
      !std::exchange(has_reported_lost_map_, true)) {
    options_.report_warning(kLostMapMessage);
  }
  return result;
}

Result<> Supervisor::stop_drained_nodes() {
  return run_once_per_cell(drain_checked_cell_ids_, &Supervisor::stop_drained_cell_nodes);
}

Result<> Supervisor::stop_drained_cell_nodes(CellId cell_id) {
  const auto own_node = std::ranges::find_if(plan_.nodes, [&](const Node& node) {
    return node.cell_id == cell_id && children_.contains(node.name) && !node.is_spare;
  });
  if (own_node == plan_.nodes.end()) return {};
  Plan plan = copy_resolved_plan(plan_.select_cell(cell_id));
  Result<AdminConnection> admin = open_admin_connection(plan, own_node->get_file_stem());
  if (!admin) return admin.error();
  const auto counts = admin->control.read_deactivations();
  if (!counts) return counts.error();
  for (Node& node : plan_.nodes) {
    const auto count = counts->find(node.name);
    if (count == counts->end() || node.cell_id != cell_id || !children_.contains(node.name) ||
        node.is_spare || node.activation_count >= count->second) {
      continue;
    }
    if (Result<> saved = deactivate_node(plan, node.name, count->second); !saved) return saved;
    // A concurrent `add` can have activated it again.
    const Result<const Node*> saved_node = plan.find_node(node.name);
    node.is_spare = saved_node && (*saved_node)->is_spare;
    if (!node.is_spare) continue;
    options_.report_warning(
        fmt::format("stopping {0}, which was drained; `sigedge add {0}` starts it", node.name));
    send_signal(node, SIGTERM);
  }
  return {};
}

Result<> Supervisor::start_added_nodes() {
  Result<Plan> plan = load_plan(plan_.directory);
  if (!plan) return plan.error();
  plan_.nodes = std::move(plan->nodes);
  plan_.options = std::move(plan->options);
  apply_cell_changes();
  for (const Node& node : plan_.nodes) {
    const auto child = children_.find(node.name);
    if (child == children_.end()) continue;
    const bool is_reactivated = std::exchange(child->second.activation_count,
                                              node.activation_count) != node.activation_count;
    if (is_reactivated && !find_pid(node)) children_.erase(child);
  }
  const auto started =
      start_roles({Role::kControl, Role::kStore, Role::kGateway, Role::kProxy, Role::kListener});
  const Result<> written = write_process_list();
  return started ? written : started.error();
}

void Supervisor::apply_cell_changes() {
  const std::string text = read_cell_map_text(plan_);
  if (std::exchange(cell_map_text_, text) == text) return;
  for (const Node& node : plan_.nodes) {
    if (!plan_.is_cell_removed(node.cell_id)) {
      send_signal(node, SIGHUP);
      continue;
    }
    // The second signal skips the drain.
    for (const int signal_number : {SIGTERM, SIGINT}) send_signal(node, signal_number);
  }
}

void Supervisor::stop_cluster(Duration timeout) {
  const auto check_exited = [&]() -> Result<> {
    for (const Node& node : plan_.nodes) {
      if (find_pid(node)) return Error{node.name + " is running"};
    }
    return {};
  };
  // A second signal skips the drain, which has no destination when every node stops.
  for (const int signal_number : {SIGTERM, SIGINT, SIGCONT}) {
    for (const Node& node : plan_.nodes) send_signal(node, signal_number);
  }
  if (poll_until_success(check_exited, timeout)) return;
  for (const Node& node : plan_.nodes) kill_node(node);
}

Result<> Supervisor::start_node(const Node& node) {
  if (find_pid(node)) return make_error("cannot start {}: it is running", node.name);
  if (node.has_unresolved_name())
    return make_error("cannot start {}: cannot resolve {}", node.name, node.dns_name);
  if (Result<> checked = check_etcd_key_mode(node); !checked) return checked;
  // A refusal would keep the host's other nodes down too.
  if (!check_etcd_authority(node)) {
    const Result<> normalized =
        normalize_pem_file(std::filesystem::canonical(plan_.get_credential_path("node-ca.crt")));
    if (!normalized)
      options_.report_warning("etcd will skip a certificate: " + normalized.error().message);
  }
  if (node.role == Role::kControl) {
    if (const Result<> written = write_etcd_authority(plan_, node.cell_id); !written)
      options_.report_warning("etcd keeps its previous authorities: " + written.error().message);
  }
  if (children_.empty()) {
    if (Result<> prepared = prepare_directories(); !prepared) return prepared;
  }
  Command command = options_.get_command_prefix ? options_.get_command_prefix(node) : Command{};
  // SIGHUP would end etcd, and a node that has not yet installed its handler.
  command.insert(command.end(), {"env", "--ignore-signal=HUP"});
  command.insert(command.end(), {"setpriv", "--pdeathsig", "KILL"});
  std::ranges::move(make_command(node), std::back_inserter(command));
  const Result<pid_t> pid = spawn_process(std::move(command), get_log_path(node));
  if (!pid) return pid.error();
  children_[node.name] = {.pid = *pid, .activation_count = node.activation_count};
  return {};
}

Result<> Supervisor::wait_until_ready(const Node& node) {
  const Result<> ready =
      poll_until_success([&] { return check_readiness(node); }, options_.ready_timeout,
                         [&] { return options_.is_cancelled() || !find_pid(node); });
  if (ready) return {};
  return make_error("{} is not ready: {}; {}", node.name,
                    find_pid(node) ? ready.error().message : "its process exited",
                    read_log_excerpt(get_log_path(node)));
}

void Supervisor::send_signal(const Node& node, int signal_number) {
  if (const std::optional<pid_t> pid = find_pid(node)) ::kill(*pid, signal_number);
}

void Supervisor::kill_node(const Node& node) {
  if (const std::optional<pid_t> pid = find_pid(node)) {
    ::kill(*pid, SIGKILL);
    TEMP_FAILURE_RETRY(::waitpid(*pid, nullptr, 0));
    children_[node.name].is_running = false;
  }
}

std::optional<pid_t> Supervisor::find_pid(const Node& node) {
  const auto entry = children_.find(node.name);
  if (entry == children_.end()) return std::nullopt;
  Child& child = entry->second;
  child.is_running = child.is_running && ::waitpid(child.pid, nullptr, WNOHANG) == 0;
  return child.is_running ? std::optional(child.pid) : std::nullopt;
}

Result<std::vector<const Node*>> Supervisor::start_roles(std::initializer_list<Role> roles) {
  Result<std::vector<const Node*>> nodes = plan_.find_host_nodes(options_.host_name);
  if (!nodes) return nodes.error();
  std::erase_if(*nodes, [&](const Node* node) {
    return !absl::c_linear_search(roles, node->role) || node->is_spare ||
           children_.contains(node->name);
  });
  for (const Node* node : *nodes) {
    if (Result<> started = start_node(*node); !started) return started.error();
  }
  return nodes;
}

Result<> Supervisor::start_roles_and_wait(std::initializer_list<Role> roles) {
  const auto nodes = start_roles(roles);
  if (!nodes) return nodes.error();
  for (const Node* node : *nodes) {
    if (Result<> ready = wait_until_ready(*node); !ready) return ready;
  }
  return {};
}

// Readiness does not prove that a child runs: another process that has its ports can answer.
Result<> Supervisor::poll_while_running(const std::function<Result<>()>& attempt) {
  const auto has_exited = [&](const Node& node) {
    return children_.contains(node.name) && !node.is_spare && !find_pid(node) &&
           !is_exited_etcd_member(node);
  };
  Result<> result = poll_until_success(attempt, options_.ready_timeout, [&] {
    return options_.is_cancelled() || std::ranges::any_of(plan_.nodes, has_exited);
  });
  const auto exited = std::ranges::find_if(plan_.nodes, has_exited);
  if (exited == plan_.nodes.end()) return result;
  return make_error("{} exited; {}", exited->name, read_log_excerpt(get_log_path(*exited)));
}

bool Supervisor::is_exited_etcd_member(const Node& node) {
  return is_restart_ && node.role == Role::kControl && children_.contains(node.name) &&
         plan_.select_cell(node.cell_id).get_addresses(Role::kControl).size() > 1 &&
         !find_pid(node);
}

Result<> Supervisor::prepare_directories() const {
  namespace fs = std::filesystem;
  try {
    const fs::path data_path = plan_.directory / "data";
    if (!options_.data_directory.empty()) {
      fs::create_directories(options_.data_directory);
      if (fs::is_symlink(data_path)) fs::remove(data_path);
      fs::create_directory_symlink(fs::absolute(options_.data_directory), data_path);
    }
    fs::create_directories(data_path);
    fs::create_directories(options_.log_directory);
    fs::remove(plan_.directory / kProcessListFileName);
    return {};
  } catch (const fs::filesystem_error& exception) {
    return Error{exception.what()};
  }
}

Result<> Supervisor::write_process_list() const {
  std::vector<ProcessEntry> processes;
  for (const Node& node : plan_.nodes) {
    if (const auto child = children_.find(node.name); child != children_.end() && !node.is_spare) {
      processes.push_back({&node, child->second.pid, make_command(node)});
    }
  }
  return save_process_list(plan_, processes);
}

Result<> Supervisor::check_etcd_key_mode(const Node& node) const {
  if (node.role != Role::kControl) return {};
  const std::string& path = options_.etcd_credential_path;
  return service::check_secret_file_mode(
      path.empty() ? plan_.get_credential_path(node.get_file_stem() + ".key").string() : path);
}

Result<> Supervisor::check_etcd_authority(const Node& node) const {
  const std::filesystem::path path = plan_.get_credential_path("node-ca.crt");
  if (node.role != Role::kControl || is_pem_file_normalized(path)) return {};
  return make_error(
      "cannot start {}: {} has a byte order mark, or a -----BEGIN that does not start a line, so "
      "etcd would skip a certificate; correct the file or export it again",
      node.name, path.string());
}

Command Supervisor::make_command(const Node& node) const {
  if (node.role == Role::kControl) {
    Command command = make_etcd_arguments(plan_, node, options_.etcd_credential_path);
    command.insert(command.begin(), options_.etcd_path);
    return command;
  }
  return {options_.sigedge_path, std::string(to_string(node.role)), "--config",
          plan_.get_config_path(node)};
}

std::filesystem::path Supervisor::get_log_path(const Node& node) const {
  return options_.log_directory / (node.get_file_stem() + ".log");
}

}  // namespace sigedge::cluster
