#pragma once

#include <optional>
#include <vector>

#include "base/result.h"
#include "proxy/cluster_view.h"

namespace sigedge::proxy {

// The latest inputs from the control plane and the key file. Each is null until it is known.
struct ControlInputs {
  std::shared_ptr<const KeyRing> key_ring;
  std::shared_ptr<const std::vector<ProxyMember>> proxies;
  std::shared_ptr<const std::vector<GatewayMember>> gateways;
  std::shared_ptr<const Revocations> revocations;
  std::shared_ptr<const PartitionMap> partition_map;
  std::optional<std::uint32_t> generation;
  std::shared_ptr<const StoreList> store_list;
  std::shared_ptr<const CellMap> cell_map = std::make_shared<CellMap>();
};

struct ControlStatus {
  bool is_connected = false;    // etcd answered the latest request.
  bool has_registered = false;  // It has stored this proxy's registration at least once.
};

// The threads and the registration of a proxy. No method may call back into the ProxyLifecycle.
class ProxyEnvironment {
 public:
  virtual ~ProxyEnvironment() = default;

  // Returns the first epoch of the process. Called once, before the first publish_view().
  virtual Epoch create_epoch(std::uint32_t generation) = 0;
  // The first call starts the threads.
  virtual void publish_view(const ClusterView& view) = 0;
  virtual void drain_threads() = 0;
  virtual void register_member(const ProxyMember& self) = 0;
  // Removes the registration, if any, and ends the process.
  virtual void finish_drain() = 0;

  // Called only after the first publish_view().
  [[nodiscard]] virtual ThreadStatus get_thread_status() const = 0;
  [[nodiscard]] virtual ControlStatus get_control_status() const = 0;
};

// Decides when a proxy starts, registers, is ready and exits, and what its threads know about the
// cluster. It performs no I/O and reads no clock. Not thread-safe.
class ProxyLifecycle {
 public:
  // `environment` must outlive the object. Ignores `self.epoch`.
  ProxyLifecycle(ProxyMember self, ProxyEnvironment& environment)
      : self_(std::move(self)), environment_(environment) {}

  void set_inputs(MonotonicTime now, ControlInputs inputs);
  // Call every Worker::kTickInterval, until finish_drain().
  void handle_tick(MonotonicTime now);
  void start_drain();

  [[nodiscard]] Result<> check_readiness() const;

 private:
  void try_start(MonotonicTime now);
  void publish_view();
  void update_startup_waits(MonotonicTime now, bool has_write_quorum);

  ProxyMember self_;
  ProxyEnvironment& environment_;
  ControlInputs inputs_;
  bool has_started_ = false;
  std::optional<ProxyMember> registered_self_;

  MonotonicTime generation_deadline_ = kNoDeadline;
  MonotonicTime startup_deadline_ = kNoDeadline;
  bool is_waiting_for_registration_ = true;
  bool is_waiting_for_write_quorum_ = true;
};

}  // namespace sigedge::proxy
