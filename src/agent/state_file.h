#pragma once

#include <atomic>
#include <string>

#include "agent/config.h"
#include "client/driver/connection.h"
#include "net/loop_thread.h"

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
  ~StateFile();

  void handle_status_change();
  // Returns whether the first write of this process is in progress.
  [[nodiscard]] bool is_first_write_pending() const { return is_writing_ && !has_written_; }

 private:
  void preserve_foreign_file();
  void continue_saving();
  void start_write();

  std::string path_;  // Empty if the file must not be replaced.
  client::Connection& connection_;
  FlowId saved_flow_id_;
  net::Timer timer_;
  std::atomic<bool> is_writing_ = false;
  std::atomic<bool> has_written_ = false;
  std::atomic<bool> is_saved_ = false;  // By the latest write.
  bool is_write_due_ = false;
  // A write syncs the disk, which must not delay a call. Destruction completes the queued ones.
  net::LoopThread writer_{"state-writer"};
};

}  // namespace sigedge::agent
