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

  // All fragments and copies of a new request have one hash, in every proxy. Other messages are
  // retransmitted, so their hash changes with each timeout. `age` is that of the message.
  [[nodiscard]] bool try_admit_fragment(MonotonicTime now, std::string_view identity,
                                        const FragmentFrame& fragment, const GatewayNameFrame& name,
                                        Duration age) {
    const AdmissionLevel level = received_.get_level(now);
    const MessagePriority priority = name.priority;
    // The first transmission is still in the gateway's queue.
    if (name.is_retransmission && priority != MessagePriority::kNormal && age < level.queue_delay) {
      return false;
    }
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
