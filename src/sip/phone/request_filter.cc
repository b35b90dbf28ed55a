#include "sip/phone/request_filter.h"

#include <algorithm>
#include <utility>

#include "sip/transaction/transaction_messages.h"

namespace sigedge::sip {
namespace {

// A gateway resubmits a BYE or a CANCEL for this long, also after the core has given it up. Such a
// copy must be recognized, but needs no response.
constexpr Duration kLateCopyLifetime = kTransactionTimeout;
constexpr Duration kFilterSweepPeriod = 2s;
// A core node that resumes after a pause can send a copy of any age.
constexpr std::size_t kMaxExpiredKeyCount = 1024;
// A node of the map, with the allocator's overhead.
constexpr std::size_t kFilterRecordSize = 160;

constexpr Status kTableFull = {480, "Transaction Table Full"};
constexpr Status kLoopDetected = {482, "Loop Detected"};

// Equal for the copies of a request that took different paths (RFC 3261 section 8.2.2.2).
RequestKey make_merge_key(const Message& request) {
  return hash_request_fields(
      request, {request.method, request.request_uri, request.get_value(HeaderType::kFrom),
                request.get_value(HeaderType::kTo)});
}

// Equal for a final response to an INVITE and its ACKs, whose branches may differ.
RequestKey make_ack_key(const Message& message) {
  return hash_request_fields(message, {get_to_tag(message)});
}

Bytes make_rejection(const RequestKey& key, const Message& request, Status status) {
  return make_response(request, status, encode_hex(ByteView(key).first(8)));
}

// Returns `response` with the Via headers of `request`.
Bytes copy_response(const Message& response, const Message& request) {
  std::string copy(response.text.substr(0, response.text.find('\n') + 1));
  for (const Header& header : request.headers) {
    if (header.type == HeaderType::kVia) copy += header.line;
  }
  for (const Header& header : response.headers) {
    if (header.type != HeaderType::kVia) copy += header.line;
  }
  return copy_bytes(to_byte_view(copy.append(kCrlf).append(response.body)));
}

}  // namespace

bool RequestFilter::can_accept_message(MonotonicTime now, std::string_view text) {
  remove_expired_records(now);
  return !is_reserve_exhausted() || !parse_message(text).is_request();
}

RequestFilter::Verdict RequestFilter::receive_message(MonotonicTime now, const Message& message) {
  if (!message.is_valid() || !message.is_request()) return {.is_delivered = true};
  remove_expired_records(now);
  if (message.method == "ACK") return receive_ack(now, message);

  const RequestKey key = make_request_key(message, message.method);
  const Record* record = find_record(key);
  if (record == nullptr && std::ranges::find(expired_keys_, key) == expired_keys_.end()) {
    return receive_new_branch(now, key, message);
  }
  ++statistics_.absorbed_count;
  if (record == nullptr) return {};
  if (record->local_status == nullptr) return {.response = record->response};
  return {.response = make_rejection(key, message, *record->local_status)};
}

std::vector<Bytes> RequestFilter::record_sent_message(MonotonicTime now, const Message& message) {
  if (!message.is_valid() || message.is_request()) return {};
  const bool is_invite = message.cseq_method == "INVITE";
  const bool is_final = message.status_code >= 200;
  // An application that repeats its response lacks the ACK, which an agent's UDP hop can lose.
  if (is_invite && is_final) size_ -= kFilterRecordSize * records_.erase(make_ack_key(message));

  Record* record = find_record(make_request_key(message, message.cseq_method));
  if (record == nullptr || record->status_code >= 200) return {};
  record->status_code = message.status_code;
  store_response(*record, copy_bytes(to_byte_view(message.text)));
  if (is_invite) record->expires_at = now + get_record_lifetime(!is_final) + kLateCopyLifetime;
  if (!is_final) return {};

  std::vector<Bytes> responses;
  for (const Bytes& request : take_merged_requests(*record)) {
    responses.push_back(copy_response(message, parse_message(to_string_view(request))));
    record_sent_message(now, parse_message(to_string_view(responses.back())));
  }
  return responses;
}

void RequestFilter::remove_expired_records(MonotonicTime now) {
  if (now < next_sweep_at_) return;
  next_sweep_at_ = now + kFilterSweepPeriod;
  for (auto entry = records_.begin(); entry != records_.end();) {
    Record& record = entry->second;
    if (record.expires_at - kLateCopyLifetime <= now) {
      store_response(record, {});
      take_merged_requests(record);
    }
    if (record.expires_at <= now) {
      if (record.original_key == RequestKey{}) keep_expired_key(entry->first);
      size_ -= kFilterRecordSize;
      entry = records_.erase(entry);
    } else {
      ++entry;
    }
  }
}

RequestFilter::Record* RequestFilter::find_record(const RequestKey& key) {
  const auto entry = records_.find(key);
  return entry == records_.end() ? nullptr : &entry->second;
}

RequestFilter::Record& RequestFilter::add_record(MonotonicTime now, const RequestKey& key,
                                                 const Message& request) {
  const auto [entry, is_new] = records_.try_emplace(key);
  if (is_new) size_ += kFilterRecordSize;
  // The core's CANCEL can follow that of a RingingMonitor for as long as the call could have rung.
  const bool may_ring = request.method == "INVITE" || request.method == "CANCEL";
  entry->second.expires_at = now + get_record_lifetime(may_ring) + kLateCopyLifetime;
  return entry->second;
}

void RequestFilter::keep_expired_key(const RequestKey& key) {
  if (expired_keys_.size() < kMaxExpiredKeyCount) expired_keys_.emplace_back();
  expired_keys_[expired_key_count_++ % kMaxExpiredKeyCount] = key;
}

RequestFilter::Verdict RequestFilter::receive_ack(MonotonicTime now, const Message& ack) {
  const Record* invite = find_record(make_request_key(ack, "INVITE"));
  if (invite != nullptr && invite->local_status != nullptr) return {};
  const RequestKey key = make_ack_key(ack);
  const bool is_copy = records_.contains(key);
  if (is_copy || is_reserve_exhausted()) {
    ++(is_copy ? statistics_.absorbed_count : statistics_.refused_count);
    return {};
  }
  add_record(now, key, ack);
  return {.is_delivered = true};
}

RequestFilter::Verdict RequestFilter::receive_new_branch(MonotonicTime now, const RequestKey& key,
                                                         const Message& request) {
  // A refusal without a record would be untrue if a later copy were delivered.
  if (is_reserve_exhausted()) {
    ++statistics_.refused_count;
    return {};
  }
  const std::string_view method = request.method;
  if (method == "CANCEL") {
    add_record(now, key, request);
    return {.is_delivered = true};
  }
  if (method == "INVITE" && records_.contains(make_request_key(request, "CANCEL"))) {
    return reject_request(now, key, request, kRequestTerminated);
  }

  // A core that gets no timely response through one gateway may try another with a new branch.
  // After a call has failed, an equal INVITE is a new attempt instead, as in a hunt group.
  const RequestKey merge_key = make_merge_key(request);
  const Record* link = find_record(merge_key);
  Record* original = link == nullptr ? nullptr : find_record(link->original_key);
  if (original != nullptr && (original->status_code < 300 || !is_initial_invite(request))) {
    return receive_merged_request(now, key, request, *original);
  }

  if (size_ >= capacity_ && method != "BYE") {
    ++statistics_.refused_count;
    return reject_request(now, key, request, kTableFull);
  }
  add_record(now, key, request);
  add_record(now, merge_key, request).original_key = key;
  return {.is_delivered = true};
}

RequestFilter::Verdict RequestFilter::receive_merged_request(MonotonicTime now,
                                                             const RequestKey& key,
                                                             const Message& request,
                                                             Record& original) {
  ++statistics_.absorbed_count;
  // The core cancels the branch that it gives up, so two branches cannot share one call.
  if (is_initial_invite(request)) return reject_request(now, key, request, kLoopDetected);
  Record& record = add_record(now, key, request);
  if (original.status_code < 200) {
    original.merged_requests.push_back(copy_bytes(to_byte_view(request.text)));
    size_ += request.text.size();
  } else if (!original.response.empty()) {
    store_response(record,
                   copy_response(parse_message(to_string_view(original.response)), request));
  }
  return {.response = record.response};
}

RequestFilter::Verdict RequestFilter::reject_request(MonotonicTime now, const RequestKey& key,
                                                     const Message& request, const Status& status) {
  add_record(now, key, request).local_status = &status;
  return {.response = make_rejection(key, request, status)};
}

void RequestFilter::store_response(Record& record, Bytes response) {
  size_ = size_ - record.response.size() + response.size();
  record.response = std::move(response);
}

std::vector<Bytes> RequestFilter::take_merged_requests(Record& record) {
  for (const Bytes& request : record.merged_requests) size_ -= request.size();
  return std::exchange(record.merged_requests, {});
}

}  // namespace sigedge::sip
