#include "store/client/store_client.h"

namespace sigedge::store {

StoreClient::StoreClient(net::EventLoop& loop, std::shared_ptr<const net::TlsContext> tls_context,
                         net::Task after_change)
    : after_change_(std::move(after_change)),
      channels_(loop, std::move(tls_context), [this] { flush_task_.schedule(); }),
      client_(channels_),
      flush_task_(loop, [this] { handle_timeout(); }),
      timer_(loop, [this] { handle_timeout(); }) {
  channels_.set_links(client_.get_links());
}

void StoreClient::set_map(std::shared_ptr<const PartitionMap> map,
                          std::shared_ptr<const StoreList> store_list) {
  client_.set_store_list(std::move(store_list));
  client_.set_map(net::read_monotonic_time(), std::move(map));
  flush_task_.schedule();
}

void StoreClient::write_record(SealedRecord record, WriteCallback callback) {
  client_.write_record(net::read_monotonic_time(), std::move(record), std::move(callback));
  flush_task_.schedule();
}

void StoreClient::read_record(const FlowId& flow_id, ReadCallback callback) {
  client_.read_record(net::read_monotonic_time(), flow_id, std::move(callback));
  flush_task_.schedule();
}

bool StoreClient::has_write_quorum() const {
  return client_.has_write_quorum(net::read_monotonic_time());
}

StoreAccess StoreClient::get_store_access() const {
  return client_.get_store_access(net::read_monotonic_time());
}

void StoreClient::handle_timeout() {
  client_.handle_timeout(net::read_monotonic_time());
  after_change_();
  const MonotonicTime deadline = client_.get_next_deadline();
  if (timer_.is_armed() && timer_deadline_ <= deadline) return;
  timer_deadline_ = deadline;
  timer_.start_at(deadline);
}

}  // namespace sigedge::store
