#include "store/client/store_hub.h"

namespace sigedge::store {
namespace {

// Moves `tasks` to `loop` with one wake-up.
void post_tasks(net::EventLoop& loop, std::vector<net::Task>& tasks) {
  if (tasks.empty()) return;
  loop.post([batch = std::exchange(tasks, {})] {
    for (const net::Task& task : batch) task();
  });
}

}  // namespace

StoreHub::StoreHub(net::EventLoop& loop, std::shared_ptr<const net::TlsContext> tls_context)
    : loop_(loop), client_(loop, std::move(tls_context), [this] {
        has_write_quorum_ = client_.get_clock().is_set() && client_.has_write_quorum();
      }) {
  client_.set_time_callback([this](std::uint64_t source_id, Duration offset) {
    for (StoreHandle* handle : handles_) {
      handle->add_result([=] {
        const MonotonicTime now = net::read_monotonic_time();
        handle->clock_.add_sample(now, source_id, ClusterTime(now.time_since_epoch() + offset));
      });
    }
  });
}

void StoreHub::set_map(std::shared_ptr<const PartitionMap> map,
                       std::shared_ptr<const StoreList> store_list) {
  loop_.post([this, map = std::move(map), store_list = std::move(store_list)] {
    client_.set_map(map, store_list);
  });
}

void StoreHub::post_results() {
  for (StoreHandle* handle : handles_) post_tasks(handle->loop_, handle->results_);
}

StoreHandle::StoreHandle(net::EventLoop& loop, StoreHub& hub)
    : loop_(loop),
      hub_(hub),
      operation_task_(loop, [this] { post_tasks(hub_.loop_, operations_); }) {
  hub_.loop_.post([this] { hub_.handles_.push_back(this); });
}

void StoreHandle::write_record(SealedRecord record, WriteCallback callback) {
  operations_.emplace_back(
      [this, record = std::move(record), callback = std::move(callback)]() mutable {
        hub_.client_.write_record(std::move(record), forward_result(std::move(callback)));
      });
  operation_task_.schedule();
}

void StoreHandle::read_record(const FlowId& flow_id, ReadCallback callback) {
  operations_.emplace_back([this, flow_id, callback = std::move(callback)]() mutable {
    hub_.client_.read_record(flow_id, forward_result(std::move(callback)));
  });
  operation_task_.schedule();
}

template <typename Callback>
Callback StoreHandle::forward_result(Callback callback) {
  return [this, callback = std::move(callback)](auto result) mutable {
    add_result([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
  };
}

void StoreHandle::add_result(net::Task task) {
  results_.push_back(std::move(task));
  hub_.result_task_.schedule();
}

}  // namespace sigedge::store
