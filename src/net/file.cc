#include "net/file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <cstdlib>

#include "net/socket.h"

namespace sigedge::net {
namespace {

bool write_all(const FileDescriptor& file, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t size = write(file.get(), contents.data(), contents.size());
    if (size < 0) return false;
    contents.remove_prefix(size);
  }
  return true;
}

// Root may replace a file that a service's user must still be able to read. Any other user keeps
// what it may: the systemd units forbid fchown() even if it would change nothing.
bool copy_existing_owner(const std::string& path, const FileDescriptor& file) {
  struct stat status {};
  return stat(path.c_str(), &status) != 0 ||
         (status.st_uid == geteuid() && status.st_gid == getegid()) ||
         fchown(file.get(), status.st_uid, status.st_gid) == 0 || geteuid() != 0;
}

bool sync_parent_directory(const std::string& path) {
  const std::string directory_path = path.substr(0, path.rfind('/') + 1) + ".";
  const FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_CLOEXEC));
  return directory && fsync(directory.get()) == 0;
}

}  // namespace

Result<std::string> read_text_file(const std::string& path, std::size_t max_size) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string contents;
  std::array<char, 16'384> chunk;
  while (true) {
    const ssize_t size = file ? read(file.get(), chunk.data(), chunk.size()) : -1;
    if (size < 0) return make_error("cannot read {}: {}", path, describe_errno(errno));
    if (size == 0) break;
    contents.append(chunk.data(), size);
    if (contents.size() > max_size) {
      return make_error("cannot read {}: size exceeds the limit of {} bytes", path, max_size);
    }
  }
  if (contents.starts_with("\xff\xfe") || contents.starts_with("\xfe\xff")) {
    return make_error("cannot read {}: encoding is UTF-16, expected UTF-8", path);
  }
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (contents.starts_with(kByteOrderMark)) contents.erase(0, kByteOrderMark.size());
  return contents;
}

Result<> write_file_atomically(const std::string& path, std::string_view contents, mode_t mode,
                               IfExists if_exists) {
  std::string temporary_path = path + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  const auto publish_file = if_exists == IfExists::kReplace ? rename : link;
  const bool is_written =
      file && copy_existing_owner(path, file) && fchmod(file.get(), mode) == 0 &&
      write_all(file, contents) && fsync(file.get()) == 0 &&
      publish_file(temporary_path.c_str(), path.c_str()) == 0 && sync_parent_directory(path);
  const int error_number = errno;
  if (file) unlink(temporary_path.c_str());
  if (!is_written) return make_error("cannot write {}: {}", path, describe_errno(error_number));
  return {};
}

}  // namespace sigedge::net
