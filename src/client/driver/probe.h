#pragma once

#include <string>

#include "client/driver/connection.h"

namespace sigedge::client {

struct ProbeReport {
  SocketAddress proxy_address;  // The proxy that carried the request.
  Transport transport = Transport::kUdp;
  Duration handshake_time{};   // Until the flow was granted, including retries.
  Duration route_time{};       // From then until a route answered.
  Duration round_trip_time{};  // From sending OPTIONS to its final response.
  int status_code = 0;         // Of that response.
  std::string status_line;     // Printable ASCII, as in "SIP/2.0 200 OK".
};

// Checks the whole path as a phone uses it: establishes a flow, and sends SIP OPTIONS to the core.
// Blocks for up to `timeout`. The flow has a random instance, so it displaces no phone's flow. An
// error names the stage that failed. 408, 480 and 5xx responses, except 501, are errors.
Result<ProbeReport> run_probe(ConnectionOptions options, Duration timeout = 10s);

}  // namespace sigedge::client
