#pragma once

#include <map>

#include "net/message_channel.h"

namespace sigedge::service {

// Does nothing once the connection has closed.
using AdminReply = std::function<void(ByteView reply)>;
// Returns false if `request` is malformed, which closes its connection.
using AdminService = std::function<bool(ByteView request, const AdminReply& send_reply)>;

// The administrator's TLS connections to the admin port. ALPN selects the service.
class AdminChannels {
 public:
  AdminChannels(net::EventLoop& loop, std::shared_ptr<const net::TlsContext> tls_context)
      : loop_(loop), tls_context_(std::move(tls_context)) {}

  // A null `service` removes it.
  void set_service(const std::string& alpn, AdminService service);
  void accept_connection(net::FileDescriptor socket);

 private:
  void handle_request(net::ChannelId channel_id, ByteView request);

  net::EventLoop& loop_;
  std::shared_ptr<const net::TlsContext> tls_context_;
  std::map<std::string, AdminService, std::less<>> services_;
  net::ChannelId next_channel_id_ = 0;
  std::map<net::ChannelId, net::MessageChannel> channels_;
};

}  // namespace sigedge::service
