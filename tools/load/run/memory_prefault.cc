#include "load/run/memory_prefault.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "net/socket.h"

namespace sigedge::load {

Result<> prefault_memory(std::size_t byte_count) {
  const std::size_t page_size = sysconf(_SC_PAGESIZE);
  // Memory that is not free has been accessed already.
  const std::size_t page_count =
      std::min<std::size_t>(byte_count / page_size, sysconf(_SC_AVPHYS_PAGES) * 9 / 10);
  if (page_count == 0) return {};
  const std::size_t size = page_count * page_size;
  void* const memory =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    return make_error("cannot map {} bytes for generator.prefault_mb: {}", size,
                      net::describe_errno(errno));
  }
  madvise(memory, size, MADV_HUGEPAGE);

  // The other cores keep serving the phones.
  std::vector<std::jthread> threads(std::thread::hardware_concurrency() / 4 + 1);
  const std::size_t thread_count = threads.size();
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads[index] = std::jthread([=] {
      for (std::size_t page_index = page_count * index / thread_count;
           page_index < page_count * (index + 1) / thread_count; ++page_index) {
        static_cast<volatile char*>(memory)[page_index * page_size] = 1;
      }
    });
  }
  threads.clear();
  munmap(memory, size);
  return {};
}

}  // namespace sigedge::load
