#pragma once

#include "protocol/admission.h"
#include "protocol/timing.h"
#include "protocol/wire/frames.h"

namespace sigedge::proxy {

// Applies one gateway worker's AdmissionLevel to phones' fragments, so that a refusal costs that
// worker nothing. Not thread-safe.
class UplinkAdmission {
 public:
  void set_level(MonotonicTime now, const AdmissionLevel& level) {
    received_.set_level(now, level);
  }

  [[nodiscard]] Duration get_queue_delay(MonotonicTime now) const {
    return received_.get_level(now).queue_delay;
  }

  // Returns whether the fragment repeats a new request that is probably still in the gateway's
  // queues. `age` is that of the message.
  [[nodiscard]] bool is_premature(MonotonicTime now, const GatewayNameFrame& name,
                                  Duration age) const {
    // Behind a backlog, it covers the growth of the queues, and an acknowledgement's way back.
    constexpr Duration kMargin = 750ms;
    const AdmissionLevel level = received_.get_level(now);
    const bool has_backlog = level.queue_delay > timing::kPingInterval || !level.admits_all();
    const Duration max_age = level.queue_delay + (has_backlog ? kMargin : 0s);
    return name.is_retransmission && name.priority != MessagePriority::kNormal && age < max_age;
  }

  // All fragments and copies of a new request have one hash, in every proxy. Other messages are
  // retransmitted, so their hash changes with each timeout.
  [[nodiscard]] bool try_admit_fragment(MonotonicTime now, std::string_view identity,
                                        const FragmentFrame& fragment,
                                        const GatewayNameFrame& name) {
    const AdmissionLevel level = received_.get_level(now);
    const MessagePriority priority = name.priority;
    if (level.admits_all()) return true;
    MessageId id = fragment.message_id;
    if (priority == MessagePriority::kNormal) id.number += now.time_since_epoch() / 100ms;
    return level.admits(classifier_.classify_message(now, hash_identity(identity), priority),
                        compute_admission_hash(id));
  }

 private:
  ReceivedAdmission received_;
  WorkClassifier classifier_;
};

}  // namespace sigedge::proxy
