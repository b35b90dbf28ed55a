#pragma once

#include <string>

#include "fault_model/seeded_random.h"
#include "proxy/handshake/flow_issuer.h"
#include "proxy/worker_types.h"
#include "store/replica/replica_options.h"

namespace sigedge::simulator {

using fault_model::SeededRandom;

// Every profile checks safety, and progress after its faults have ended.
enum class Profile : std::uint8_t {
  kChaos,     // Any faults, overlapping.
  kControl,   // Clocks are wrong, phones are revoked, and nodes restart, also from backups.
  kStore,     // As kChaos, but with frequent reads and writes, and only faults that affect stores.
  kTakeover,  // Proxies or a zone fail under P2's conditions.
  kMembership,  // Nodes are added and drained while a store fails.
  kPartition,   // Any sets of links between nodes are cut, in one direction or both.
  kCut,         // One link or one zone is cut off in a cluster of three zones.
  kAccess,      // The cluster is healthy, and phones' links lose and delay datagrams.
  kRepair,      // As kTakeover, but with many phones, some of which have radio gaps.
  kCongestion,  // Many phones load the cluster to near its limit, and then exceed it for a while.
  kRegion,      // One of two cells is lost, and returns.
  kCells,       // As kChaos, with two cells that also fail as a whole.
};
inline constexpr auto kProfileNames = std::to_array<std::string_view>(
    {"chaos", "control", "store", "takeover", "membership", "partition", "cut", "access", "repair",
     "congestion", "region", "cells"});

// What happens to the stores' clocks in Profile::kControl, and what ClockChecker then expects.
enum class ClockHistory : std::uint8_t {
  kWrongMinority,  // One wall clock is wrong. No node ever has a wrong time.
  kWrongMajority,  // All stores but one restart with wrong clocks. No running node follows them.
  kCorrection,     // Every wall clock starts wrong. No process returns from the corrected time.
  kFrozenStore,    // One store's monotonic clock stops at times. No node's time is ever ahead.
};

// The part of an epoch that repeats when a proxy restarts. I1 must hold with either.
enum class RepeatedEpochPart : std::uint8_t { kGeneration, kRandomBits };

// Probabilities per UDP datagram, in percent.
struct DatagramFaultRates {
  std::size_t loss = 0;
  std::size_t delay = 0;  // The original is withheld for up to 15 s.
  std::size_t race = 0;   // A copy from the attacker's address overtakes the original.
  std::size_t duplication = 0;
  std::size_t replay = 0;      // A copy arrives later, at any proxy and from any address.
  std::size_t alteration = 0;  // An altered copy overtakes the original.
};

// The configuration of one simulation, which its seed determines.
struct Parameters {
  Profile profile{};
  ClusterTime start_time;  // What a correct wall clock reads at simulated time 0.
  ClockHistory clock_history{};
  Duration first_wall_clock_error{};  // Of every store.
  Duration fault_phase_duration{};
  Duration mean_fault_interval{};
  Duration mean_message_interval{};
  // If not, a request is a single message, which is neither answered nor repeated by SIP.
  bool has_transactions = true;
  std::size_t long_fault_percent = 0;  // Of the faults: those that may last the whole phase.

  // Two are each other's partner, in different regions. The counts of nodes are per cell.
  std::size_t cell_count = 1;
  Duration cell_clock_difference{};
  std::size_t phone_count = 0;
  int route_count = 3;  // Of each phone.
  std::size_t proxy_count = 0;
  std::size_t max_proxy_worker_count = 3;
  std::size_t gateway_count = 0;
  std::size_t gateway_worker_count = 1;
  std::size_t core_node_count = 1;
  std::size_t store_count = 0;

  Duration max_stream_delay{};  // One way, between nodes.
  Duration max_sync_delay{};    // Of a disk.
  Duration max_view_delay{};    // From a change in the control plane until a node sees it.
  Duration nat_timeout{};
  std::size_t small_mtu_percent = 0;  // Of the phones.
  DatagramFaultRates datagram_faults;
  std::size_t trunk_overflow_percent = 0;
  RepeatedEpochPart repeated_epoch_part{};

  Duration silence_timeout = 60s;
  proxy::IssuerOptions issuer;
  proxy::WorkerOptions worker;
  store::ReplicaOptions replica;

  // Whether every message must arrive within 5 s, with no handshake except for renewals (P2).
  [[nodiscard]] bool has_delivery_bound() const {
    return profile == Profile::kTakeover || profile == Profile::kMembership ||
           profile == Profile::kCut || profile == Profile::kRegion || has_many_phones();
  }
  [[nodiscard]] bool has_many_phones() const {
    return profile == Profile::kRepair || profile == Profile::kCongestion;
  }
};

// Without `profile`, `random` selects one.
Parameters generate_parameters(SeededRandom& random, std::optional<Profile> profile);
std::string to_string(const Parameters& parameters);

}  // namespace sigedge::simulator
