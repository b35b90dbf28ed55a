#include "cli/supervision.h"

#include <fcntl.h>

#include <csignal>
#include <set>

#include "cli/cluster_commands.h"
#include "cluster/plan/plan_file.h"
#include "net/socket.h"

namespace sigedge::cli {
namespace {

namespace fs = std::filesystem;
using cluster::Node;
using cluster::Plan;

constexpr Duration kStopTimeout = 2s;
constexpr timespec kStartPollInterval{.tv_sec = 1};
// `cluster up` holds a record lock on this file, which also tells `add` its PID.
constexpr std::string_view kLockFileName = "cluster-up.lock";

sigset_t make_signal_set(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  return signals;
}

bool has_controlling_terminal() {
  return static_cast<bool>(
      net::FileDescriptor(::open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC)));
}

}  // namespace

Result<net::FileDescriptor> lock_cluster_directory(const fs::path& directory) {
  // The holder of the lock can receive SIGUSR1 at any time.
  const sigset_t signals = make_signal_set({SIGUSR1});
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::error_code error;
  fs::create_directories(directory, error);
  if (error) return make_error("cannot create {}: {}", directory.string(), error.message());
  const std::string path = directory / kLockFileName;
  net::FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return make_error("cannot create {}: {}", path, net::describe_errno(errno));
  const struct flock lock = {.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_SETLK, &lock) != 0) {
    return make_error("a cluster is running in {}, expected another --dir", directory.string());
  }
  return file;
}

Result<> supervise_cluster(const Plan& plan, cluster::SupervisorOptions options) {
  const sigset_t stop_signals = make_signal_set({SIGINT, SIGTERM});
  sigset_t signals = make_signal_set({SIGINT, SIGTERM, SIGUSR1, SIGCHLD});
  // A blocked signal is queued even if it is ignored, as SIGHUP is under nohup.
  struct sigaction hangup_action {};
  ::sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
  const bool had_terminal = has_controlling_terminal();
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  bool is_stopping = false;
  options.is_cancelled = [&] {
    const timespec no_wait{};
    is_stopping = is_stopping || ::sigtimedwait(&stop_signals, nullptr, &no_wait) > 0;
    return is_stopping;
  };
  options.report_warning = [](const std::string& text) {
    fmt::print(stderr, "Warning: {}\n", text);
  };

  cluster::Supervisor supervisor(plan, options);
  Result<> start_result = supervisor.start_cluster();
  if (is_stopping) return {};
  const auto report_readiness = [&] {
    print_nodes(plan, *plan.find_host_nodes(options.host_name));
    fmt::print("\nThe cluster in {} is ready. Press Ctrl-C to stop it.\n", plan.directory.string());
  };
  if (start_result) {
    report_readiness();
  } else {
    if (!supervisor.continue_start()) return start_result;
    options.report_warning("the start is incomplete, and the nodes keep running: " +
                           start_result.error().message);
  }

  std::set<std::string> running_names;
  while (!is_stopping) {
    for (const Node& node : supervisor.get_plan().nodes) {
      if (supervisor.find_pid(node)) {
        running_names.insert(node.name);
      } else if (running_names.erase(node.name) != 0) {
        Plan stored_plan = supervisor.get_plan();
        if (const Result<> saved = cluster::deactivate_drained_nodes(stored_plan); !saved)
          options.report_warning(saved.error().message);
        fmt::print("{} exited\n", node.name);
      }
    }
    if (!start_result && running_names.empty()) return start_result;
    if (!start_result && supervisor.try_finish_start()) {
      start_result = {};
      report_readiness();
    }
    const bool is_complete = supervisor.stop_drained_nodes() && start_result;
    const int signal_number =
        ::sigtimedwait(&signals, nullptr, is_complete ? nullptr : &kStartPollInterval);
    is_stopping = signal_number == SIGINT || signal_number == SIGTERM;
    if (signal_number == SIGHUP) {
      is_stopping = had_terminal && !has_controlling_terminal();
      if (!is_stopping) {
        options.report_warning(
            fmt::format("SIGHUP ignored; to reload a node, send it to its PID in {}",
                        cluster::kProcessListFileName));
      }
    }
    if (signal_number == SIGUSR1) {
      const Result<> started = supervisor.start_added_nodes();
      if (!started) fmt::print(stderr, "{}\n", started.error().message);
    }
  }
  supervisor.stop_cluster(kStopTimeout);
  return {};
}

void notify_supervisor(const fs::path& directory) {
  const net::FileDescriptor file(::open((directory / kLockFileName).c_str(), O_RDWR | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK};
  if (file && ::fcntl(file.get(), F_GETLK, &lock) == 0 && lock.l_pid > 0) {
    ::kill(lock.l_pid, SIGUSR1);
  }
}

}  // namespace sigedge::cli
