#pragma once

#include "control/diagnostics/phone_diagnostics.h"
#include "net/event_loop.h"

namespace sigedge::proxy {

class FlowTable;

// Searches a worker's flows on `worker_loop`, a few thousand in each iteration, so that datagrams
// are served in between. `find_table` runs on that loop, and returns null until the worker has
// started.
control::PhoneDiagnostics::FlowSource make_flow_source(
    net::EventLoop& worker_loop, std::function<const FlowTable*()> find_table);

}  // namespace sigedge::proxy
