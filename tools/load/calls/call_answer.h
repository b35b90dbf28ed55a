#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "checker/run_time.h"

namespace sigedge::load {

// A 2xx response to an INVITE, which its sender repeats on any transport until the ACK arrives
// (RFC 3261 section 13.3.1.4).
class UnconfirmedAnswer {
 public:
  UnconfirmedAnswer(checker::RunTime now, Bytes response)
      : response_(std::move(response)), deadline_(now + interval_), expiry_time_(now + 32s) {}

  [[nodiscard]] const Bytes& get_response() const { return response_; }
  [[nodiscard]] checker::RunTime get_deadline() const { return deadline_; }

  // Call it at the deadline. Returns false if the ACK has timed out.
  bool schedule_retransmission(checker::RunTime now) {
    interval_ = std::min<Duration>(2 * interval_, 4s);
    deadline_ = now + interval_;
    return now < expiry_time_;
  }

 private:
  Bytes response_;
  Duration interval_ = 500ms;
  checker::RunTime deadline_;
  checker::RunTime expiry_time_;
};

}  // namespace sigedge::load
