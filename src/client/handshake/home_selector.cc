#include "client/handshake/home_selector.h"

#include <algorithm>
#include <utility>

namespace sigedge::client {
namespace {

constexpr int kFailuresBeforeOtherRegion = 2;
// A list may be forged, or have only overloaded proxies.
constexpr int kFailuresPerHomeList = 4;

}  // namespace

void HomeSelector::record_grant(HomeList homes) {
  region_id_ = homes.front().region_id;
  homes_ = std::move(homes);
}

bool HomeSelector::record_redirect(HomeList homes) {
  if (scope_ == HomeScope::kThisCell) return false;
  (scope_ == HomeScope::kAnyRegion ? homes_ : targets_) = std::move(homes);
  follows_redirect_ = true;
  needs_list_ = false;
  return true;
}

void HomeSelector::record_partner(const SocketAddress& address) {
  targets_ = {Home{.addresses = {address}}};
  needs_list_ = false;
}

void HomeSelector::record_connection(std::size_t index) {
  winner_index_ = index;
  if (!has_routes_) region_id_ = attempts_[index].region_id;
}

void HomeSelector::record_failure(bool is_overload) {
  const bool is_online = std::exchange(follows_redirect_, false) || winner_index_;
  is_overloaded_ = is_overload;
  needs_list_ = is_racing() && (!winner_index_ || ++failure_count_ % kFailuresPerHomeList == 0);
  // A phone without a network must not hold that against its region.
  if (!is_racing() || !is_online) return;
  const Attempt& attempt = attempts_[winner_index_.value_or(0)];
  failed_address_ = attempt.connection.address;
  if (is_overload || ++region_failure_count_ < kFailuresBeforeOtherRegion) return;
  avoided_id_ = attempt.region_id;
  region_failure_count_ = 0;
}

void HomeSelector::record_network_change() {
  avoided_id_.reset();
  region_failure_count_ = 0;
  is_overloaded_ = false;
}

std::vector<ConnectionAttempt> HomeSelector::start_race(std::span<const SocketAddress> routes,
                                                        bool is_pinned) {
  attempts_.clear();
  winner_index_.reset();
  has_routes_ = !routes.empty();
  is_pinned &= has_routes_;
  if (needs_list_) {
    scope_ = HomeScope::kAnyRegion;
    return {};
  }
  scope_ = targets_.empty() ? HomeScope::kThisRegion : HomeScope::kThisCell;
  if (!targets_.empty()) {
    add_other_attempts(std::exchange(targets_, {}), std::nullopt);
  } else {
    if (!avoided_id_ || avoided_id_ != region_id_ || is_pinned) {
      const auto home = std::ranges::find(homes_, region_id_, &Home::region_id);
      add_preferred_attempts(has_routes_ || home == homes_.end() ? routes : home->addresses);
    }
    // An overloaded region's phones wait for it.
    if (attempts_.empty() || !(is_pinned || is_overloaded_)) add_other_attempts(homes_, region_id_);
  }
  // With no region left, any cell will do.
  if (attempts_.empty()) scope_ = HomeScope::kThisCell;
  std::vector<ConnectionAttempt> connections;
  for (const Attempt& attempt : attempts_) connections.push_back(attempt.connection);
  return connections;
}

// With two, neither a lost SYN nor a proxy that is down loses the race for the region.
void HomeSelector::add_preferred_attempts(std::span<const SocketAddress> addresses) {
  for (const SocketAddress& address : addresses) {
    if (attempts_.size() == Home::kMaxAddressCount) return;
    if (address != failed_address_ || addresses.size() == 1)
      attempts_.push_back({{address}, region_id_});
  }
}

void HomeSelector::add_other_attempts(const HomeList& homes, RegionId omitted_id) {
  const bool has_preference = !attempts_.empty();
  for (std::size_t index = 0; index < (has_preference ? 1 : Home::kMaxAddressCount); ++index) {
    for (const Home& home : homes) {
      if (index >= home.addresses.size() || home.region_id == omitted_id ||
          (home.region_id == avoided_id_ && scope_ != HomeScope::kThisCell)) {
        continue;
      }
      attempts_.push_back(
          {{home.addresses[index], has_preference ? kRegionMargin : 0s}, home.region_id});
    }
  }
}

HomeList HomeSelector::list_homes() const {
  HomeList homes = homes_;
  std::stable_partition(homes.begin(), homes.end(),
                        [&](const Home& home) { return home.region_id == region_id_; });
  return homes;
}

}  // namespace sigedge::client
