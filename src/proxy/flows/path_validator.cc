#include "proxy/flows/path_validator.h"

#include "protocol/limits.h"
#include "protocol/wire/address_token.h"

namespace sigedge::proxy {
namespace {

constexpr Duration kValidationTimeout = 3s;
constexpr std::size_t kMaxHeldFramesPerFlow = kMaxFragmentCount + 8;
constexpr std::size_t kMaxHeldFrameCount = 200'000;

}  // namespace

PathValidator::PathValidator(RandomSource& random)
    : random_(random),
      token_key_(random.generate_array<sizeof(SecretKey)>()),
      held_frames_({.capacity = kMaxHeldFrameCount}) {}

PathValidator::Challenges PathValidator::challenge_path(MonotonicTime now, Flow& flow,
                                                        const PhonePath& candidate) {
  Challenges challenges;
  Validation& validation = validations_[flow.id];
  if (!flow.is_validating || validation.candidate != candidate || validation.client_epoch) {
    flow.is_validating = true;
    validation = {.flow = &flow,
                  .candidate = candidate,
                  .previous = flow.path,
                  .candidate_token = derive_token(now, flow, candidate),
                  .held_frames = std::move(validation.held_frames)};
    // A phone changes its transport on purpose, possibly while the previous one still works.
    if (flow.has_path && flow.path.transport == candidate.transport) {
      validation.previous_token = random_.generate_u64();
      challenges.for_current_path = PathChallengeFrame{*validation.previous_token};
    }
  }
  if (validation.state == State::kPending) {
    extend_validation(now, validation);
    challenges.for_candidate = PathChallengeFrame{validation.candidate_token, flow.has_path};
  }
  return challenges;
}

// The token is random, so that a withheld answer to an earlier challenge is worthless.
PathChallengeFrame PathValidator::challenge_client(MonotonicTime now, Flow& flow,
                                                   const PhonePath& candidate,
                                                   ClientEpoch client_epoch) {
  Validation& validation = validations_[flow.id];
  if (validation.client_epoch != client_epoch || validation.candidate != candidate) {
    flow.is_validating = true;
    validation = {.flow = &flow,
                  .candidate = candidate,
                  .candidate_token = random_.generate_u64(),
                  .held_frames = std::move(validation.held_frames),
                  .client_epoch = client_epoch};
  }
  extend_validation(now, validation);
  return {validation.candidate_token};
}

bool PathValidator::is_client_response(const Flow& flow, const PhonePath& source,
                                       ClientEpoch client_epoch, std::uint64_t token) const {
  if (!flow.is_validating) return false;
  const Validation& validation = validations_.at(flow.id);
  return validation.client_epoch == client_epoch && validation.candidate == source &&
         validation.candidate_token == token;
}

// No datagram comes from the empty path, and its token is never sent.
void PathValidator::await_path(MonotonicTime now, Flow& flow) { challenge_path(now, flow, {}); }

bool PathValidator::expects_response(const Flow& flow, const PhonePath& source,
                                     std::uint64_t token) const {
  if (!flow.is_validating) return false;
  const Validation& validation = validations_.at(flow.id);
  if (validation.client_epoch) return token == validation.candidate_token;
  return source == validation.candidate || token == validation.previous_token;
}

std::vector<Bytes> PathValidator::handle_response(Flow& flow, const PhonePath& source,
                                                  std::uint64_t token) {
  if (!flow.is_validating) return {};
  Validation& validation = validations_.at(flow.id);
  if (token == validation.previous_token) {
    validation.state = State::kPreviousAnswered;
    flow.path = validation.previous;
    return {};
  }
  if (validation.state != State::kPending || token != validation.candidate_token ||
      source != validation.candidate) {
    return {};
  }
  // The flow moves at once. Waiting for a previous path that is usually dead would delay every
  // real address change, whereas moving back costs a diverted flow less than one round trip.
  validation.state = State::kCandidateAnswered;
  flow.path = source;
  flow.has_path = true;
  std::vector<Bytes> frames = release_frames(validation);
  if (!validation.previous_token) cancel_validation(flow);
  return frames;
}

bool PathValidator::hold_frame(const Flow& flow, ByteView frame) {
  if (!flow.is_validating) return false;
  Validation& validation = validations_.at(flow.id);
  if (validation.state != State::kPending ||
      validation.held_frames.size() == kMaxHeldFramesPerFlow ||
      !held_frames_.try_acquire(hash_identity(flow.get_identity()))) {
    return false;
  }
  validation.held_frames.push_back(copy_bytes(frame));
  return true;
}

bool PathValidator::has_rejected(const Flow& flow, const PhonePath& candidate) const {
  if (!flow.is_validating) return false;
  const Validation& validation = validations_.at(flow.id);
  return validation.state == State::kPreviousAnswered && validation.candidate == candidate;
}

void PathValidator::cancel_validation(Flow& flow) {
  if (!flow.is_validating) return;
  flow.is_validating = false;
  release_frames(validations_.extract(flow.id).mapped());
}

void PathValidator::remove_expired(MonotonicTime now) {
  while (!expiry_queue_.empty() && expiry_queue_.front().first <= now) {
    const auto entry = validations_.find(expiry_queue_.front().second);
    expiry_queue_.pop_front();
    // A validation that was extended or restarted has a later entry in the queue.
    if (entry != validations_.end() && entry->second.expires_at <= now) {
      cancel_validation(*entry->second.flow);
    }
  }
}

void PathValidator::extend_validation(MonotonicTime now, Validation& validation) {
  validation.expires_at = now + kValidationTimeout;
  expiry_queue_.emplace_back(validation.expires_at, validation.flow->id);
}

// A token outlives its validation, so that a phone can repeat a lost response with its next
// periodic keepalive (journal/0382-faults-in-the-path-model.md).
std::uint64_t PathValidator::derive_token(MonotonicTime now, const Flow& flow,
                                          const PhonePath& candidate) const {
  ByteArray<16> buffer;
  ByteWriter writer(buffer);
  writer.write_u64(now.time_since_epoch() / kPathTokenLifetime);
  writer.write_u16(candidate.address.port);
  writer.write_u8(static_cast<std::uint8_t>(candidate.transport));
  const Digest digest =
      compute_hmac(token_key_, {flow.id.bytes, candidate.address.ip.bytes, writer.get_written()});
  return ByteReader(digest).read_u64();
}

std::vector<Bytes> PathValidator::release_frames(Validation& validation) {
  held_frames_.release(hash_identity(validation.flow->get_identity()),
                       validation.held_frames.size());
  return std::exchange(validation.held_frames, {});
}

}  // namespace sigedge::proxy
