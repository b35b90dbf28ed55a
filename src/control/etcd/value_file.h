// Copies of etcd values, as text with one escaped name, a tab and an escaped value on each line.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"
#include "net/loop_thread.h"

namespace sigedge::control {

using NamedValues = std::map<std::string, std::string, std::less<>>;

std::string encode_named_values(const NamedValues& values);
Result<NamedValues> decode_named_values(std::string_view text);

// Returns nothing if the file does not exist.
Result<std::optional<NamedValues>> read_value_file(const std::string& path);
Result<> write_value_file(const std::string& path, const NamedValues& values);

// A node's files in its `state_directory`. A thread writes them, so that a slow disk cannot block
// the main loop. A failed write is logged and repeated. Each write also restores the files that
// have been deleted since they were read or written.
class StateFiles {
 public:
  // With an empty `directory` there are no files.
  explicit StateFiles(std::string directory);

  [[nodiscard]] std::optional<NamedValues> read_values(const std::string& file_name) const;
  // `on_finished` runs on any thread once the file is synced, unless a later write supersedes it.
  void write_values(
      const std::string& file_name, NamedValues values, net::Task on_finished = [] {});
  // As write_values(), for any content. `writer` receives the path, and runs on another thread.
  using Writer = std::function<Result<>(const std::string& path)>;
  void write_file(const std::string& file_name, Writer writer, net::Task on_finished);
  [[nodiscard]] std::string get_path(const std::string& file_name) const {
    return directory_ + "/" + file_name;
  }
  // Returns whether the latest attempt to write each file has succeeded, and none has stalled.
  [[nodiscard]] bool is_writable() const;

 private:
  struct PendingWrite {
    Writer writer;
    net::Task on_finished;
  };

  void finish_write(const std::string& file_name);
  void restore_missing_files();
  // Does nothing if a later write is pending. Requires that `mutex_` is locked.
  void repeat_write(const std::string& file_name, const PendingWrite& write);

  std::string directory_;
  mutable std::mutex mutex_;
  std::set<std::string> failing_file_names_;
  MonotonicTime write_deadline_ = kNoDeadline;  // Of the write in progress.
  std::map<std::string, PendingWrite> pending_writes_;
  mutable std::map<std::string, Writer> saved_writers_;  // By file name.
  std::optional<net::LoopThread> thread_;
};

}  // namespace sigedge::control
