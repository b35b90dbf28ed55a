#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/trunk_messages.h"

namespace sigedge::proxy {

// Measures how long a trunk's messages wait until the gateway reads them, and which fragments wait.
// Unlike TrunkWriter, it includes both kernels' socket buffers.
class TrunkDelayMeter {
 public:
  // Returns whether a probe should precede this fragment, which may yet be refused.
  [[nodiscard]] bool count_fragment() { return ++fragment_count_ % kFragmentsPerProbe == 0; }
  void count_refusal() { ++refused_count_; }

  // `compute_hash` is called only while the gateway has a standing queue.
  void record_sent_fragment(MonotonicTime now, auto compute_hash) {
    ++sent_count_;
    if (!has_standing_queue()) return;
    if (!queue_start_) queue_start_ = {now, get_read_count()};
    queued_hashes_.insert(probes_.back().fragment_hashes.emplace_back(compute_hash()));
  }

  DelayProbe make_probe(MonotonicTime now) {
    probes_.push_back({.sent_at = now, .preceding_count = sent_count_});
    return {++probe_count_, std::exchange(refused_count_, 0)};
  }

  void handle_reply(const DelayProbe& reply) {
    latest_reply_ = reply;
    for (; probes_.size() > probe_count_ - reply.number; probes_.pop_front()) {
      for (const std::size_t hash : probes_.front().fragment_hashes) queued_hashes_.erase(hash);
    }
    if (queue_start_ && !has_standing_queue()) {
      queue_start_.reset();
      queued_hashes_ = {};
    }
  }

  [[nodiscard]] bool awaits_reply() const { return !probes_.empty(); }
  [[nodiscard]] bool has_standing_queue() const {
    return latest_reply_.has_queue && awaits_reply();
  }
  [[nodiscard]] bool is_fragment_queued(std::size_t hash) const {
    return queued_hashes_.contains(hash);
  }
  [[nodiscard]] bool is_gateway_overloaded() const { return latest_reply_.is_overloaded; }
  [[nodiscard]] std::uint8_t get_shed_percent() const { return latest_reply_.shed_percent; }
  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    return awaits_reply() ? now - probes_.front().sent_at : 0us;
  }

  // Returns how long a new fragment would wait, at the rate at which the gateway has read since its
  // standing queue formed. Returns 0 if that rate is unknown.
  [[nodiscard]] Duration predict_delay(MonotonicTime now) const {
    constexpr Duration kMinMeasurementDuration = 500ms;
    if (!queue_start_ || now - queue_start_->time < kMinMeasurementDuration) return 0us;
    const std::int64_t read_count = get_read_count() - queue_start_->read_count;
    if (read_count == 0) return 0us;
    return (now - queue_start_->time) * (sent_count_ - get_read_count()) / read_count;
  }

 private:
  static constexpr std::uint32_t kFragmentsPerProbe = 16;

  struct PendingProbe {
    MonotonicTime sent_at;
    std::int64_t preceding_count;              // Of sent fragments.
    std::vector<std::size_t> fragment_hashes;  // Of those between it and the next probe.
  };
  struct QueueStart {
    MonotonicTime time;
    std::int64_t read_count;
  };

  // Requires awaits_reply().
  [[nodiscard]] std::int64_t get_read_count() const { return probes_.front().preceding_count; }

  std::deque<PendingProbe> probes_;  // The latest ones, which have no reply yet.
  absl::flat_hash_set<std::size_t> queued_hashes_;
  std::optional<QueueStart> queue_start_;  // Empty unless has_standing_queue().
  std::int64_t sent_count_ = 0;
  std::uint32_t probe_count_ = 0;
  std::uint32_t fragment_count_ = 0;
  std::uint8_t refused_count_ = 0;
  DelayProbe latest_reply_;
};

}  // namespace sigedge::proxy
