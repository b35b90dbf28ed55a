#pragma once

#include <functional>
#include <string>

#include "net/tls_context.h"
#include "protocol/records/flow_record.h"
#include "protocol/records/partition_map.h"

namespace sigedge::store {

using RecordVisitor = std::function<void(const SealedRecord& record)>;

// Streams every record in a store's `data_directory` to `visit_record`, in flow ID order. It writes
// nothing, and the store may have been killed. The directory also holds expired records, and those
// of partitions that moved away. A listing of a running store can fail, or omit the records that
// the store flushed meanwhile.
Result<> list_records(const std::string& data_directory, const RecordVisitor& visit_record);

// Streams the records of the whole cluster from its running stores, some of them more than once and
// some expired. Fails unless 2 replicas of each partition answer. The certificate of `tls_context`
// must have the role of an administrator. Creation slots before `min_creation_time` are not read.
Result<> list_cluster_records(const PartitionMap& map,
                              std::shared_ptr<const net::TlsContext> tls_context,
                              const RecordVisitor& visit_record,
                              ClusterTime min_creation_time = {});

}  // namespace sigedge::store
