#include "client/handshake_driver.h"

#include "protocol/timing.h"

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
      timer_(loop, [this] { report_result(handshake_.make_timeout_failure()); }) {
  const auto on_data = [this](ByteView data) {
    if (!result_) handle_data(data);
    return data.size();
  };
  const auto on_close = [this](const Error& reason) {
    report_result(handshake_.make_failure(reason.message));
  };
  stream_.emplace(loop, proxy_address,
                  net::TcpStreamCallbacks{.on_data = on_data, .on_close = on_close},
                  net::TcpStreamOptions{.connect_timeout = timing::kHandshakeTimeout,
                                        .source_ip = source_ip,
                                        .delays_acknowledgements = true});
  stream_->write(handshake_.take_output());
  timer_.start_at(started_at_ + handshake_.get_timeout());
}

void HandshakeDriver::handle_data(ByteView data) {
  result_ = handshake_.handle_input(data);
  if (const Bytes output = handshake_.take_output(); !output.empty()) stream_->write(output);
  if (result_) {
    timer_.start_after(kPeerCloseTimeout);
  } else {
    timer_.start_at(started_at_ + handshake_.get_timeout());
  }
}

void HandshakeDriver::report_result(const HandshakeFailure& failure) {
  HandshakeResult result = result_ ? *std::move(result_) : failure;
  if (!result) result = add_proxy_address(result.error(), proxy_address_);
  timer_.cancel();
  stream_.reset();
  // The callback may destroy this driver.
  std::exchange(on_result_, {})(result);
}

}  // namespace sigedge::client
