#pragma once

#include <atomic>
#include <filesystem>

#include "control/etcd/value_file.h"
#include "store/disk/stored_time.h"

namespace sigedge::store {

// Keeps a StoredTime in the data directory, outside the database, which a quarantine removes.
class TimeFiles {
 public:
  explicit TimeFiles(const std::string& data_directory);

  StoredTime load_time();
  // Does not block. After the write of a `time` that is no correction, it deletes the operator's
  // file, if load_time() has found it.
  void save_time(const StoredTime& time);

 private:
  std::filesystem::path correction_path_;
  std::atomic<bool> is_correction_ = false;
  control::StateFiles files_;
};

}  // namespace sigedge::store
