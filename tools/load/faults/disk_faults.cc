#include "load/faults/disk_faults.h"

#include <fcntl.h>

#include "net/file_descriptor.h"

namespace sigedge::load {

Result<> replace_directory(const std::filesystem::path& directory,
                           const std::filesystem::path& source) {
  try {
    std::filesystem::remove_all(directory);
    if (std::filesystem::exists(source)) {
      std::filesystem::copy(source, directory, std::filesystem::copy_options::recursive);
    }
    return {};
  } catch (const std::filesystem::filesystem_error& error) {
    return Error{error.what()};
  }
}

// A running store deletes files at any time, so a file that cannot be opened is skipped.
void drop_page_cache(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const net::FileDescriptor file(open(entry->path().c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) continue;
    fdatasync(file.get());
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

}  // namespace sigedge::load
