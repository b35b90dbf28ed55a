#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>

namespace sigedge::client {

// Binds an object to the first process that claims it. After fork(), two processes with one flow
// would seal different datagrams under the same key and nonce (P3).
class ProcessOwnership {
 public:
  ProcessOwnership();  // Throws std::system_error if no memory can be mapped.

  // Makes this process the owner if there is none. Returns whether this process is the owner.
  [[nodiscard]] bool try_claim();
  [[nodiscard]] bool is_owner() const;
  [[nodiscard]] bool has_other_owner() const;

 private:
  struct Unmapper {
    void operator()(std::atomic<pid_t>* word) const;
  };
  using MappedWord = std::unique_ptr<std::atomic<pid_t>, Unmapper>;

  static MappedWord map_word(int flags);

  MappedWord shared_owner_;
  // Zero in a child, whose process ID can equal the owner's in another PID namespace.
  MappedWord private_owner_;
};

}  // namespace sigedge::client
