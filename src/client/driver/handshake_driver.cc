#include "client/driver/handshake_driver.h"

#include <sys/socket.h>

#include "protocol/timing.h"

namespace sigedge::client {
namespace {

// Otherwise the queues of a few slow proxies would hold all of a closed loop's handshakes.
constexpr Duration kMaxReportedWait = 500ms;

}  // namespace

HandshakeDriver::HandshakeDriver(net::EventLoop& loop, const SocketAddress& proxy_address,
                                 HandshakeOptions options, const Preamble& preamble,
                                 ResultCallback on_result, EmulatedAccess access,
                                 std::vector<ConnectionAttempt> other_attempts)
    : loop_(loop),
      on_result_(std::move(on_result)),
      access_(std::move(access)),
      handshake_(std::move(options), preamble),
      timeout_timer_(loop, [this] { finish_handshake(handshake_.make_timeout_failure()); }),
      delay_timer_(loop, [this] { std::exchange(delayed_step_, {})(); }),
      race_timer_(loop, [this] { open_due_streams(); }),
      wait_timer_(loop, [this] { set_waiting(false); }) {
  timeout_timer_.start_at(started_at_ + handshake_.get_timeout());
  // A real connection opens when the emulated one would be established. Without other attempts,
  // that waits for the first flight too, which then shares a segment with the ACK.
  std::vector<ConnectionAttempt> attempts = list_attempts(proxy_address, std::move(other_attempts));
  const int delay_count = attempts.size() > 1 ? 2 : 3;
  for (ConnectionAttempt& attempt : attempts)
    attempt.delay += delay_count * access_.get_one_way_delay(attempt.address);
  race_.emplace(started_at_, attempts);
  streams_.resize(attempts.size());
  set_waiting(true);
  if (access_.is_started_early || race_->get_next_deadline() == started_at_) {
    open_due_streams();
  } else {
    race_timer_.start_at(race_->get_next_deadline());
  }
}

// The race has its own clock, so that a stall of this thread does not change the winner.
void HandshakeDriver::open_due_streams() {
  const MonotonicTime race_time = race_->get_next_deadline();
  while (const auto index = race_->take_due_attempt(race_time)) {
    const auto on_connect = [this, index = *index] {
      if (streams_.size() > 1) finish_race(index);
      winner_index_ = index;
    };
    const auto on_data = [this](ByteView data) {
      handle_data(data);
      return data.size();
    };
    const auto on_close = [this, index = *index](const Error& reason) {
      streams_[index].reset();
      if (!race_->record_failure(index)) finish_handshake(handshake_.make_failure(reason.message));
    };
    streams_[*index] = std::make_unique<net::TcpStream>(
        loop_, race_->get_address(*index),
        net::TcpStreamCallbacks{.on_connect = on_connect, .on_data = on_data, .on_close = on_close},
        net::TcpStreamOptions{.connect_timeout = timing::kHandshakeTimeout,
                              .source_ip = access_.source_ip,
                              .delays_acknowledgements = true});
    if (streams_.size() == 1) streams_[0]->write(handshake_.take_output());
  }
  if (const MonotonicTime next_time = race_->get_next_deadline(); next_time != kNoDeadline)
    race_timer_.start_after(next_time - race_time);
}

void HandshakeDriver::finish_race(std::size_t winner_index) {
  winner_index_ = winner_index;
  race_timer_.cancel();
  for (const std::size_t index : race_->end_race(winner_index)) {
    std::exchange(streams_[index], nullptr)->reset_on_destruction();
  }
  delay_step(access_.is_started_early ? 0 : 1, [this] { send_output(); });
}

void HandshakeDriver::handle_data(ByteView data) {
  if (std::optional<HandshakeResult> result = handshake_.handle_input(data))
    return finish_handshake(*std::move(result));
  timeout_timer_.start_at(started_at_ + handshake_.get_timeout());
  set_waiting(false);
  if (!delayed_step_) delay_step(2, [this] { send_output(); });
}

void HandshakeDriver::send_output() {
  if (const Bytes output = handshake_.take_output(); !output.empty())
    streams_[*winner_index_]->write(output);
  set_waiting(true);
}

void HandshakeDriver::finish_handshake(HandshakeResult result) {
  if (net::TcpStream* const stream = winner_index_ ? streams_[*winner_index_].get() : nullptr) {
    if (has_sent_all(result)) {
      stream->reset_on_destruction();
    } else if (const Bytes alert = handshake_.take_output(); !alert.empty()) {
      send(stream->release_socket().get(), alert.data(), alert.size(), MSG_NOSIGNAL);
    }
  }
  streams_.clear();
  race_timer_.cancel();
  timeout_timer_.cancel();
  if (!result) {
    HandshakeFailure failure = add_proxy_address(result.error(), get_proxy_address());
    failure.attempt_index = winner_index_;
    result = std::move(failure);
  }
  const bool is_redirect = !result && !result.error().homes.empty();
  set_waiting(is_redirect);
  delay_step(is_redirect && access_.is_started_early ? 0 : 1,
             [this, on_result = std::move(on_result_), result = std::move(result)] {
               set_waiting(false);
               on_result(result);  // It may destroy this driver.
             });
}

void HandshakeDriver::delay_step(int delay_count, net::Task step) {
  const Duration delay = delay_count * access_.get_one_way_delay(get_proxy_address());
  if (delay == 0s) return step();
  delayed_step_ = std::move(step);
  delay_timer_.start_after(delay);
}

void HandshakeDriver::set_waiting(bool waits_for_proxy) {
  if (waits_for_proxy) wait_timer_.start_after(kMaxReportedWait);
  if (std::exchange(waits_for_proxy_, waits_for_proxy) != waits_for_proxy && access_.on_wait_change)
    access_.on_wait_change(waits_for_proxy);
}

}  // namespace sigedge::client
