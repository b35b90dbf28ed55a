#include "gateway/worker/unaddressed_requests.h"

namespace sigedge::gateway {
namespace {

// After a longer round trip, the phone's retransmission has the address.
constexpr Duration kMaxAddressWait = timing::kMaxRetransmissionTimeout;
// Of a request in the containers.
constexpr std::size_t kHeldRequestOverhead = 512;

}  // namespace

bool UnaddressedRequests::try_hold_request(MonotonicTime now, const UplinkMessage& message) {
  if (message.time_to_deadline <= kMaxAddressWait ||
      !bytes_.try_acquire(hash_identity(message.identity),
                          message.content.size() + kHeldRequestOverhead)) {
    return false;
  }
  requests_.emplace(message.key.peer, Request{message, std::string(message.identity),
                                              copy_bytes(message.content), now});
  expiry_queue_.emplace_back(now + kMaxAddressWait, message.key.peer);
  return true;
}

void UnaddressedRequests::release_requests(
    MonotonicTime now, const PathReport& path,
    const std::function<void(const UplinkMessage&)>& submit) {
  std::vector<Request> released;
  for (auto [entry, end] = requests_.equal_range(path.endpoint); entry != end;) {
    const auto current = entry++;
    const Request& request = current->second;
    if (request.message.flow_created_at == path.flow_created_at &&
        now < request.held_at + kMaxAddressWait &&
        path.message_id.value_or(request.message.key.id) == request.message.key.id) {
      released.push_back(take_request(current));
    }
  }
  for (Request& request : released) {
    request.message.identity = request.identity;
    request.message.content = request.content;
    request.message.time_to_deadline -= now - request.held_at;
    request.message.phone_address = path.address;
    submit(request.message);
  }
}

void UnaddressedRequests::remove_expired(MonotonicTime now, std::vector<MessageKey>& keys) {
  for (; !expiry_queue_.empty() && expiry_queue_.front().first <= now; expiry_queue_.pop_front()) {
    // An endpoint's requests are in the order of their arrival.
    const auto [oldest, end] = requests_.equal_range(expiry_queue_.front().second);
    if (oldest != end && oldest->second.held_at + kMaxAddressWait <= now) {
      keys.push_back(take_request(oldest).message.key);
    }
  }
}

UnaddressedRequests::Request UnaddressedRequests::take_request(Requests::iterator entry) {
  Request request = std::move(requests_.extract(entry).mapped());
  bytes_.release(hash_identity(request.identity), request.content.size() + kHeldRequestOverhead);
  return request;
}

}  // namespace sigedge::gateway
