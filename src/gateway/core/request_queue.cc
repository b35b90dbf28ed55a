#include "gateway/core/request_queue.h"

#include <absl/hash/hash.h>

#include <cmath>
#include <utility>

#include "base/prefetch.h"
#include "gateway/local_responses.h"
#include "sip/message/request_priority.h"
#include "sip/transaction/proxied_message.h"

namespace sigedge::gateway {
namespace {

// A batch amortizes its system calls, and what it serves at once is neither copied nor classified.
constexpr std::size_t kMaxBatchSize = 512;
constexpr Duration kBatchDuration = 5ms;
// A queued request has left the cache.
constexpr std::size_t kPrefetchDistance = 2;
// While input is unread, a batch serves one request for this many that it has read. Reading thus
// comes first, and a worker that cannot read everything still forwards some.
constexpr std::size_t kSubmittedPerServed = 16;
// Reading and queueing a request takes this part of the time of serving it.
constexpr double kPushCost = 0.2;
// At the onset of an overload, the trunks still hold requests that an earlier level has admitted.
// Beyond twice the level's delay and this, phones are evading it with a false priority.
constexpr Duration kMaxPhoneRequestOvershoot = 2s;
// Below this load before a backlog, a worker has its whole burst allowance.
constexpr double kIdleUtilization = 0.15;
// Of the highest fraction, which is 1.3 times the mean. The core thus sends a tenth more than the
// worker admits, and the refusals of that keep telling it the level.
constexpr double kCoreFractionMargin = 0.85;

// Verifying the token to find the identity would double the cost of a refusal.
IdentityHash hash_recipient(const sip::Message& request) {
  return IdentityHash{
      absl::HashOf(request.request_uri, request.get_value(sip::HeaderType::kRoute))};
}

// Equal for the copies of a request, and for its CANCEL.
std::uint64_t hash_transaction(IdentityHash recipient, const sip::Message& request) {
  return absl::HashOf(recipient, request.top_via.branch,
                      request.get_value(sip::HeaderType::kCallId), request.cseq_number);
}

// A core that has already refused a part of its requests sends the ones with the lowest hashes.
// The hash has no seed, so that a simulation is repeatable.
std::uint16_t compute_admission_hash(const sip::Message& request) {
  const std::hash<std::string_view> hash;
  const std::uint64_t key =
      hash(request.top_via.branch) + hash(request.get_value(sip::HeaderType::kCallId));
  const std::uint32_t percent =
      sip::parse_decimal(
          sip::get_parameter_value(request.top_via.parameters, sip::kAdmittedParameterName))
          .value_or(100);
  return static_cast<std::uint16_t>(key % AdmissionLevel::kAll * std::clamp(percent, 1U, 100U) /
                                    100);
}

// Most messages are served without a parse here, so only an INVITE gets one.
CallPacer::MessageType classify_for_pacer(std::string_view text, auto get_priority) {
  using Type = CallPacer::MessageType;
  if (text.starts_with("INVITE ")) {
    return get_priority(sip::parse_message(text)) == MessagePriority::kNewCall ? Type::kNewCall
                                                                               : Type::kInCall;
  }
  std::string_view method = text.substr(0, text.find(' '));
  if (method.starts_with("SIP/")) {
    const std::string_view header = text.substr(0, text.find('\r', text.find("\nCSeq:")));
    method = header.substr(header.rfind(' ') + 1);
  }
  constexpr std::array<std::string_view, 6> kCallMethods = {"INVITE", "ACK",   "BYE",
                                                            "CANCEL", "PRACK", "UPDATE"};
  return std::ranges::count(kCallMethods, method) != 0 ? Type::kInCall : Type::kOther;
}

}  // namespace

void RequestQueue::submit_core_request(MonotonicTime now, const sip::Peer& source,
                                       const sip::Frame& frame) {
  if (is_overload_ack(frame.text)) return;
  if (try_bypass_queue(now) || frame.type != sip::FrameType::kMessage) {
    count_core_request(frame.text);
    return output_.route_core_frame(source, frame);
  }

  const sip::Message request = sip::parse_message(frame.text);
  const IdentityHash recipient = hash_recipient(request);
  const std::uint64_t key = hash_transaction(recipient, request);
  const auto original = core_requests_by_key_.find(key);
  const bool has_original = original != core_requests_by_key_.end();
  const MessagePriority priority = sip::get_downlink_priority(request);
  // A refused probe would move this gateway's whole load to the others.
  if (priority == MessagePriority::kNormal || request.method == "OPTIONS") {
    if (has_original) forward_copies(*original->second);  // An INVITE precedes its CANCEL.
    count_core_request(frame.text);
    ++urgent_count_;
    return output_.route_core_frame(source, frame);
  }
  if (has_original) {
    ++original->second->copy_count;
    return;
  }
  const WorkClass work_class = classifier_.classify_message(now, recipient, priority);
  if (controller_.get_level().admits(work_class, compute_admission_hash(request))) {
    if (Entry* entry = try_push_entry({CoreRequest{source, std::string(frame.text), key}, recipient,
                                       frame.text.size(), now, work_class})) {
      core_requests_by_key_.emplace(key, &std::get<CoreRequest>(entry->request));
      return count_core_request(frame.text);
    }
  }
  refuse_core_request(source, request);
}

void RequestQueue::submit_phone_message(MonotonicTime now, const UplinkMessage& message) {
  calls_.count_message(
      classify_for_pacer(to_string_view(message.content), sip::get_message_priority));
  if (try_bypass_queue(now)) return output_.route_phone_message(message);
  const MessagePriority priority =
      sip::get_message_priority(sip::parse_message(to_string_view(message.content)));
  const IdentityHash identity = hash_identity(message.identity);
  const WorkClass work_class = classifier_.classify_message(now, identity, priority);
  const bool has_bypassed_level = priority != MessagePriority::kNormal &&
                                  controller_.get_level().queue_delay >
                                      2 * controller_.get_max_delay() + kMaxPhoneRequestOvershoot;
  if (has_bypassed_level ||
      try_push_entry(
          {PhoneRequest{message, std::string(message.identity), copy_bytes(message.content)},
           identity, message.content.size(), now, work_class}) == nullptr) {
    output_.discard_phone_message(message.key);
  }
}

void RequestQueue::finish_batch(MonotonicTime now, bool has_unread_input) {
  const Duration elapsed = now - std::exchange(finished_at_, now);
  // As in Relay: after this long a pause, the phones may have sent their requests to another
  // gateway.
  if (elapsed > timing::kPauseThreshold) fenced_at_ = now;

  const Duration busy_time = was_busy_ ? elapsed : submitted_count_ != 0 ? now - started_at_ : 0us;
  const std::size_t max_served_count =
      has_unread_input ? 1 + submitted_count_ / kSubmittedPerServed : batch_size_;
  // An admitted request must not starve. Its class is limited when it arrives.
  serve_entries(now, ordinary_, served_count_ + max_served_count / 4);
  for (Entries* entries : {&established_, &ordinary_, &excess_}) {
    // What others keep overtaking must still leave the queue.
    const bool is_overdue =
        !entries->empty() && now - entries->front().pushed_at > timing::kMaxQueueDelay;
    serve_entries(now, *entries, max_served_count + (is_overdue ? kSubmittedPerServed : 0));
  }

  if (was_busy_ && elapsed <= ServiceTimeMeter::kMaxBatchDuration) {
    meter_.add_sample(elapsed, static_cast<double>(served_count_) +
                                   kPushCost * static_cast<double>(pushed_count_));
    throughput_meter_.add_sample(elapsed, static_cast<double>(served_count_ + urgent_count_));
  }
  if (was_busy_) {
    batch_size_ = elapsed < kBatchDuration
                      ? std::min(batch_size_ + kMinBatchSize / 8, kMaxBatchSize)
                      : std::max(batch_size_ / 2, kMinBatchSize);
  }
  was_busy_ = !is_empty();
  if (!was_busy_) meter_.count_served(elapsed, served_count_);
  submitted_count_ = pushed_count_ = served_count_ = urgent_count_ = 0;
  update_controller(now, has_unread_input,
                    calls_.update_delay({elapsed, busy_time, throughput_meter_.get_rate_per_s(),
                                         controller_.is_overloaded()}));
}

bool RequestQueue::try_bypass_queue(MonotonicTime now) {
  if (submitted_count_++ == 0) started_at_ = now;
  const bool has_time = served_count_ < kMinBatchSize ||
                        (served_count_ < kMaxBatchSize && now - started_at_ < kBatchDuration);
  if (!is_empty() || !has_time || !controller_.get_level().admits_all()) {
    return false;
  }
  ++served_count_;
  return true;
}

void RequestQueue::count_core_request(std::string_view text) {
  calls_.count_message(classify_for_pacer(text, sip::get_downlink_priority));
}

void RequestQueue::refuse_core_request(const sip::Peer& source, const sip::Message& request) {
  // Refusing a call is cheap, compared with all the messages of an admitted one.
  const double fraction =
      request.method == "INVITE" ? 1 : controller_.get_max_fraction(WorkClass::kNewRequest);
  output_.send_refusal(source, request, 1 + static_cast<int>(100 * kCoreFractionMargin * fraction));
}

RequestQueue::Entry* RequestQueue::try_push_entry(Entry entry) {
  if (!bytes_.try_acquire(entry.identity, entry.size)) return nullptr;
  ++pushed_count_;
  if (entry.work_class == WorkClass::kNewCall) ++new_call_count_;
  if (entry.work_class == WorkClass::kEstablished)
    return &established_.emplace_back(std::move(entry));
  return &(entry.work_class == WorkClass::kExcess ? excess_ : ordinary_)
              .emplace_back(std::move(entry));
}

// A request expires only if the prediction was wrong, or if it is excess that others have
// overtaken.
void RequestQueue::serve_entries(MonotonicTime now, Entries& entries,
                                 std::size_t max_served_count) {
  for (; !entries.empty() && served_count_ < max_served_count; entries.pop_front()) {
    ++served_count_;
    if (entries.size() > kPrefetchDistance) prefetch_entry(entries[kPrefetchDistance]);
    Entry& entry = entries.front();
    const Duration delay = now - entry.pushed_at;
    const bool is_expired = delay > timing::kMaxQueueDelay;
    if (entry.work_class == WorkClass::kNewCall) --new_call_count_;
    bytes_.release(entry.identity, entry.size);
    if (auto* request = std::get_if<CoreRequest>(&entry.request)) {
      core_requests_by_key_.erase(request->key);
      // A core knows that its request was not sent only when every copy has been refused (P5).
      for (; is_expired && request->copy_count > 0; --request->copy_count) {
        refuse_core_request(request->source, sip::parse_message(request->text));
      }
      forward_copies(*request);
      continue;
    }
    auto& [message, identity, content] = std::get<PhoneRequest>(entry.request);
    message.identity = identity;
    message.content = content;
    message.time_to_deadline -= delay;
    // Its phone would only retransmit an expired request, so that is served until its deadline.
    if (entry.pushed_at <= fenced_at_ || message.time_to_deadline <= 0s) {
      output_.discard_phone_message(message.key);
    } else {
      output_.route_phone_message(message);
    }
  }
}

void RequestQueue::prefetch_entry(const Entry& entry) const {
  bytes_.prefetch_usage(entry.identity);
  const auto* request = std::get_if<CoreRequest>(&entry.request);
  const ByteView content = request != nullptr ? to_byte_view(request->text)
                                              : std::get<PhoneRequest>(entry.request).content;
  prefetch_memory(content.data(), std::min(content.size(), kFragmentSize));
}

void RequestQueue::forward_copies(CoreRequest& request) {
  for (; request.copy_count > 0; --request.copy_count) {
    output_.route_core_frame(request.source, {sip::FrameType::kMessage, request.text});
  }
}

void RequestQueue::update_controller(MonotonicTime now, bool has_unread_input,
                                     Duration paced_call_delay) {
  unread_since_ = has_unread_input ? std::min(unread_since_, now) : kNoDeadline;
  const double utilization = meter_.get_utilization();
  controller_.update_level(
      now,
      {.input = has_unread_input ? now - unread_since_ : 0s,
       .established = meter_.predict_delay(established_.size()),
       .ordinary = meter_.predict_delay(established_.size() + ordinary_.size()),
       .new_calls = meter_.predict_delay(new_call_count_),
       .excess = meter_.predict_delay(established_.size() + ordinary_.size() + excess_.size()),
       .link = link_delay_,
       .paced_calls = paced_call_delay},
      utilization < kIdleUtilization ? 0 : utilization);
}

}  // namespace sigedge::gateway
