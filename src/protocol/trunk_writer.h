#pragma once

#include <memory>
#include <optional>

#include "base/fair_pool.h"
#include "protocol/trunk_messages.h"

namespace sigedge {

// The sending side of one trunk: it encodes for the negotiated version, and gives each identity a
// share of the queue once that has a backlog.
class TrunkWriter {
 public:
  // `output` must outlive the writer.
  TrunkWriter(TrunkOutput& output, TrunkId trunk_id)
      : output_(&output), trunk_id_(trunk_id), version_(output.get_trunk_version(trunk_id)) {}

  // Returns false if the message was dropped, or does not exist in the peer's version. A message
  // without `identity`, such as a heartbeat, may use a part of the queue that phones cannot fill.
  bool send_message(const TrunkMessage& message, std::optional<IdentityHash> identity = {});

  [[nodiscard]] bool has_backlog();

 private:
  TrunkOutput* output_;
  TrunkId trunk_id_;
  TrunkVersion version_;
  std::size_t max_queued_byte_count_ = 0;  // An upper bound, which saves most queries.
  std::unique_ptr<FifoFairPool> backlog_;  // Null without a backlog.
};

}  // namespace sigedge
