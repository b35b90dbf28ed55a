#include "proxy/worker/worker_lifecycle.h"

namespace sigedge::proxy {

void WorkerLifecycle::set_view(const WorkerView& view) {
  view_ = view;
  if (worker_) worker_->set_view(view);
}

void WorkerLifecycle::handle_tick(MonotonicTime now, const Epoch& process_epoch) {
  if (!worker_) {
    if (is_draining_ || !clock_.is_set()) return;
    worker_.emplace(now, options_, process_epoch, view_, clock_, random_, output_);
  }
  if (process_epoch != worker_->get_epoch()) worker_->adopt_epoch(process_epoch);
  worker_->handle_tick(now);
}

void WorkerLifecycle::start_drain(MonotonicTime now) {
  is_draining_ = true;
  if (worker_) worker_->start_drain(now);
}

WorkerState WorkerLifecycle::get_state() const {
  if (!worker_) return is_draining_ ? WorkerState::kDrained : WorkerState::kWaitingForStore;
  if (worker_->is_drained()) return WorkerState::kDrained;
  return worker_->get_statistics().is_serving ? WorkerState::kServing
                                              : WorkerState::kWaitingForGateway;
}

}  // namespace sigedge::proxy
