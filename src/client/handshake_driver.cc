#include "client/handshake_driver.h"

#include <sys/socket.h>

#include "protocol/timing.h"

namespace sigedge::client {

HandshakeDriver::HandshakeDriver(net::EventLoop& loop, const SocketAddress& proxy_address,
                                 HandshakeOptions options, const Preamble& preamble,
                                 ResultCallback on_result, EmulatedAccess access)
    : loop_(loop),
      proxy_address_(proxy_address),
      on_result_(std::move(on_result)),
      access_(std::move(access)),
      handshake_(std::move(options), preamble),
      timeout_timer_(loop, [this] { finish_handshake(handshake_.make_timeout_failure()); }),
      delay_timer_(loop, [this] { std::exchange(delayed_step_, {})(); }) {
  timeout_timer_.start_at(started_at_ + handshake_.get_timeout());
  delay_step(access_.has_connected ? 0 : 3, [this] { open_stream(); });
}

void HandshakeDriver::open_stream() {
  const auto on_data = [this](ByteView data) {
    handle_data(data);
    return data.size();
  };
  const auto on_close = [this](const Error& reason) {
    finish_handshake(handshake_.make_failure(reason.message));
  };
  stream_.emplace(loop_, proxy_address_,
                  net::TcpStreamCallbacks{.on_data = on_data, .on_close = on_close},
                  net::TcpStreamOptions{.connect_timeout = timing::kHandshakeTimeout,
                                        .source_ip = access_.source_ip,
                                        .delays_acknowledgements = true});
  send_output();
}

void HandshakeDriver::handle_data(ByteView data) {
  if (std::optional<HandshakeResult> result = handshake_.handle_input(data))
    return finish_handshake(*std::move(result));
  timeout_timer_.start_at(started_at_ + handshake_.get_timeout());
  if (!delayed_step_) delay_step(2, [this] { send_output(); });
}

void HandshakeDriver::send_output() {
  if (const Bytes output = handshake_.take_output(); !output.empty()) stream_->write(output);
  set_waiting(true);
}

void HandshakeDriver::finish_handshake(HandshakeResult result) {
  if (stream_ && has_sent_all(result)) stream_->reset_on_destruction();
  if (const Bytes alert = handshake_.take_output(); stream_ && !alert.empty()) {
    send(stream_->release_socket().get(), alert.data(), alert.size(), MSG_NOSIGNAL);
  }
  stream_.reset();
  timeout_timer_.cancel();
  if (!result) result = add_proxy_address(result.error(), proxy_address_);
  // The callback may destroy this driver.
  delay_step(
      1, [on_result = std::move(on_result_), result = std::move(result)] { on_result(result); });
}

void HandshakeDriver::delay_step(int delay_count, net::Task step) {
  set_waiting(false);
  if (delay_count * access_.one_way_delay == 0s) return step();
  delayed_step_ = std::move(step);
  delay_timer_.start_after(delay_count * access_.one_way_delay);
}

void HandshakeDriver::set_waiting(bool waits_for_proxy) {
  if (std::exchange(waits_for_proxy_, waits_for_proxy) != waits_for_proxy && access_.on_wait_change)
    access_.on_wait_change(waits_for_proxy);
}

}  // namespace sigedge::client
