#pragma once

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/check.h"

namespace sigedge::test {

class TemporaryDirectory {
 public:
  TemporaryDirectory() : path_(std::filesystem::temp_directory_path() / "sigedge-test-XXXXXX") {
    SIGEDGE_CHECK(mkdtemp(path_.data()) != nullptr);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] std::string get_path(const std::string& file_name) const {
    return path_ + "/" + file_name;
  }

  // Returns the path of the file.
  std::string write_file(const std::string& file_name, std::string_view contents) const {
    std::ofstream(get_path(file_name)) << contents;
    return get_path(file_name);
  }

  // Runs a shell command in the directory. If it fails, prints its output and aborts.
  void run_command(const std::string& command) const {
    const std::string script =
        "cd '" + path_ + "' && { " + command + "; } >command.log 2>&1 || ! cat command.log";
    SIGEDGE_CHECK(std::system(script.c_str()) == 0);
  }

 private:
  std::string path_;
};

}  // namespace sigedge::test
