#include "agent/state_file.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "net/clock.h"
#include "net/file.h"
#include "net/socket.h"
#include "service/log.h"

namespace sigedge::agent {
namespace {

// A write syncs the disk, so one that only updates the routes waits until they have settled.
constexpr Duration kRouteUpdateDelay = 1s;
constexpr Duration kRetryDelay = 5s;

// Removes the file if `state` is empty. Returns whether the file holds a flow.
bool try_replace_file(const std::string& path, ByteView state) {
  if (state.empty()) {
    unlink(path.c_str());
    return false;
  }
  const Result<> result =
      net::write_file_atomically(path, to_string_view(state), 0600, net::IfExists::kReplace);
  if (!result) service::log_warning("cannot save the flow", {{"error", result.error()}});
  return static_cast<bool>(result);
}

}  // namespace

Result<> check_state_path(const AgentConfig& config, const std::string& config_path) {
  const std::string& path = config.state_path;
  if (path.empty()) return {};
  std::error_code error;
  for (const std::string& input_path : {config_path, config.tls.certificate, config.tls.key,
                                        config.tls.authority, config.token_path}) {
    if (std::filesystem::equivalent(path, input_path, error)) {
      return make_error("cannot use --state-file {}: the agent reads it as {}", path, input_path);
    }
  }
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  if (exists(status) && !is_regular_file(status)) {
    return make_error("cannot use --state-file {}: it is not a regular file", path);
  }
  if (access((std::filesystem::path(path).parent_path() / ".").c_str(), W_OK) != 0) {
    return make_error("cannot write to the directory of --state-file {}: {}", path,
                      net::describe_errno(errno));
  }
  return {};
}

std::string find_token_owner(std::string_view token) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(token), '.');
  std::string payload;
  if (parts.size() != 3 || !absl::WebSafeBase64Unescape(parts[1], &payload)) return {};
  auto claims = nlohmann::json::parse(payload, nullptr, /*allow_exceptions=*/false);
  if (!claims.is_object() || !claims["iss"].is_string() || !claims["sub"].is_string()) return {};
  return claims["iss"].dump() + claims["sub"].dump();
}

StateFile::StateFile(net::EventLoop& loop, std::string path, client::Connection& connection)
    : path_(std::move(path)), connection_(connection), timer_(loop, [this] { continue_saving(); }) {
  if (access(path_.c_str(), F_OK) != 0) return;
  const Result<std::string> state = net::read_text_file(path_, client::kMaxSavedFlowSize);
  if (const Result<> result =
          state ? connection.resume_flow(to_byte_view(*state)) : state.error()) {
    saved_flow_id_ = connection.get_status().flow_id;
    service::log_info("resuming the saved flow", {{"flow", saved_flow_id_}});
  } else {
    service::log_warning("cannot resume the saved flow",
                         {{"path", path_}, {"error", result.error()}});
    if (!state || !(state->starts_with(client::kSavedFlowPrefix) ||
                    client::kSavedFlowPrefix.starts_with(*state)))
      preserve_foreign_file();
  }
}

// A file without the prefix may be damaged state, or one that was named by mistake.
void StateFile::preserve_foreign_file() {
  const std::string new_path =
      fmt::format("{}.invalid-{}", path_, net::read_wall_time().time_since_epoch().count());
  if (rename(path_.c_str(), new_path.c_str()) == 0) {
    return service::log_warning("renamed the file, which is no saved flow", {{"path", new_path}});
  }
  service::log_warning("cannot rename the file, so no flow is saved",
                       {{"path", path_}, {"error", net::describe_errno(errno)}});
  path_.clear();
}

StateFile::~StateFile() { start_write(); }

void StateFile::handle_status_change() {
  is_write_due_ = true;
  if (connection_.get_status().flow_id != saved_flow_id_) return continue_saving();
  timer_.start_after(kRouteUpdateDelay);
}

// One write at a time is in progress, and each is checked after kRetryDelay.
void StateFile::continue_saving() {
  if (is_writing_) return timer_.start_after(kRouteUpdateDelay);
  if (!is_write_due_ && is_saved_) return;
  start_write();
}

void StateFile::start_write() {
  const client::ClientStatus status = connection_.get_status();
  if (path_.empty() || status.connectivity != client::Connectivity::kConnected) return;
  saved_flow_id_ = status.flow_id;
  is_write_due_ = false;
  is_writing_ = true;
  timer_.start_after(kRetryDelay);
  writer_.get_loop().post([this, state = connection_.save_flow()] {
    is_saved_ = try_replace_file(path_, state);
    has_written_ = true;
    is_writing_ = false;
  });
}

}  // namespace sigedge::agent
