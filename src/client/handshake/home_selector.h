#pragma once

#include <span>

#include "client/client_types.h"

namespace sigedge::client {

// Decides where the handshakes of a phone in a deployment with cells go
// (journal/1423-finding-a-home.md). A phone of a single cell has none. It performs no I/O and reads
// no clock.
class HomeSelector {
 public:
  // The head start of the phone's current region. Another has to be this much nearer.
  static constexpr Duration kRegionMargin = 30ms;

  // Call it only on a new object. `homes` must not be empty.
  void record_grant(HomeList homes);
  // Returns false if the running handshake allowed no redirect.
  bool record_redirect(HomeList homes);
  // The home is lost, and the next handshake goes to its partner's proxy at `address`.
  void record_partner(const SocketAddress& address);
  // `index` is one of the latest race.
  void record_connection(std::size_t index);
  void record_failure(bool is_overload);
  void record_network_change();

  // Starts a handshake, and returns its attempts in order of importance. If there are none, it goes
  // to a configured address. `routes` are those of a working flow, which keeps its region if
  // `is_pinned`.
  std::vector<ConnectionAttempt> start_race(std::span<const SocketAddress> routes, bool is_pinned);

  [[nodiscard]] HomeScope get_scope() const { return scope_; }
  [[nodiscard]] const SocketAddress& get_address(std::size_t index) const {
    return attempts_[index].connection.address;
  }
  [[nodiscard]] bool is_racing() const { return !attempts_.empty(); }
  // Those of the latest grant or redirect. The phone's region is first, if it has one.
  [[nodiscard]] HomeList list_homes() const;

 private:
  using RegionId = std::optional<std::uint32_t>;
  struct Attempt {
    ConnectionAttempt connection;
    RegionId region_id;
  };

  void add_preferred_attempts(std::span<const SocketAddress> addresses);
  void add_other_attempts(const HomeList& homes, RegionId omitted_id);

  HomeList homes_;
  RegionId region_id_;  // Of the flow, or without a working one, of the latest connection.
  RegionId avoided_id_;
  HomeList targets_;  // The partner, or those of a redirect that answered HomeScope::kThisRegion.

  // Of the running or latest handshake.
  std::vector<Attempt> attempts_;
  std::optional<std::size_t> winner_index_;
  HomeScope scope_ = HomeScope::kAnyRegion;
  bool has_routes_ = false;

  // Since the latest grant.
  std::optional<SocketAddress> failed_address_;
  int failure_count_ = 0;
  int region_failure_count_ = 0;  // Other than by overload.
  bool follows_redirect_ = false;
  bool is_overloaded_ = false;
  bool needs_list_ = false;
};

}  // namespace sigedge::client
