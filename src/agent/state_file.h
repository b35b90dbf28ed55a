#pragma once

#include <string>

#include "agent/config.h"
#include "client/connection.h"

namespace sigedge::agent {

// Fails unless `config.state_path` is empty, or can be a regular file in a writable directory and
// is none of the agent's other files.
Result<> check_state_path(const AgentConfig& config, const std::string& config_path);

// Returns the issuer and the subject that the JWT claims, or "" if it has none.
std::string find_token_owner(std::string_view token);

// Resumes the flow that a file holds, and keeps the file up to date. A failure of either is logged,
// and costs only a handshake.
class StateFile {
 public:
  // Call it before the loop runs. `connection` must outlive the StateFile.
  StateFile(net::EventLoop& loop, std::string path, client::Connection& connection);
  StateFile(const StateFile&) = delete;
  StateFile& operator=(const StateFile&) = delete;
  ~StateFile() { write_state(); }

  void handle_status_change();

 private:
  void preserve_foreign_file();
  void write_state();

  std::string path_;  // Empty if the file must not be replaced.
  client::Connection& connection_;
  FlowId saved_flow_id_;
  net::Timer timer_;
};

}  // namespace sigedge::agent
