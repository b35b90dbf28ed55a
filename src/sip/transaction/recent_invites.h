#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <optional>
#include <utility>

#include "base/time.h"
#include "protocol/identifiers.h"
#include "sip/message/message.h"

namespace sigedge::sip {

// Remembers a value for each INVITE that may still ring, for its copies, its CANCEL and its ACK.
template <typename Value>
class RecentInvites {
 public:
  // `sender` is omitted for the core.
  void add_invite(const Message& invite, const Value& value, const EndpointId& sender = {}) {
    if (current_.size() == kMaxGenerationSize) previous_ = std::exchange(current_, {});
    current_[hash_transaction(invite, sender)] = value;
  }

  [[nodiscard]] std::optional<Value> find_value(const Message& request,
                                                const EndpointId& sender = {}) const {
    for (const Generation* generation : {&current_, &previous_}) {
      const auto entry = generation->find(hash_transaction(request, sender));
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
  using Generation = absl::flat_hash_map<std::size_t, Value>;

  static constexpr Duration kGenerationLifetime = 200s;  // Over SIP's timer C.
  static constexpr std::size_t kMaxGenerationSize = 200'000;

  static std::size_t hash_transaction(const Message& request, const EndpointId& sender) {
    return absl::HashOf(sender, request.top_via.branch, request.get_value(HeaderType::kCallId));
  }

  Generation current_;
  Generation previous_;
  MonotonicTime generation_deadline_;
};

}  // namespace sigedge::sip
