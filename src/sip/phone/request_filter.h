#pragma once

#include <map>
#include <vector>

#include "base/time.h"
#include "sip/message/response.h"
#include "sip/transaction/request_key.h"

namespace sigedge::sip {

struct RequestFilterStatistics {
  std::uint64_t absorbed_count = 0;  // Copies of a request.
  std::uint64_t refused_count = 0;   // New requests, because the table was full.
};

// Gives a phone's application each request at most once (P5). A flow removes only its own
// retransmissions, but a core also repeats a request through other gateways. The filter answers
// those copies with the application's latest response. It performs no I/O, reads no clock and needs
// no timer. Not thread-safe.
class RequestFilter {
 public:
  struct Verdict {
    bool is_delivered = false;
    Bytes response;  // To send on the flow, unless it is empty.
  };

  // New requests are refused while the table holds `capacity` bytes.
  explicit RequestFilter(std::size_t capacity = std::size_t{64} << 20) : capacity_(capacity) {}

  // Returns false for a request that there is no room to remember, even as refused.
  bool can_accept_message(MonotonicTime now, std::string_view text);
  // Takes a message from the flow. Anything but a well-formed request is delivered.
  Verdict receive_message(MonotonicTime now, const Message& message);
  // Takes a message of the application. Returns further responses to send on the flow.
  std::vector<Bytes> record_sent_message(MonotonicTime now, const Message& message);
  // Optional: releases memory without waiting for the next request.
  void remove_expired_records(MonotonicTime now);

  [[nodiscard]] const RequestFilterStatistics& get_statistics() const { return statistics_; }

 private:
  struct Record {
    MonotonicTime expires_at;
    const Status* local_status = nullptr;  // Set if the filter answered instead of the application.
    std::uint32_t status_code = 0;         // Of the application's latest response.
    Bytes response;
    std::vector<Bytes> merged_requests;  // Copies with other branches, until the final response.
    RequestKey original_key{};           // In the record of a merge key: that of the first copy.
  };

  Record* find_record(const RequestKey& key);
  Record& add_record(MonotonicTime now, const RequestKey& key, const Message& request);
  void keep_expired_key(const RequestKey& key);
  Verdict receive_ack(MonotonicTime now, const Message& ack);
  Verdict receive_new_branch(MonotonicTime now, const RequestKey& key, const Message& request);
  Verdict receive_merged_request(MonotonicTime now, const RequestKey& key, const Message& request,
                                 Record& original);
  // `status` must have static storage duration.
  Verdict reject_request(MonotonicTime now, const RequestKey& key, const Message& request,
                         const Status& status);
  void store_response(Record& record, Bytes response);
  std::vector<Bytes> take_merged_requests(Record& record);
  // A reserve beyond the capacity holds refusals, and the requests that end or confirm a call.
  [[nodiscard]] bool is_reserve_exhausted() const { return size_ >= capacity_ + capacity_ / 2; }

  std::size_t capacity_;
  std::size_t size_ = 0;
  // Unlike Abseil's containers, it can be destroyed after an allocation has failed.
  std::map<RequestKey, Record> records_;
  std::vector<RequestKey> expired_keys_;  // A ring of the latest.
  std::size_t expired_key_count_ = 0;
  MonotonicTime next_sweep_at_;
  RequestFilterStatistics statistics_;
};

}  // namespace sigedge::sip
