#pragma once

#include <cstdint>

namespace sigedge {

// What carries datagrams between a phone and a proxy. TCP is the fallback where UDP is blocked.
enum class Transport : std::uint8_t { kUdp, kTcp };

}  // namespace sigedge
