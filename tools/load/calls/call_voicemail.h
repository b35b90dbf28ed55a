#pragma once

#include <map>
#include <optional>

#include "load/calls/call_answer.h"
#include "net/loop_thread.h"
#include "net/udp.h"

namespace sigedge::load {

// A SIP server on its own thread that answers every request with 200.
class VoicemailServer {
 public:
  explicit VoicemailServer(net::UdpSocket socket);
  VoicemailServer(const VoicemailServer&) = delete;
  VoicemailServer& operator=(const VoicemailServer&) = delete;
  ~VoicemailServer();

  [[nodiscard]] const SocketAddress& get_address() const { return socket_.get_local_address(); }

 private:
  struct PendingAnswer {
    SocketAddress destination;
    UnconfirmedAnswer answer;
  };

  void receive_requests();
  void retransmit_answers();

  net::UdpSocket socket_;
  net::UdpReceiver receiver_{net::kMaxUdpPayloadSize};
  const MonotonicTime origin_;
  std::map<std::string, PendingAnswer> answers_by_call_id_;
  net::LoopThread thread_{"load-voicemail"};
  std::optional<net::DescriptorWatcher> watcher_;
  std::optional<net::Timer> retransmission_timer_;
};

}  // namespace sigedge::load
