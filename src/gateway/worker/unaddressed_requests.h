#pragma once

#include <deque>
#include <functional>
#include <map>

#include "gateway/relay/relay.h"

namespace sigedge::gateway {

// Holds the requests that need their phone's address for the round trip in which a proxy validates
// it. It performs no I/O and reads no clock.
class UnaddressedRequests {
 public:
  // Copies `message`. Returns false if that would exceed its identity's share.
  bool try_hold_request(MonotonicTime now, const UplinkMessage& message);
  // Passes on the requests that `path` is the address of. `submit` may call this object.
  void release_requests(MonotonicTime now, const PathReport& path,
                        const std::function<void(const UplinkMessage&)>& submit);
  // Appends their keys to `keys`, for Relay::cancel_delivery().
  void remove_expired(MonotonicTime now, std::vector<MessageKey>& keys);

 private:
  struct Request {
    UplinkMessage message;  // Its views are invalid.
    std::string identity;
    Bytes content;
    MonotonicTime held_at;
  };
  using Requests = std::multimap<EndpointId, Request>;

  Request take_request(Requests::iterator entry);

  Requests requests_;
  std::deque<std::pair<MonotonicTime, EndpointId>> expiry_queue_;
  FairPool bytes_{{.capacity = std::size_t{64} << 20, .max_share = std::size_t{1} << 20}};
};

}  // namespace sigedge::gateway
