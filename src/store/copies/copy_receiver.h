#pragma once

#include <functional>

#include "store/protocol/store_links.h"

namespace sigedge::store {

// Writes the records that a guest cell has sent to all of their replicas in this cell, so that each
// crosses the regions once. It performs no I/O and reads no clock.
class CopyReceiver {
 public:
  // Writes to this store under the current map, and invokes the callback with the results.
  using LocalWrite = std::function<void(WriteRequest, std::function<void(const WriteReply&)>)>;
  using Callback = std::function<void(bool is_stored)>;

  // `links` are those of the store `own_name`, and must outlive the receiver.
  CopyReceiver(std::string own_name, StoreLinks& links, LocalWrite write_locally);

  // Invokes `callback` once, possibly during this call. `is_stored` means that a quorum has each
  // record. Requires that the links have a map.
  void write_records(MonotonicTime now, const std::vector<SealedRecord>& records,
                     Callback callback);
  void handle_reply(std::string_view store_name, const WriteReply& reply);
  // Call it periodically.
  void fail_late_writes(MonotonicTime now);

 private:
  struct Write {
    std::shared_ptr<const PartitionMap> map;  // A quorum consists of replies under one version.
    PartitionSet partitions;
    NodeSet pending;
    NodeSet votes;  // They have stored all of the records that they were sent.
    MonotonicTime deadline;
    Callback callback;
  };
  using Writes = std::map<RequestId, Write>;

  void finish_if_decided(Writes::iterator entry);

  std::string own_name_;
  StoreLinks& links_;
  LocalWrite write_locally_;
  Writes writes_;
  RequestId next_id_ = 1;
};

}  // namespace sigedge::store
