#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "net/event_loop.h"
#include "proxy/address_hint.h"
#include "proxy/local_addresses.h"

namespace sigedge::proxy {

// One worker's address hints, in a file of fixed-size slots with checksums. Another thread writes
// them, so that a slow disk never stalls the worker. Nothing is synced: the page cache survives a
// crash of the process (journal/0172-warm-restart.md).
class HintFile {
 public:
  // Creates the file if necessary. `writer_loop` and `local_addresses` must outlive the object.
  static Result<HintFile> open(const std::string& path, net::EventLoop& writer_loop,
                               LocalAddresses& local_addresses);

  // Returns at most `max_slot_count` slots. A corrupt one is empty.
  HintSlots read_hints(std::size_t max_slot_count);
  void queue_hint(HintIndex index, const std::optional<AddressHint>& hint);
  // Passes the queued hints to the writer's thread, or drops them if that is too far behind.
  void flush_hints();

 private:
  struct SharedFile;

  HintFile(std::shared_ptr<SharedFile> file, net::EventLoop& writer_loop,
           LocalAddresses& local_addresses)
      : file_(std::move(file)), writer_loop_(writer_loop), local_addresses_(local_addresses) {}

  std::shared_ptr<SharedFile> file_;
  net::EventLoop& writer_loop_;
  LocalAddresses& local_addresses_;
  Bytes queued_updates_;  // Each is a HintIndex and the content of its slot.
};

}  // namespace sigedge::proxy
