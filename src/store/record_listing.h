#pragma once

#include <functional>
#include <string>

#include "protocol/flow_record.h"

namespace sigedge::store {

// Streams every record in a store's `data_directory` to `visit_record`, in flow ID order. It writes
// nothing, and the store may have been killed. If the store is running, the listing covers what was
// synced before the call, or fails because a file was compacted meanwhile.
Result<> list_records(const std::string& data_directory,
                      const std::function<void(const SealedRecord& record)>& visit_record);

}  // namespace sigedge::store
