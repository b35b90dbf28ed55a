#include "store/replica/sync_session.h"

namespace sigedge::store {
namespace {

// Bounds the bytes in flight (2 MB), and the size of a commit that client writes have to wait for.
constexpr std::size_t kSyncWindow = 8 * kMaxBatchSize;
constexpr std::uint64_t kMinStepCost = 32;
constexpr Duration kSyncReplyTimeout = 5s;
constexpr Duration kMaxFetchBurst = 100ms;
constexpr int kSkippedSlotDistance = 1;

}  // namespace

std::size_t SyncSession::Step::get_cost() const {
  return range.level == RangeLevel::kBucket ? std::clamp(missing_count, kMinStepCost, kMaxBatchSize)
                                            : kMinStepCost;
}

SyncSession::SyncSession(MonotonicTime now, SyncPlan plan, const Storage& storage,
                         CommitQueue& queue, RequestId& next_request_id)
    : plan_(std::move(plan)),
      storage_(storage),
      queue_(queue),
      next_request_id_(next_request_id),
      next_fetch_at_(now) {}

std::vector<Request::Body> SyncSession::take_requests(MonotonicTime now) {
  std::vector<Request::Body> requests;
  if (sent_steps_.empty()) progress_at_ = now;
  while (!has_failed_ && !unsent_steps_.empty() && window_usage_ < kSyncWindow &&
         next_fetch_at_ <= now) {
    const Step step = unsent_steps_.back();
    unsent_steps_.pop_back();
    const RequestId id = next_request_id_++;
    sent_steps_.emplace(id, step);
    window_usage_ += step.get_cost();
    if (step.range.level != RangeLevel::kBucket) {
      requests.emplace_back(DigestRequest{id, step.range, plan_.partitions});
      continue;
    }
    FetchRequest request{id, step.page_start.value_or(get_first_flow_id(step.range.prefix))};
    if (queue_.get_index().get_bucket_digest(step.range.prefix).record_count != 0) {
      const auto known_records = storage_.scan_bucket(request.first, kMaxBatchSize);
      if (known_records) request.known_flow_ids = list_flow_ids(*known_records);
    }
    requests.emplace_back(std::move(request));
    if (plan_.max_records_per_s) {
      const auto page_size = static_cast<std::int64_t>(std::min(step.missing_count, kMaxBatchSize));
      next_fetch_at_ = std::max(next_fetch_at_, now - kMaxFetchBurst) +
                       Duration(1s) * page_size / *plan_.max_records_per_s;
    }
  }
  return requests;
}

std::size_t SyncSession::handle_reply(MonotonicTime now, Reply& reply) {
  if (auto* records = std::get_if<FetchReply>(&reply.body)) return handle_records(now, *records);
  if (const auto* digests = std::get_if<DigestReply>(&reply.body)) handle_digests(now, *digests);
  return 0;
}

void SyncSession::handle_digests(MonotonicTime now, const DigestReply& reply) {
  const std::optional<Step> step = take_sent_step(now, reply.id);
  if (!step) return;
  const auto own_children = queue_.get_index().get_children(step->range, plan_.partitions);
  for (const ChildDigest& child : own_children) {
    if (is_skipped(child)) continue;
    const auto match =
        std::ranges::lower_bound(reply.children, child.range, {}, &ChildDigest::range);
    // Above the buckets, the descent examines a difference.
    has_unmatched_range_ |=
        match == reply.children.end() || match->range != child.range || is_skipped(*match) ||
        (child.range.level == RangeLevel::kBucket && match->digest != child.digest);
  }
  // Pushing in reverse fetches in key order, in which the disk appends.
  auto own = own_children.rbegin();
  for (auto child = reply.children.rbegin(); child != reply.children.rend(); ++child) {
    while (own != own_children.rend() && own->range > child->range) ++own;
    const bool is_shared = own != own_children.rend() && own->range == child->range;
    if ((is_shared && own->digest == child->digest) || is_skipped(*child)) continue;
    const std::uint64_t peer_count = child->digest.record_count;
    const std::uint64_t own_count = is_shared ? own->digest.record_count : 0;
    unsent_steps_.push_back({child->range, peer_count - std::min(own_count, peer_count)});
  }
}

std::size_t SyncSession::handle_records(MonotonicTime now, FetchReply& reply) {
  const std::optional<Step> step = take_sent_step(now, reply.id);
  if (!step) return 0;
  const std::size_t record_count = reply.records.size();
  if (reply.next) {
    const std::uint64_t missing_count = std::max(step->missing_count, record_count) - record_count;
    unsent_steps_.push_back({step->range, missing_count, reply.next});
  }
  if (record_count == 0) return 0;

  const auto insertions = queue_.insert_records(std::move(reply.records));
  const auto count_insertions = [&](CommitQueue::Insertion insertion) -> std::size_t {
    return std::count(insertions.begin(), insertions.end(), insertion);
  };
  if (count_insertions(CommitQueue::Insertion::kRefused) != 0) has_failed_ = true;
  window_usage_ += record_count;
  queue_.commit_changes([session = shared_from_this(), record_count](bool is_durable) {
    session->window_usage_ -= record_count;
    if (!is_durable) session->has_failed_ = true;
  });
  return count_insertions(CommitQueue::Insertion::kNew);
}

SyncSession::State SyncSession::get_state() const {
  if (has_failed_) return State::kFailed;
  return unsent_steps_.empty() && window_usage_ == 0 ? State::kFinished : State::kRunning;
}

bool SyncSession::has_timed_out(MonotonicTime now) const {
  return !sent_steps_.empty() && now - progress_at_ >= kSyncReplyTimeout;
}

std::optional<SyncSession::Step> SyncSession::take_sent_step(MonotonicTime now, RequestId id) {
  const auto entry = sent_steps_.extract(id);
  if (entry.empty()) return std::nullopt;
  progress_at_ = now;
  window_usage_ -= entry.mapped().get_cost();
  return entry.mapped();
}

bool SyncSession::is_skipped(const ChildDigest& child) const {
  if (child.digest.max_expires_at < plan_.expiry_cutoff) return true;
  if (child.range.level != RangeLevel::kSlot) return false;
  if (get_slot_time(child) + kCreationSlotDuration <= plan_.min_creation_time) return true;
  if (!plan_.skipped_time) return false;
  const auto distance =
      static_cast<std::int16_t>(child.range.prefix - to_creation_slot(*plan_.skipped_time));
  return std::abs(distance) <= kSkippedSlotDistance;
}

}  // namespace sigedge::store
