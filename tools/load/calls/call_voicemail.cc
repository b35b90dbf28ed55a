#include "load/calls/call_voicemail.h"

#include "load/calls/call.h"
#include "net/clock.h"

namespace sigedge::load {

VoicemailServer::VoicemailServer(net::UdpSocket socket)
    : socket_(std::move(socket)), origin_(net::read_monotonic_time()) {
  thread_.run_and_wait([this] {
    watcher_.emplace(thread_.get_loop(), socket_.get_descriptor(), net::IoEvents{.readable = true},
                     [this](net::IoEvents) { receive_requests(); });
    retransmission_timer_.emplace(thread_.get_loop(), [this] { retransmit_answers(); });
    retransmission_timer_->start_periodic(50ms);
  });
}

VoicemailServer::~VoicemailServer() { thread_.stop(); }

void VoicemailServer::receive_requests() {
  for (const net::ReceivedDatagram& datagram : receiver_.receive_batch(socket_)) {
    const sip::Message request = sip::parse_message(to_string_view(datagram.payload));
    if (!request.is_valid() || !request.is_request()) continue;
    const std::string call_id(request.get_value(sip::HeaderType::kCallId));
    if (request.method == "ACK" || request.method == "BYE") answers_by_call_id_.erase(call_id);
    if (request.method == "ACK") continue;

    Bytes response =
        make_call_response(request, {200, "OK"}, kVoicemailTag, to_string(get_address()));
    socket_.send_datagram(datagram.source, response);
    if (request.method != "INVITE") continue;
    answers_by_call_id_.emplace(
        call_id, PendingAnswer{datagram.source,
                               {net::read_monotonic_time() - origin_, std::move(response)}});
  }
}

void VoicemailServer::retransmit_answers() {
  const checker::RunTime now = net::read_monotonic_time() - origin_;
  for (auto entry = answers_by_call_id_.begin(); entry != answers_by_call_id_.end();) {
    auto& [destination, answer] = entry->second;
    if (answer.get_deadline() <= now) {
      if (!answer.schedule_retransmission(now)) {
        entry = answers_by_call_id_.erase(entry);
        continue;
      }
      socket_.send_datagram(destination, answer.get_response());
    }
    ++entry;
  }
}

}  // namespace sigedge::load
