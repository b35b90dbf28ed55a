#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.h"
#include "protocol/message_id.h"

namespace sigedge {

// A small superset of the messages that a receiver has forgotten. Their deadlines have passed, so
// it matters only after the cluster time has gone back. It then still rejects their copies (I8),
// and tells new messages from them by their sender and number.
class ForgottenMessages {
 public:
  // Adds every message with a deadline up to `deadline`.
  void add_all_messages(ClusterTime deadline) {
    common_deadline_ = std::max(common_deadline_, deadline);
  }

  // Undoes add_all_messages() for the deadlines after `deadline`.
  void limit_common_deadline(ClusterTime deadline) {
    common_deadline_ = std::min(common_deadline_, deadline);
  }

  // Beyond `max_sender_count` senders, treats the least recent one as in add_all_messages().
  void add_message(const MessageId& id, ClusterTime deadline, std::size_t max_sender_count) {
    const auto sender = std::find_if(
        senders_.begin(), senders_.end(),
        [&](const Sender& candidate) { return candidate.instance == id.sender_instance; });
    if (sender != senders_.end()) {
      sender->max_number = std::max(sender->max_number, id.number);
      sender->max_deadline = std::max(sender->max_deadline, deadline);
    } else if (senders_.size() < max_sender_count) {
      senders_.push_back({id.sender_instance, id.number, deadline});
    } else {
      Sender& oldest = *std::min_element(senders_.begin(), senders_.end(),
                                         [](const Sender& left, const Sender& right) {
                                           return left.max_deadline < right.max_deadline;
                                         });
      add_all_messages(oldest.max_deadline);
      oldest = {id.sender_instance, id.number, deadline};
    }
  }

  [[nodiscard]] bool may_contain(const MessageId& id, ClusterTime deadline) const {
    return deadline <= common_deadline_ ||
           std::any_of(senders_.begin(), senders_.end(), [&](const Sender& sender) {
             return sender.instance == id.sender_instance && id.number <= sender.max_number &&
                    deadline <= sender.max_deadline;
           });
  }

 private:
  struct Sender {
    std::uint64_t instance;
    std::uint64_t max_number;
    ClusterTime max_deadline;
  };

  ClusterTime common_deadline_;
  std::vector<Sender> senders_;
};

}  // namespace sigedge
