#include "simulator/network/stream.h"

#include "simulator/world.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kConnectTimeout = 1s;
constexpr Duration kMaxBackoff = 500ms;

}  // namespace

Stream& Stream::connect_hosts(World& world, Host& client, Host& server, std::size_t worker_index) {
  Stream& client_end = world.streams.emplace_back(world, client);
  Stream& server_end = world.streams.emplace_back(world, server);
  client_end.peer_ = &server_end;
  server_end.peer_ = &client_end;
  client_end.worker_index_ = server_end.worker_index_ = worker_index;
  client_end.open_stream();
  client_end.send_message({});
  return client_end;
}

void Stream::send_message(ByteView message) {
  if (state_ == State::kOpen) queue_segment(copy_bytes(message));
}

void Stream::close_stream() {
  if (std::exchange(state_, State::kClosed) != State::kClosed) queue_segment(std::nullopt);
}

void Stream::reset_stream() {
  unsent_segments_.clear();
  close_stream();
}

void Stream::open_stream() {
  process_id_ = host_.get_process_id();
  state_ = State::kOpen;
  host_.add_exit_hook([this] { close_stream(); });
}

void Stream::queue_segment(Segment segment) {
  if (segment) world_.add_to_digest(*segment);
  unsent_segments_.push_back(std::move(segment));
  world_.scheduler.schedule_task(
      world_.random.generate_duration(50us, world_.parameters.max_stream_delay) +
          get_region_delay(host_, peer_->host_),
      [this] { transmit_segment(); });
}

void Stream::transmit_segment() {
  if (is_stalled_ || unsent_segments_.empty()) return;
  if (host_.can_send_to(peer_->host_)) {
    Segment segment = std::move(unsent_segments_.front());
    unsent_segments_.pop_front();
    return peer_->receive_segment(std::move(segment));
  }
  // A connection attempt that was abandoned is not retransmitted.
  if (state_ == State::kClosed && peer_->state_ != State::kOpen) return unsent_segments_.clear();
  is_stalled_ = true;
  world_.scheduler.schedule_task(world_.random.generate_duration(200ms, kMaxTcpBackoff), [this] {
    is_stalled_ = false;
    while (!is_stalled_ && !unsent_segments_.empty()) transmit_segment();
  });
}

void Stream::receive_segment(Segment segment) {
  if (state_ == State::kOpen) {
    host_.deliver_input([this, segment = std::move(segment)] {
      if (state_ != State::kOpen) return;
      if (segment) return on_message(*segment);
      state_ = State::kClosed;
      on_close();
    });
  } else if (state_ == State::kListening && host_.is_running()) {
    open_stream();
    host_.deliver_input([this] {
      send_message({});
      host_.get_process().accept_stream(*this);
    });
  } else {
    close_stream();
  }
}

void StreamClient::connect_stream() {
  stream_ = &Stream::connect_hosts(world_, client_, server_, worker_index_);
  stream_->on_close = [this] { handle_failure(); };
  stream_->on_message = [this](ByteView message) {
    if (is_open()) return on_message(message);
    opened_at_ = client_.read_clock();
    on_open();
  };
  client_.post_task(kConnectTimeout, [this, attempt_number = attempt_number_] {
    if (attempt_number == attempt_number_ && !is_open()) handle_failure();
  });
}

void StreamClient::close_stream() {
  ++attempt_number_;
  opened_at_.reset();
  if (is_active()) std::exchange(stream_, nullptr)->close_stream();
}

void StreamClient::reconnect_stream() {
  if (is_open() && client_.read_clock() - *opened_at_ > 1s) backoff_ = kMinBackoff;
  opened_at_.reset();
  stream_->close_stream();
  client_.post_task(world_.random.generate_duration(backoff_ / 2, backoff_),
                    [this, attempt_number = ++attempt_number_] {
                      if (attempt_number == attempt_number_) connect_stream();
                    });
  backoff_ = std::min(2 * backoff_, kMaxBackoff);
}

void StreamClient::reset_stream() {
  stream_->reset_stream();
  reconnect_stream();
}

void StreamClient::send_message(ByteView message) {
  if (is_open()) stream_->send_message(message);
}

void StreamClient::handle_failure() {
  const bool was_open = is_open();
  reconnect_stream();
  on_close(was_open);
}

}  // namespace sigedge::simulator
