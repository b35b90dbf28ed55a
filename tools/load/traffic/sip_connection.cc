#include "load/traffic/sip_connection.h"

#include "sip/message/stream_framer.h"

namespace sigedge::load {

std::function<std::size_t(ByteView)> make_sip_reader(
    std::function<void(const sip::Message&)> on_message, net::Task on_ping) {
  return [on_message = std::move(on_message), on_ping = std::move(on_ping),
          framer = sip::StreamFramer(2 * kMaxMessageSize)](ByteView data) mutable {
    framer.append_bytes(to_string_view(data));
    while (const std::optional<sip::Frame> frame = framer.read_frame()) {
      if (frame->type != sip::FrameType::kPing) {
        on_message(sip::parse_message(frame->text));
      } else if (on_ping) {
        on_ping();
      }
    }
    return data.size();
  };
}

net::TcpStreamOptions make_core_stream_options(const IpAddress& core_ip) {
  // The load is open-loop, so the queue holds a whole burst.
  return {.max_queued_bytes = std::size_t{1} << 30, .connect_timeout = 1s, .source_ip = core_ip};
}

}  // namespace sigedge::load
