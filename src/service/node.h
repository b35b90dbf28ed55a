#pragma once

#include <functional>
#include <memory>

#include "crypto/key_ring.h"
#include "net/event_loop.h"
#include "protocol/routing/cell_map.h"
#include "service/admin_channels.h"
#include "service/admin_server.h"
#include "service/metrics.h"
#include "service/node_config.h"

namespace sigedge::service {

// A role's part in SIGHUP, which loads either all files or none.
struct ReloadHooks {
  // The last step that can fail: the node's credentials are valid. On an error, it must have
  // changed nothing.
  std::function<Result<>()> load_files = [] { return Result<>(); };
  // Runs on the main loop once all files are in force.
  net::Task on_reloaded = [] {};
  // If set, the files are read and `load_files` runs on this loop, where it may block. The loop
  // must stop before the node is destroyed.
  net::EventLoop* blocking_loop = nullptr;
};

// The runtime that every server role shares: main loop, credentials, admin endpoint, signals,
// process metrics and systemd notification. It starts no thread. Hooks run on the main loop, which
// also renews the etcd lease and therefore must not block. Use it on the main thread, except where
// noted.
class Node {
 public:
  // Sets the log level, raises the open file limit, loads credentials, binds `admin_address` and
  // creates `state_directory`.
  static Result<std::unique_ptr<Node>> create(const NodeConfig& config);
  ~Node();

  // These three are thread-safe.
  [[nodiscard]] net::EventLoop& get_loop();
  [[nodiscard]] MetricsRegistry& get_metrics();
  // For connections between nodes. SIGHUP reloads it in place.
  [[nodiscard]] std::shared_ptr<net::TlsContext> get_tls_context() const;

  // Each worker of a proxy or gateway calls it once, on its own thread.
  void add_worker_thread();
  // Logs and exports whether the kernel caps socket buffers below `size` bytes.
  void check_socket_buffer_size(int size);

  // Null for a store. SIGHUP replaces it, so read it again in ReloadHooks::on_reloaded.
  [[nodiscard]] std::shared_ptr<const KeyRing> get_key_ring() const;
  // Never null. SIGHUP replaces it too.
  [[nodiscard]] std::shared_ptr<const CellMap> get_cell_map() const;

  // Returns a task that sends systemd READY=1, which run() otherwise sends at once. It must not
  // wait for another sigedge node, so that units can be started one by one in any order.
  [[nodiscard]] net::Task defer_startup_notification();
  // A node is not ready before this call, or while it drains.
  void set_readiness_check(ReadinessCheck check);
  // As AdminChannels::set_service().
  void set_admin_service(const std::string& alpn, AdminService service);
  // Call it before run().
  void set_reload_hooks(ReloadHooks hooks);
  // `hook` runs once, when the drain starts, and must lead to stop(). The default calls stop().
  void set_drain_hook(net::Task hook);

  // Idempotent. The first SIGTERM or SIGINT calls it; a second one calls stop().
  void start_drain();
  [[nodiscard]] bool is_draining() const;

  // Runs the main loop, and returns the `result` of the first stop().
  Result<> run();
  // Thread-safe.
  void stop(Result<> result = {});

 private:
  struct State;
  explicit Node(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace sigedge::service
