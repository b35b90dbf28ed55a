#pragma once

#include <functional>
#include <memory>

#include "net/event_loop.h"
#include "net/file_descriptor.h"
#include "net/tls_context.h"
#include "proxy/handshake/flow_granter.h"
#include "proxy/handshake/handshake_options.h"
#include "proxy/sockets/accepted_stream.h"
#include "service/metrics.h"

namespace sigedge::proxy {

// What a HandshakeService needs from its process. All run on the service's loop.
struct HandshakeCallbacks {
  decltype(StoreCallbacks::get_cluster_time) get_cluster_time;
  decltype(StoreCallbacks::has_store_quorum) has_store_quorum;
  decltype(StoreCallbacks::write_record) write_record;
  std::function<bool()> is_worker_overloaded;
  // Called once for each connection. See ProxyLoad for both.
  std::function<bool()> is_link_full = [] { return false; };
  std::function<Duration()> get_link_interval = [] { return Duration(); };
  // Takes over a kDatagramStream connection. `flow_id` has a valid tag.
  std::function<void(AcceptedStream stream, const FlowId& flow_id)> adopt_datagram_stream;
  // Optional. An authenticated phone got no flow.
  std::function<void(std::string_view identity, const EndpointId& endpoint, std::string_view text)>
      record_rejection;
};

// Serves a proxy's TCP ports (protocol/wire/handshake_messages.h and tls_framing.h). Sockets and
// admission are handled on `loop`, so refusals stay fast under overload; public-key work runs on
// the service's own low-priority threads. It sets the batch interval of `loop`. The rules in
// net/event_loop.h apply.
class HandshakeService {
 public:
  // Takes a socket from listen_tcp_socket(). `tls_context` has the proxy's certificate and trusts
  // the phone authority; it may be reloaded in place. `metrics` must outlive the service.
  HandshakeService(net::EventLoop& loop, net::FileDescriptor socket,
                   const HandshakeOptions& options,
                   std::shared_ptr<const net::TlsContext> tls_context, IssuerView view,
                   HandshakeCallbacks callbacks, service::MetricsRegistry& metrics);
  HandshakeService(const HandshakeService&) = delete;
  HandshakeService& operator=(const HandshakeService&) = delete;
  ~HandshakeService();

  // Serves a further socket alike.
  void add_listener(net::FileDescriptor socket);
  void set_view(IssuerView view);
  // Refuses all later handshakes with a retry hint. Those in progress complete.
  void start_drain();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::proxy
