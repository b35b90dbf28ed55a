#pragma once

#include "agent/config.h"

namespace sigedge::agent {

// Runs an agent until SIGINT or SIGTERM. SIGHUP reloads its credentials.
Result<> run_agent(const AgentConfig& config);

}  // namespace sigedge::agent
