#include "proxy/overload/link_admission.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sigedge::proxy {
namespace {

// From this ratio, messages cause half of the packets. That of the production mix is 0.12.
constexpr double kMinFragmentsPerKeepalive = 0.3;
constexpr Duration kCountTimeConstant = 500ms;

}  // namespace

void LinkAdmission::update_fraction(MonotonicTime now, Duration round_trip,
                                    Duration keepalive_delay) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(updated_at_, now), 100ms);
  const bool is_caused_by_messages =
      get_fraction() < 1 || fragment_count_ > kMinFragmentsPerKeepalive * keepalive_count_;
  delay_ = is_caused_by_messages ? std::min(round_trip, 2 * keepalive_delay) : 0s;
  controller_.update_fraction(elapsed, delay_);
  const double retention = std::exp(-1.0 * elapsed / kCountTimeConstant);
  keepalive_count_ *= retention;
  fragment_count_ *= retention;
}

}  // namespace sigedge::proxy
