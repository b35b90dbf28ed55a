#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "checker/record/cell_statistics.h"
#include "protocol/limits.h"

namespace sigedge::checker {

// Why a phone has fewer working routes than configured: the cause of its latest loss.
enum class MissingRouteCause : std::uint8_t {
  kNoFlow,
  kNewFlow,      // It has yet to open all routes of its flow.
  kTooFewZones,  // It has two routes, and fewer than three zones have a working proxy.
  kProxyFailure,
  kProxyDrain,
  kLostMapping,  // The NAT has rebound the mapping, or the phone has let it expire.
  kClosed,       // By the phone.
  kChallenged,   // The proxy no longer has a validated address.
};
inline constexpr auto kMissingRouteCauseNames =
    std::to_array<std::string_view>({"no_flow", "new_flow", "too_few_zones", "proxy_failure",
                                     "proxy_drain", "lost_mapping", "closed", "challenged"});

// The phones' working routes at one time.
struct RouteCensus {
  std::array<std::uint64_t, kRouteCount + 1> phones_by_route_count{};
  std::array<std::uint64_t, kMissingRouteCauseNames.size()> phones_by_cause{};
  CellCensus cells;  // Empty with one cell.

  void merge_from(const RouteCensus& other);
  [[nodiscard]] std::uint64_t count_phones() const;
  [[nodiscard]] std::uint64_t count_incomplete_phones() const;
  // The share of the phones that have all of their routes; 0 without any phone.
  [[nodiscard]] double get_complete_percent() const;
};

}  // namespace sigedge::checker
