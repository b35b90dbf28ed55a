#pragma once

#include <map>

#include "checker/record/histogram.h"

namespace sigedge::checker {

// Of the phones that use a listener.
struct ListenerStatistics {
  std::uint64_t phone_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t failed_count = 0;                 // Without a 200 response.
  std::uint64_t exempt_count = 0;                 // Late or failed while P6 did not cover them.
  std::uint64_t copy_count = 0;                   // SIP retransmissions that were delivered.
  std::map<int, std::uint64_t> counts_by_status;  // 0 stands for no final response.
  Histogram response_delay;                       // Of the requests that P6 covers.
  Histogram reconnect_time;  // From the end of a connection until the next one has registered.
};

}  // namespace sigedge::checker
