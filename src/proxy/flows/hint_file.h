#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string>

#include "net/event_loop.h"
#include "proxy/flows/address_hint.h"
#include "proxy/sockets/local_addresses.h"

namespace sigedge::proxy {

// One worker's address hints, in a file of fixed-size slots with checksums. Another thread writes
// them, so that a slow disk never stalls the worker. Nothing is synced: the page cache survives a
// crash of the process (journal/0172-warm-restart.md).
class HintFile {
 public:
  using Slot = ByteArray<72>;

  // `writer_loop` and `local_addresses` must outlive the object.
  HintFile(std::string path, net::EventLoop& writer_loop, LocalAddresses& local_addresses);

  // Returns at most `max_slot_count` slots. A corrupt one is empty.
  HintSlots read_hints(ClusterTime now, std::size_t max_slot_count);
  void queue_hint(HintIndex index, const std::optional<AddressHint>& hint);
  // Passes the queued hints to the writer's thread, unless that is busy, and retries failed writes.
  void flush_hints();
  // Returns whether the latest write failed.
  [[nodiscard]] bool is_failing() const;

 private:
  // Only the latest content of each slot waits, so a stalled or full disk costs bounded memory.
  using SlotUpdates = absl::btree_map<HintIndex, Slot>;
  struct Writer;

  std::shared_ptr<Writer> writer_;
  net::EventLoop& writer_loop_;
  LocalAddresses& local_addresses_;
  SlotUpdates queued_updates_;
};

std::string get_hint_file_path(const std::string& directory, std::size_t worker_index);
// Moves the hints of a process with another worker count to the files of their new workers. Call it
// before the workers start.
Result<> redistribute_hint_files(const std::string& directory, std::size_t worker_count);

}  // namespace sigedge::proxy
