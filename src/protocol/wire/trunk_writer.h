#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <optional>

#include "base/fair_pool.h"
#include "protocol/wire/trunk_messages.h"

namespace sigedge {

// The sending side of one trunk. Once the queue or the link has a backlog, each identity has a
// share of it, and retransmissions do not queue up behind their originals.
class TrunkWriter {
 public:
  // `output` must outlive the writer.
  TrunkWriter(TrunkOutput& output, TrunkId trunk_id) : output_(&output), trunk_id_(trunk_id) {}

  // Returns false if the message was dropped. A message without `identity`, such as a heartbeat,
  // may use a part of the queue that phones cannot fill.
  bool send_message(const TrunkMessage& message, std::optional<IdentityHash> identity = {});

  [[nodiscard]] bool has_backlog();
  [[nodiscard]] TrunkLoad get_load() const { return output_->get_trunk_load(trunk_id_); }
  // Returns whether a peer from which nothing has arrived for `silence` counts as failed.
  [[nodiscard]] bool has_timed_out(Duration silence) const;

 private:
  struct Backlog {
    struct Entry {
      std::size_t hash;
      std::uint64_t end_offset;  // In the bytes that `written_byte_count_` counts.
    };

    FifoFairPool pool;
    std::deque<Entry> entries;
    absl::flat_hash_set<std::size_t> hashes;  // Of `entries`.
  };

  TrunkOutput* output_;
  TrunkId trunk_id_;
  std::uint64_t written_byte_count_ = 0;
  std::unique_ptr<Backlog> backlog_;  // Null without a backlog.
};

}  // namespace sigedge
