#pragma once

#include <atomic>

#include "store/client/store_client.h"

namespace sigedge::store {

class StoreHandle;

// The one StoreClient of a process, whose other loops use it through StoreHandles, so that their
// operations share connections and packets. It follows the rules in net/event_loop.h. Stop its loop
// and those of all handles before destroying any of them.
class StoreHub {
 public:
  StoreHub(net::EventLoop& loop, std::shared_ptr<const net::TlsContext> tls_context);

  // These two are thread-safe, and as in StoreClient. Without cluster time there is no quorum.
  void set_map(std::shared_ptr<const PartitionMap> map,
               std::shared_ptr<const StoreList> store_list);
  [[nodiscard]] bool has_write_quorum() const { return has_write_quorum_; }

  [[nodiscard]] StoreAccess get_store_access() const { return client_.get_store_access(); }

 private:
  friend class StoreHandle;

  void post_results();

  net::EventLoop& loop_;
  StoreClient client_;
  std::vector<StoreHandle*> handles_;
  net::DeferredTask result_task_{loop_, [this] { post_results(); }};
  std::atomic<bool> has_write_quorum_ = false;
};

// Create it before the first StoreHub::set_map(). Its methods are as in StoreClient, and its
// callbacks run on `loop`.
class StoreHandle {
 public:
  StoreHandle(net::EventLoop& loop, StoreHub& hub);

  void write_record(SealedRecord record, WriteCallback callback);
  void read_record(const FlowId& flow_id, ReadCallback callback);
  [[nodiscard]] const ClusterClock& get_clock() const { return clock_; }

 private:
  friend class StoreHub;

  // These two run on the hub's loop. The first returns a callback that invokes `callback` on this
  // handle's loop.
  template <typename Callback>
  Callback forward_result(Callback callback);
  void add_result(net::Task task);

  net::EventLoop& loop_;
  StoreHub& hub_;
  // It gets the hub's samples, not its state, so that it never goes back.
  ClusterClock clock_;
  std::vector<net::Task> operations_;  // Of this iteration.
  net::DeferredTask operation_task_;
  std::vector<net::Task> results_;  // Of the hub's iteration, and used only on its loop.
};

}  // namespace sigedge::store
