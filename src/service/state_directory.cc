#include "service/state_directory.h"

#include <filesystem>

#include "net/file.h"
#include "service/log.h"

namespace sigedge::service {
namespace {

std::string get_label_path(const NodeConfig& config) {
  return std::filesystem::path(config.state_directory) / "admin-public-key";
}

}  // namespace

Result<> check_state_directory(const NodeConfig& config) {
  if (config.state_directory.empty() || !config.control.admin_public_key) return {};
  const Result<std::string> label = net::read_text_file(get_label_path(config));
  if (!label || label->starts_with(encode_hex(*config.control.admin_public_key))) return {};
  return make_error(
      "state_directory belongs to another cluster: {} differs from control.admin_public_key; "
      "correct the configuration, or empty the directory",
      get_label_path(config));
}

void create_state_directory(const NodeConfig& config) {
  const std::string& path = config.state_directory;
  if (path.empty()) return;
  std::error_code error;
  if (std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (error)
    return log_error("cannot create state_directory", {{"path", path}, {"error", error.message()}});
  if (!config.control.admin_public_key || std::filesystem::exists(get_label_path(config), error))
    return;
  const Result<> written = net::write_file_atomically(
      get_label_path(config), encode_hex(*config.control.admin_public_key) + "\n", 0600,
      net::IfExists::kReplace);
  if (!written) log_error("cannot label state_directory", {{"error", written.error()}});
}

}  // namespace sigedge::service
