#include "service/secret_file.h"

#include <sys/stat.h>

namespace sigedge::service {

Result<> check_secret_file_mode(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || (status.st_mode & (S_IRWXO | S_IWGRP)) == 0) return {};
  return make_error("cannot load {}: mode is {:04o}, expected 0600 or 0640 for a file with a key",
                    path, status.st_mode & ALLPERMS);
}

}  // namespace sigedge::service
