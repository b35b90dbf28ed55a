#include "control/etcd/value_file.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <thread>

#include "net/file.h"
#include "net/socket.h"
#include "service/log.h"

namespace sigedge::control {
namespace {

StateFiles::Writer make_value_writer(NamedValues values) {
  return [values = std::move(values)](const auto& path) { return write_value_file(path, values); };
}

}  // namespace

std::string encode_named_values(const NamedValues& values) {
  std::string text;
  for (const auto& [name, value] : values) {
    text += fmt::format("{}\t{}\n", absl::CEscape(name), absl::CEscape(value));
  }
  return text;
}

Result<NamedValues> decode_named_values(std::string_view text) {
  NamedValues values;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()),
                                                     absl::ByAnyChar("\r\n"), absl::SkipEmpty())) {
    const std::size_t tab_index = line.find('\t');
    std::string name;
    std::string value;
    if (tab_index == absl::string_view::npos ||
        !absl::CUnescape(line.substr(0, tab_index), &name) ||
        !absl::CUnescape(line.substr(tab_index + 1), &value)) {
      return make_error("entry {} is malformed, expected a name, a tab and a value",
                        values.size() + 1);
    }
    values[name] = std::move(value);
  }
  return values;
}

// The number of records has no limit, so neither has the size of the file.
Result<std::optional<NamedValues>> read_value_file(const std::string& path) {
  const std::ifstream file(path);
  if (!file && errno == ENOENT) return std::optional<NamedValues>();
  if (!file) return make_error("cannot read {}: {}", path, net::describe_errno(errno));
  std::ostringstream text;
  text << file.rdbuf();
  Result<NamedValues> values = decode_named_values(text.view());
  if (!values) return make_error("cannot load {}: {}", path, values.error().message);
  return std::optional(*std::move(values));
}

Result<> write_value_file(const std::string& path, const NamedValues& values) {
  return net::write_file_atomically(path, encode_named_values(values), 0600,
                                    net::IfExists::kReplace);
}

StateFiles::StateFiles(std::string directory) : directory_(std::move(directory)) {
  if (!directory_.empty()) thread_.emplace("state-files");
}

std::optional<NamedValues> StateFiles::read_values(const std::string& file_name) const {
  if (!thread_) return std::nullopt;
  Result<std::optional<NamedValues>> values = read_value_file(get_path(file_name));
  if (values && *values) {
    const std::lock_guard lock(mutex_);
    saved_writers_.try_emplace(file_name, make_value_writer(**values));
  }
  if (values) return *std::move(values);
  service::log_error("state file ignored", {{"error", values.error()}});
  return std::nullopt;
}

void StateFiles::write_values(const std::string& file_name, NamedValues values,
                              net::Task on_finished) {
  write_file(file_name, make_value_writer(std::move(values)), std::move(on_finished));
}

void StateFiles::write_file(const std::string& file_name, Writer writer, net::Task on_finished) {
  if (!thread_) return on_finished();
  const std::lock_guard lock(mutex_);
  if (!pending_writes_.contains(file_name)) {
    thread_->get_loop().post([this, file_name] { finish_write(file_name); });
  }
  pending_writes_[file_name] = {std::move(writer), std::move(on_finished)};
}

bool StateFiles::is_writable() const {
  const std::lock_guard lock(mutex_);
  return failing_file_names_.empty() && net::read_monotonic_time() < write_deadline_;
}

void StateFiles::finish_write(const std::string& file_name) {
  constexpr Duration kWriteTimeout = 10s;
  std::unique_lock lock(mutex_);
  write_deadline_ = net::read_monotonic_time() + kWriteTimeout;
  PendingWrite write = std::move(pending_writes_.extract(file_name).mapped());
  lock.unlock();
  const Result<> result = write.writer(get_path(file_name));
  lock.lock();
  write_deadline_ = kNoDeadline;
  failing_file_names_.erase(file_name);
  if (!result) failing_file_names_.insert(file_name);
  if (result) saved_writers_[file_name].swap(write.writer);
  lock.unlock();
  if (result) {
    write.on_finished();
    return restore_missing_files();
  }

  service::log_error("state file not saved", {{"error", result.error()}});
  std::this_thread::sleep_for(250ms);
  lock.lock();
  repeat_write(file_name, write);
}

void StateFiles::restore_missing_files() {
  std::unique_lock lock(mutex_);
  // No entry is ever erased, so the iterator stays valid while the disk is accessed without the
  // lock.
  for (const auto& [file_name, writer] : saved_writers_) {
    lock.unlock();
    std::error_code error;
    const bool is_missing = !std::filesystem::exists(get_path(file_name), error) && !error;
    lock.lock();
    if (is_missing) repeat_write(file_name, {writer, [] {}});
  }
}

void StateFiles::repeat_write(const std::string& file_name, const PendingWrite& write) {
  if (pending_writes_.try_emplace(file_name, write).second) {
    thread_->get_loop().post([this, file_name] { finish_write(file_name); });
  }
}

}  // namespace sigedge::control
