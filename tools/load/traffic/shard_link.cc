#include "load/traffic/shard_link.h"

#include "load/traffic/sip_connection.h"
#include "protocol/limits.h"

namespace sigedge::load {

ShardLink::ShardLink(net::EventLoop& loop, const IpAddress& source_ip,
                     const SocketAddress& destination, Duration max_delay)
    : loop_(loop),
      source_ip_(source_ip),
      destination_(destination),
      max_delay_(max_delay),
      deadline_timer_(loop, [this] { retire_requests(net::read_monotonic_time()); }) {}

void ShardLink::forward_request(std::string_view text) {
  if (!stream_) open_stream();
  if (!stream_->write(to_byte_view(text))) {
    ++failed_request_count_;
    return;
  }
  pending_requests_.push_back(
      {stream_->get_written_byte_count(), net::read_monotonic_time() + max_delay_});
  if (pending_requests_.size() == 1) deadline_timer_.start_at(pending_requests_.front().deadline);
}

void ShardLink::open_stream() {
  net::TcpStreamOptions options = make_core_stream_options(source_ip_);
  options.connect_timeout = kSendTimeout;
  const auto handle_close = [this](const Error&) {
    retire_requests(kNoDeadline);
    deadline_timer_.cancel();
    stream_.reset();
  };
  stream_.emplace(loop_, destination_,
                  net::TcpStreamCallbacks{.on_data = [](ByteView data) { return data.size(); },
                                          .on_close = handle_close},
                  options);
}

void ShardLink::retire_requests(MonotonicTime max_deadline) {
  const std::uint64_t acknowledged_byte_count = stream_->read_acknowledged_byte_count();
  for (; !pending_requests_.empty(); pending_requests_.pop_front()) {
    const PendingRequest& request = pending_requests_.front();
    if (request.end_offset <= acknowledged_byte_count) continue;
    if (request.deadline > max_deadline) return deadline_timer_.start_at(request.deadline);
    ++failed_request_count_;
  }
}

}  // namespace sigedge::load
