#pragma once

#include <cstdint>

namespace sigedge {

// The later a value, the sooner an overloaded gateway's messages are refused. The default is the
// highest priority, so a phone gains nothing by stating a false one.
enum class MessagePriority : std::uint8_t {
  kNormal,
  kNewRequest,  // Outside a dialog.
  kNewCall,
};

}  // namespace sigedge
