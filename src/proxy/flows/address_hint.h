#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/identifiers.h"
#include "proxy/sockets/phone_path.h"

namespace sigedge::proxy {

// Where an endpoint's flow was last validated. It lets the next process of a proxy prompt the phone
// to resync, and nothing else: it may be outdated or wrong, and is never a validated path (I7).
struct AddressHint {
  FlowId flow_id;
  EndpointId endpoint;
  PhonePath path;
  // Set by the first process that restores the hint, so that further restarts do not prolong it.
  ClusterTime expires_at = ClusterTime::max();
};

using HintIndex = std::uint32_t;
inline constexpr HintIndex kNoHintIndex = UINT32_MAX;
// The hints of one worker, by HintIndex.
using HintSlots = std::vector<std::optional<AddressHint>>;

// Keeps the hints of one worker across a restart. It may lose any of them, and by default all.
class HintStorage {
 public:
  virtual ~HintStorage() = default;

  // Called once, before any write.
  virtual HintSlots read_hints() { return {}; }
  virtual void write_hint(HintIndex /*index*/, const std::optional<AddressHint>& /*hint*/) {}
};

}  // namespace sigedge::proxy
