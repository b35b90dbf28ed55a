#pragma once

#include <optional>

#include "proxy/cluster_view.h"
#include "proxy/worker/worker.h"

namespace sigedge::proxy {

// Starts a Worker once a store has supplied the cluster time, and keeps it on the epoch of its
// process. It performs no I/O and reads no clock. Not thread-safe.
class WorkerLifecycle {
 public:
  // The reference arguments must outlive the object.
  WorkerLifecycle(WorkerOptions options, const ClusterClock& clock, RandomSource& random,
                  WorkerOutput& output)
      : options_(std::move(options)), clock_(clock), random_(random), output_(output) {}

  // Call before `clock` is set.
  void set_view(const WorkerView& view);
  // Call every Worker::kTickInterval.
  void handle_tick(MonotonicTime now, const Epoch& process_epoch);
  void start_drain(MonotonicTime now);

  // Returns null until the worker has started.
  [[nodiscard]] Worker* get_worker() { return worker_ ? &*worker_ : nullptr; }
  [[nodiscard]] WorkerState get_state() const;

 private:
  WorkerOptions options_;
  const ClusterClock& clock_;
  RandomSource& random_;
  WorkerOutput& output_;
  WorkerView view_;
  bool is_draining_ = false;
  std::optional<Worker> worker_;
};

}  // namespace sigedge::proxy
