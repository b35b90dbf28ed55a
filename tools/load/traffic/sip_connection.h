#pragma once

#include "net/tcp.h"
#include "sip/message/message.h"

namespace sigedge::load {

// Returns a TcpStreamCallbacks::on_data that invokes `on_message` for each SIP message, including a
// malformed one, and `on_ping` if it is set. Neither may destroy the stream.
std::function<std::size_t(ByteView)> make_sip_reader(
    std::function<void(const sip::Message&)> on_message, net::Task on_ping = {});

// The options of the simulated core's outgoing connections.
net::TcpStreamOptions make_core_stream_options(const IpAddress& core_ip);

}  // namespace sigedge::load
