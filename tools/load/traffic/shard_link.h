#pragma once

#include <deque>

#include "net/tcp.h"

namespace sigedge::load {

// The connection on which a simulated core forwards requests to another shard's core. A gateway has
// already delivered and acknowledged these requests, so the checker would attribute their delay or
// loss on this link to the cluster. The link therefore counts them.
class ShardLink {
 public:
  // `loop` must outlive the link, which connects on demand.
  ShardLink(net::EventLoop& loop, const IpAddress& source_ip, const SocketAddress& destination,
            Duration max_delay);

  void forward_request(std::string_view text);

  // The requests that the destination's TCP did not acknowledge within `max_delay`, or before the
  // connection closed.
  [[nodiscard]] std::uint64_t get_failed_request_count() const { return failed_request_count_; }

 private:
  struct PendingRequest {
    std::uint64_t end_offset = 0;
    MonotonicTime deadline;
  };

  void open_stream();
  void retire_requests(MonotonicTime max_deadline);

  net::EventLoop& loop_;
  IpAddress source_ip_;
  SocketAddress destination_;
  Duration max_delay_;
  net::Timer deadline_timer_;
  std::optional<net::TcpStream> stream_;
  std::deque<PendingRequest> pending_requests_;
  std::uint64_t failed_request_count_ = 0;
};

}  // namespace sigedge::load
