// Judges calls by what their two phones saw. docs/load-testing.md says what each group excuses.
#pragma once

#include <bitset>
#include <optional>
#include <span>

#include "checker/record/run_record.h"
#include "protocol/routing/cell_map.h"

namespace sigedge::checker {

inline constexpr std::size_t kMaxCoreNodeCount = 16;
using CoreNodeSet = std::bitset<kMaxCoreNodeCount>;
using CellSet = std::bitset<kMaxCellCount>;

enum class CalleeState : std::uint8_t { kOnline, kClosed, kPoweredOff };

struct CallHistory {
  std::string call_id;
  std::array<std::uint32_t, 2> phone_indexes{};  // Of the caller and the callee.
  CalleeState callee_state = CalleeState::kOnline;
  std::vector<Interval> link_outages;  // Of either party, unless it is never online.
  // Of the caller and the callee: the periods without a route after the loss of a cell.
  std::array<std::vector<Interval>, 2> cell_outages;
  Duration caller_delay{};  // One way, as is `callee_delay`.
  Duration callee_delay{};
  Duration
      stalled_time{};  // Of its set-up, while a node was paused or isolated without a CallFault.
  CoreNodeSet core_nodes;        // Those that the callee's INVITE passed.
  CoreNodeSet first_core_nodes;  // Those that got it from a gateway, and so executed it.

  RunTime placed_at{};
  RunTime rang_at = kNever;
  RunTime final_response_at = kNever;  // At the caller, for the initial INVITE.
  RunTime ended_at{};                  // With its last message or timeout.

  // From the request until the failure, of the earliest transaction after the initial INVITE's
  // that failed. Not set if the INVITE, its CANCEL or its ACK failed.
  std::optional<Interval> failed_later_transaction;
  std::size_t failed_receiver_index = 1;  // Of that request in `phone_indexes`, or else the callee.

  CellSet cells;  // The homes and serving cells of the parties, when it was placed.
  bool is_placed_in_overload = false;  // Of a gateway, or of both proxies of one party.
  bool has_reached_voicemail = false;
  bool is_callee_ringing = false;
  // Each describes the first occurrence, and is empty if there was none.
  std::string failure;
  std::string repeated_request;
  std::string unanswered_request;
  std::string falsely_refused_request;  // It arrived, but its response said "not sent".
};

// The start of a node action that lasts long enough to fail a call.
struct CallFault {
  RunTime time{};
  CoreNodeSet failed_core_nodes;
  bool may_change_core_nodes =
      false;      // A gateway may send a phone's requests to another core node.
  CellSet cells;  // With a node that it concerns.
};

struct CallExpectations {
  // A call that has not rung at a fault, or is placed within this time after it, may fail.
  Duration recovery_time{};
  std::optional<Duration> max_ring_delay;
};

// Adds `call` to the statistics of its group, and adds the violations that the group does not
// excuse.
void judge_call(const CallHistory& call, std::span<const CallFault> faults,
                const CallExpectations& expectations, RunRecord& record);

}  // namespace sigedge::checker
