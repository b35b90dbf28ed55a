#include "client/handshake_driver.h"

namespace sigedge::client {
namespace {

// The proxy's FIN directly follows its last byte. Waiting for it leaves TIME_WAIT with the proxy,
// where it occupies no ephemeral port.
constexpr Duration kPeerCloseTimeout = 50ms;

}  // namespace

HandshakeDriver::HandshakeDriver(net::EventLoop& loop, const SocketAddress& proxy_address,
                                 HandshakeOptions options, const Preamble& preamble,
                                 ResultCallback on_result,
                                 const std::optional<IpAddress>& source_ip)
    : proxy_address_(proxy_address),
      on_result_(std::move(on_result)),
      handshake_(std::move(options), preamble),
      timer_(loop, [this] { handle_timeout(); }) {
  const auto on_data = [this](ByteView data) {
    if (!result_) handle_data(data);
    return data.size();
  };
  const auto on_close = [this](const Error& reason) { report_result(reason.message); };
  stream_.emplace(loop, proxy_address,
                  net::TcpStreamCallbacks{.on_data = on_data, .on_close = on_close},
                  net::TcpStreamOptions{.connect_timeout = kHandshakeTimeout,
                                        .source_ip = source_ip,
                                        .delays_acknowledgements = true});
  stream_->write(handshake_.take_output());
  timer_.start_at(started_at_ + kVerdictTimeout);
}

void HandshakeDriver::handle_data(ByteView data) {
  result_ = handshake_.handle_input(data);
  if (const Bytes output = handshake_.take_output(); !output.empty()) stream_->write(output);
  if (result_) {
    timer_.start_after(kPeerCloseTimeout);
  } else if (handshake_.has_verdict()) {
    timer_.start_at(started_at_ + kHandshakeTimeout);
  }
}

void HandshakeDriver::handle_timeout() {
  report_result(handshake_.has_verdict()
                    ? fmt::format("no flow response within {} ms", kHandshakeTimeout / 1ms)
                    : fmt::format("no verdict within {} ms", kVerdictTimeout / 1ms));
}

void HandshakeDriver::report_result(std::string_view reason) {
  HandshakeResult result = result_ ? *std::move(result_)
                                   : HandshakeFailure{.message = std::string(reason),
                                                      .was_admitted = handshake_.has_verdict()};
  if (!result) {
    HandshakeFailure failure = result.error();
    failure.message =
        fmt::format("handshake with {} failed: {}", to_string(proxy_address_), failure.message);
    result = std::move(failure);
  }
  timer_.cancel();
  stream_.reset();
  // The callback may destroy this driver.
  std::exchange(on_result_, {})(result);
}

}  // namespace sigedge::client
