#include "base/fair_pool.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/check.h"

namespace sigedge {

IdentityHash hash_identity(std::string_view identity) {
  return IdentityHash{absl::Hash<std::string_view>()(identity)};
}

std::size_t compute_share(ShareLimits limits, std::size_t other_usage) {
  const std::size_t eighth = (limits.capacity - 1) / 8 + 1;
  return limits.max_share >> (other_usage / eighth);
}

bool FairPool::try_acquire(IdentityHash identity, std::size_t amount) {
  if (amount > limits_.capacity - total_usage_) return false;
  if (amount == 0) return true;
  std::size_t& usage = usage_by_identity_[identity];
  const std::size_t share = compute_share(limits_, total_usage_ - usage);
  if (usage != 0 && usage + amount > share) return false;
  usage += amount;
  total_usage_ += amount;
  return true;
}

void FairPool::release(IdentityHash identity, std::size_t amount) {
  if (amount == 0) return;
  std::size_t* usage = usage_by_identity_.find_value(identity);
  SIGEDGE_CHECK(usage != nullptr && *usage >= amount);
  total_usage_ -= amount;
  *usage -= amount;
  if (*usage == 0) usage_by_identity_.erase_entry(identity);
}

void FairPool::transfer_usage(IdentityHash source, IdentityHash destination) {
  const std::size_t usage = get_usage(source);
  if (usage_by_identity_.erase_entry(source)) usage_by_identity_[destination] += usage;
}

std::size_t FairPool::get_usage(IdentityHash identity) const {
  const std::size_t* usage = usage_by_identity_.find_value(identity);
  return usage == nullptr ? 0 : *usage;
}

bool FifoFairPool::try_acquire(IdentityHash identity, std::size_t amount) {
  if (!pool_.try_acquire(identity, amount)) return false;
  if (amount != 0) acquisitions_.push_back({identity, amount});
  return true;
}

void FifoFairPool::release_oldest(std::size_t amount) {
  while (amount != 0 && !acquisitions_.empty()) {
    Acquisition& oldest = acquisitions_.front();
    const std::size_t released_amount = std::min(amount, oldest.amount);
    pool_.release(oldest.identity, released_amount);
    amount -= released_amount;
    oldest.amount -= released_amount;
    if (oldest.amount == 0) acquisitions_.pop_front();
  }
}

bool FairRateLimiter::try_acquire(MonotonicTime now, IdentityHash identity,
                                  std::size_t token_count) {
  refill_tokens(now);
  return spent_tokens_.try_acquire(identity, token_count);
}

std::size_t FairRateLimiter::count_available_tokens(MonotonicTime now) {
  refill_tokens(now);
  return limit_.burst - spent_tokens_.get_total_usage();
}

void FairRateLimiter::refill_tokens(MonotonicTime now) {
  const std::chrono::nanoseconds interval = std::chrono::nanoseconds(1s) / limit_.rate_per_s;
  const std::int64_t token_count = (now.time_since_epoch() - refilled_at_) / interval;
  if (token_count <= 0) return;
  refilled_at_ += token_count * interval;
  spent_tokens_.release_oldest(std::min(token_count, limit_.burst));
}

}  // namespace sigedge
