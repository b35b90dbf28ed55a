#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <optional>

#include "base/fair_pool.h"
#include "base/random_source.h"
#include "protocol/wire/frames.h"
#include "proxy/flows/flow.h"

namespace sigedge::proxy {

// Moves a flow to a new path only after that path has answered a challenge (I7). The previous path
// is challenged too, and wins if it answers, so a raced copy of a datagram cannot divert the flow.
class PathValidator {
 public:
  struct Challenges {
    std::optional<PathChallengeFrame> for_candidate;
    std::optional<PathChallengeFrame> for_current_path;
  };

  explicit PathValidator(RandomSource& random);

  // Call for a flow's newest authentic datagram if it came from `candidate` instead of flow.path.
  Challenges challenge_path(MonotonicTime now, Flow& flow, const PhonePath& candidate);

  // Call for the newest datagram of a client epoch that would replace the flow's current one (I14).
  // The previous path is not challenged, because its process has usually ended.
  PathChallengeFrame challenge_client(MonotonicTime now, Flow& flow, const PhonePath& candidate,
                                      ClientEpoch client_epoch);

  // Returns whether `token` answers the running challenge_client() with these arguments.
  [[nodiscard]] bool is_client_response(const Flow& flow, const PhonePath& source,
                                        ClientEpoch client_epoch, std::uint64_t token) const;

  // Lets hold_frame() keep frames for a flow that has no path and has yet to be challenged.
  void await_path(MonotonicTime now, Flow& flow);

  // Returns whether a response with `token` from `source` belongs to a running validation.
  [[nodiscard]] bool expects_response(const Flow& flow, const PhonePath& source,
                                      std::uint64_t token) const;

  // May change flow.path. Returns the held frames that the caller must now send to it.
  std::vector<Bytes> handle_response(Flow& flow, const PhonePath& source, std::uint64_t token);

  // Keeps a downlink frame for the candidate path. Returns false if there is no unanswered
  // challenge, or if a limit is reached.
  bool hold_frame(const Flow& flow, ByteView frame);

  // Returns whether the previous path won against `candidate`, which then needs no more keepalives.
  [[nodiscard]] bool has_rejected(const Flow& flow, const PhonePath& candidate) const;

  // Call before destroying `flow`.
  void cancel_validation(Flow& flow);
  void remove_expired(MonotonicTime now);

 private:
  enum class State : std::uint8_t { kPending, kCandidateAnswered, kPreviousAnswered };
  struct Validation {
    Flow* flow = nullptr;
    State state = State::kPending;
    PhonePath candidate;
    PhonePath previous;
    std::uint64_t candidate_token = 0;
    std::optional<std::uint64_t> previous_token;
    MonotonicTime expires_at;
    std::vector<Bytes> held_frames;
    std::optional<ClientEpoch> client_epoch;  // Set by challenge_client().
  };

  void extend_validation(MonotonicTime now, Validation& validation);
  [[nodiscard]] std::uint64_t derive_token(MonotonicTime now, const Flow& flow,
                                           const PhonePath& candidate) const;
  std::vector<Bytes> release_frames(Validation& validation);

  RandomSource& random_;
  const SecretKey token_key_;
  absl::node_hash_map<FlowId, Validation> validations_;
  std::deque<std::pair<MonotonicTime, FlowId>> expiry_queue_;
  FairPool held_frames_;
};

}  // namespace sigedge::proxy
