#include "client/library/process_ownership.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace sigedge::client {

ProcessOwnership::ProcessOwnership()
    : shared_owner_(map_word(MAP_SHARED)), private_owner_(map_word(MAP_PRIVATE)) {
#ifdef __linux__
  madvise(private_owner_.get(), sizeof *private_owner_, MADV_WIPEONFORK);
#endif
}

bool ProcessOwnership::try_claim() {
  if (is_owner()) return true;
  pid_t no_owner = 0;
  if (!shared_owner_->compare_exchange_strong(no_owner, getpid())) return false;
  *private_owner_ = getpid();
  return true;
}

bool ProcessOwnership::is_owner() const { return *private_owner_ == getpid(); }

bool ProcessOwnership::has_other_owner() const { return *shared_owner_ != 0 && !is_owner(); }

void ProcessOwnership::Unmapper::operator()(std::atomic<pid_t>* word) const {
  munmap(word, sizeof *word);
}

ProcessOwnership::MappedWord ProcessOwnership::map_word(int flags) {
  void* const page = mmap(nullptr, sizeof(std::atomic<pid_t>), PROT_READ | PROT_WRITE,
                          flags | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "cannot map a page");
  return MappedWord(new (page) std::atomic<pid_t>(0));
}

}  // namespace sigedge::client
