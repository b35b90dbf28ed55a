// Opens a client, sends a message and closes it, with memory exhausted from the first allocation
// on, then from the second, and so on, until the message is acknowledged. Fails if a closed client
// still holds the message. Prints the number of failed clients, and of the C++ and OpenSSL blocks
// that were not freed.
//
//   exhaust_memory PROXIES SERVICE_NAME CERTIFICATE KEY AUTHORITY

#include <malloc.h>
#include <openssl/crypto.h>
#include <poll.h>
#include <sigedge/sigedge.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <new>

namespace {

constexpr char kMessage[60'000] = "x";

thread_local long available_allocation_count = 0;
std::atomic<long> block_count = 0;
long openssl_block_count = 0;
long message_block_count = 0;

bool has_message_size(void* block) {
  return malloc_usable_size(block) / 1000 == sizeof kMessage / 1000;
}

void* reallocate_for_openssl(void* block, std::size_t size, const char* /*file*/, int /*line*/) {
  openssl_block_count += (size != 0) - (block != nullptr);
  if (size != 0) return std::realloc(block, size);
  std::free(block);
  return nullptr;
}

void count_openssl_blocks() {
  const int is_set = CRYPTO_set_mem_functions(
      [](std::size_t size, const char* file, int line) {
        return reallocate_for_openssl(nullptr, size, file, line);
      },
      reallocate_for_openssl,
      [](void* block, const char* file, int line) {
        reallocate_for_openssl(block, 0, file, line);
      });
  if (is_set != 1) std::abort();
}

struct Outcome {
  bool is_acknowledged = false;
  bool has_failed = false;
};

void handle_event(sigedge_client* /*client*/, const sigedge_event* event, void* user_data) {
  Outcome& outcome = *static_cast<Outcome*>(user_data);
  outcome.is_acknowledged |= event->type == SIGEDGE_EVENT_SEND_ACKNOWLEDGED;
  outcome.has_failed |= event->type == SIGEDGE_EVENT_CLIENT_FAILED;
}

Outcome run_client(const sigedge_config& config) {
  Outcome outcome;
  sigedge_client* const client = sigedge_open(&config, handle_event, &outcome, nullptr, 0);
  if (client == nullptr) return outcome;
  sigedge_notify_network_change(client);  // Starts a lookup if a proxy has a host name.
  sigedge_send(client, kMessage, sizeof kMessage, nullptr);
  pollfd descriptor{sigedge_get_fd(client), POLLIN, 0};
  while (!outcome.is_acknowledged && !outcome.has_failed) {
    poll(&descriptor, 1, -1);
    sigedge_process(client);
    sigedge_get_status(client);
  }
  sigedge_close(client);
  return outcome;
}

}  // namespace

void* operator new(std::size_t size) {
  if (available_allocation_count == 1) throw std::bad_alloc();
  --available_allocation_count;
  void* const block = std::malloc(size);
  ++block_count;
  if (has_message_size(block)) ++message_block_count;
  return block;
}

void operator delete(void* block) noexcept {
  if (block != nullptr) --block_count;
  if (has_message_size(block)) --message_block_count;
  std::free(block);
}

int main(int /*argc*/, char** argv) {
  const sigedge_config config{sizeof config, argv[1], argv[2], argv[3], argv[4], argv[5], "test"};
  count_openssl_blocks();
  run_client(config);  // Fills OpenSSL's caches.
  openssl_block_count = 0;
  long limit = 0;
  do {
    available_allocation_count = ++limit;
  } while (!run_client(config).is_acknowledged);
  std::printf("%ld %ld %ld\n", limit - 1, block_count.load(), openssl_block_count);
  if (message_block_count == 0) return EXIT_SUCCESS;
  std::printf("%ld messages have leaked, expected 0\n", message_block_count);
  return EXIT_FAILURE;
}
