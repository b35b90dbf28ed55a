#pragma once

#include "agent/config.h"
#include "client/driver/connection.h"

namespace sigedge::agent {

// Loads the credentials. The instance is the agent's own, so another client that uses the result
// must change it, or it would receive the agent's messages.
Result<client::ConnectionOptions> make_connection_options(const AgentConfig& config);

// Runs an agent until SIGINT or SIGTERM. SIGHUP reloads its credentials.
Result<> run_agent(const AgentConfig& config);

}  // namespace sigedge::agent
