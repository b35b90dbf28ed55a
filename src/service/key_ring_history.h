// Keeps a node from returning to an earlier key ring, such as one from a backup.
#pragma once

#include <map>

#include "service/key_ring_file.h"
#include "service/node_config.h"

namespace sigedge::service {

// Identifies a key ring without revealing its keys.
struct KeyRingSummary {
  KeyId active_key_id = 0;
  KeyId highest_key_id = 0;  // As in KeyRing.
  std::map<KeyId, std::string> fingerprints;
  // Of the keys that any loaded ring has removed or retired. Only saved summaries have these.
  KeyFingerprints removed_fingerprints;

  friend bool operator==(const KeyRingSummary&, const KeyRingSummary&) = default;
};

KeyRingSummary summarize_key_ring(const NodeConfig& config, const KeyRing& ring);
// Rejects a ring that no rotation derives from `previous`.
Result<> check_replacement_key_ring(const NodeConfig& config, const KeyRingSummary& previous,
                                    const KeyRing& candidate);

// As check_replacement_key_ring(), for the summary in `state_directory`, if there is one.
Result<> check_key_ring_history(const NodeConfig& config, const KeyRing& ring);
// Saves the summary of `ring` if it has changed. A failure is only logged.
void save_key_ring_history(const NodeConfig& config, const KeyRing& ring);

}  // namespace sigedge::service
