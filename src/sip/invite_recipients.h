#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <optional>
#include <utility>

#include "base/time.h"
#include "protocol/identifiers.h"
#include "sip/message.h"

namespace sigedge::sip {

// Remembers which phone got the core's recent INVITEs. Their CANCEL and ACK must repeat the Route
// (RFC 3261 section 9.1), but OpenSIPS omits one that came from a Path.
class InviteRecipients {
 public:
  void add_invite(const Message& invite, const EndpointId& endpoint) {
    if (current_.size() == kMaxGenerationSize) previous_ = std::exchange(current_, {});
    current_[hash_transaction(invite)] = endpoint;
  }

  [[nodiscard]] std::optional<EndpointId> find_recipient(const Message& request) const {
    for (const Generation* generation : {&current_, &previous_}) {
      const auto entry = generation->find(hash_transaction(request));
      if (entry != generation->end()) return entry->second;
    }
    return std::nullopt;
  }

  void advance_time(MonotonicTime now) {
    if (now < generation_deadline_) return;
    previous_ = std::exchange(current_, {});
    generation_deadline_ = now + kGenerationLifetime;
  }

 private:
  using Generation = absl::flat_hash_map<std::size_t, EndpointId>;

  static constexpr Duration kGenerationLifetime = 200s;  // Over SIP's timer C.
  static constexpr std::size_t kMaxGenerationSize = 200'000;

  static std::size_t hash_transaction(const Message& request) {
    return absl::HashOf(request.top_via.branch, request.get_value(HeaderType::kCallId));
  }

  Generation current_;
  Generation previous_;
  MonotonicTime generation_deadline_;
};

}  // namespace sigedge::sip
