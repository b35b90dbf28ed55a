#include "net/file.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <thread>

#include "support/temporary_directory.h"

namespace sigedge::net {
namespace {

// As the systemd units do, but only for the calling thread.
bool forbid_fchown() {
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fchown, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog program{instructions.size(), instructions.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(AtomicWriteTest, ReplacesFileWhileFchownIsForbidden) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path("state");
  std::thread([&] {
    ASSERT_TRUE(forbid_fchown());
    for (const std::string contents : {"first", "second"}) {
      ASSERT_TRUE(write_file_atomically(path, contents, 0600, IfExists::kReplace));
      EXPECT_EQ(*read_text_file(path), contents);
    }
  }).join();
}

}  // namespace
}  // namespace sigedge::net
