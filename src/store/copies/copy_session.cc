#include "store/copies/copy_session.h"

#include "protocol/limits.h"

namespace sigedge::store {
namespace {

constexpr std::size_t kCopyWindow = 2048;
constexpr std::size_t kMinCopyStepCost = 32;
constexpr std::size_t kCopyPageSize = kMaxBatchSize / 2;
// A record of a later slot can still be on its way to the partner.
constexpr Duration kRecentSlotAge = kCreationSlotDuration + 2 * kOperationTimeout;

}  // namespace

bool is_copyable(const SealedRecord& record, CellId home, ClusterTime time) {
  return get_record_home(record) == home && record.expires_at <= time + kMaxFlowLifetime + 1min;
}

CopySession::CopySession(MonotonicTime now, CopyPlan plan, const Storage& storage,
                         const DigestTree& digests, RequestId& next_request_id)
    : plan_(std::move(plan)),
      storage_(storage),
      digests_(digests),
      next_request_id_(next_request_id),
      progress_at_(now) {}

std::vector<Request::Body> CopySession::take_requests() {
  const auto is_bucket_next = [&] {
    return !unsent_steps_.empty() && unsent_steps_.back().range.level == RangeLevel::kBucket;
  };
  const auto pop_step = [&] {
    const Step step = unsent_steps_.back();
    unsent_steps_.pop_back();
    return step;
  };
  std::vector<Request::Body> requests;
  while (!has_failed_ && !unsent_steps_.empty() && window_usage_ < kCopyWindow) {
    const RequestId id = next_request_id_++;
    Step& sent_step = sent_steps_[id] = unsent_steps_.back();
    if (is_bucket_next()) {
      CopyRequest request{id};
      while (is_bucket_next() && sent_step.cost < kCopyPageSize)
        sent_step.cost += read_page(pop_step(), request.records);
      requests.emplace_back(std::move(request));
    } else {
      sent_step.cost = kMinCopyStepCost;
      requests.emplace_back(DigestRequest{id, pop_step().range, plan_.partitions});
    }
    window_usage_ += sent_step.cost;
  }
  return requests;
}

void CopySession::handle_reply(MonotonicTime now, const Reply& reply) {
  const auto* digests = std::get_if<DigestReply>(&reply.body);
  const auto* copy = std::get_if<CopyReply>(&reply.body);
  if (digests == nullptr && copy == nullptr) return;
  const auto entry = sent_steps_.extract(digests != nullptr ? digests->id : copy->id);
  if (entry.empty()) return;
  progress_at_ = now;
  window_usage_ -= entry.mapped().cost;
  if (digests != nullptr) return compare_digests(entry.mapped().range, digests->children);
  has_failed_ |= !copy->is_stored;
}

bool CopySession::has_failed(MonotonicTime now) const {
  return has_failed_ || now - progress_at_ >= kCopyTimeout;
}

std::size_t CopySession::read_page(const Step& step, std::vector<SealedRecord>& records) {
  auto page = storage_.scan_bucket(step.page_start.value_or(get_first_flow_id(step.range.prefix)),
                                   kCopyPageSize + 1);
  if (!page) {
    has_failed_ = true;
    return kCopyPageSize;
  }
  if (page->size() > kCopyPageSize) {
    unsent_steps_.push_back({step.range, page->back().flow_id});
    page->pop_back();
  }
  for (SealedRecord& record : *page) {
    if (is_copyable(record, plan_.home, plan_.time)) records.push_back(std::move(record));
  }
  return std::max(page->size(), kMinCopyStepCost / 4);
}

void CopySession::compare_digests(const KeyRange& range,
                                  const std::vector<ChildDigest>& remote_children) {
  const std::vector<ChildDigest> children = digests_.get_children(range, plan_.partitions);
  for (auto child = children.rbegin(); child != children.rend(); ++child) {
    const auto match =
        std::ranges::lower_bound(remote_children, child->range, {}, &ChildDigest::range);
    const bool is_shared = match != remote_children.end() && match->range == child->range;
    const RangeDigest remote = is_shared ? match->digest : RangeDigest();
    if (remote == child->digest || child->digest.max_expires_at < plan_.time) continue;
    if (child->range.level == RangeLevel::kSlot) {
      const ClusterTime created_at = get_slot_time(*child);
      if (plan_.skips_recent_slots && abs(plan_.time - created_at) < kRecentSlotAge) continue;
      if (remote.record_count < child->digest.record_count)
        missing_time_ = std::min(missing_time_.value_or(created_at), created_at);
    }
    unsent_steps_.push_back({child->range});
  }
}

}  // namespace sigedge::store
