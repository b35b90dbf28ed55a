#pragma once

#include <string>

#include "client/connection.h"

namespace sigedge::agent {

// Fails unless `path` is empty, or can be a regular file in a writable directory.
Result<> check_state_path(const std::string& path);

// Returns the issuer and the subject that the JWT in the file claims, or "" if it has none.
std::string read_token_owner(const std::string& token_path);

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
  void write_state();

  std::string path_;
  client::Connection& connection_;
  FlowId saved_flow_id_;
  net::Timer timer_;
};

}  // namespace sigedge::agent
