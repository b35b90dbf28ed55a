#pragma once

#include <filesystem>

#include "control/value_file.h"
#include "store/stored_time.h"

namespace sigedge::store {

// Keeps a StoredTime in the data directory. It is not in the database, because earlier releases
// parse every unknown key as a digest.
class TimeFiles {
 public:
  explicit TimeFiles(const std::string& data_directory);

  StoredTime load_time();
  // Does not block.
  void save_bound(const TimeBound& bound);
  // Deletes the operator's file, if load_time() has found it.
  void finish_correction();

 private:
  std::filesystem::path correction_path_;
  bool is_correction_ = false;
  control::StateFiles files_;
};

}  // namespace sigedge::store
