#include "service/admin_channels.h"

namespace sigedge::service {
namespace {

constexpr std::size_t kMaxAdminChannelCount = 16;

}  // namespace

void AdminChannels::set_service(const std::string& alpn, AdminService service) {
  services_.erase(alpn);
  if (service) services_[alpn] = std::move(service);
}

void AdminChannels::accept_connection(net::FileDescriptor socket) {
  if (services_.empty()) return;
  net::ChannelOptions options{.tls_context = tls_context_,
                              .peer_roles = {net::NodeRole::kAdmin},
                              .alpn = services_.rbegin()->first};
  // The highest version of a protocol comes first.
  for (auto entry = services_.rbegin(); entry != services_.rend(); ++entry)
    options.fallback_alpns.push_back(entry->first);

  if (channels_.size() == kMaxAdminChannelCount) channels_.erase(channels_.begin());
  const net::ChannelId id = next_channel_id_++;
  channels_.try_emplace(
      id, loop_, std::move(socket), options,
      net::ChannelCallbacks{
          .on_message = [this, id](ByteView request) { handle_request(id, request); },
          .on_close = [this, id](const Error&) { channels_.erase(id); }});
}

void AdminChannels::handle_request(net::ChannelId channel_id, ByteView request) {
  const auto send_reply = [this, channel_id](ByteView reply) {
    const auto channel = channels_.find(channel_id);
    if (channel != channels_.end()) channel->second.send_message(reply);
  };
  const auto service = services_.find(channels_.at(channel_id).get_alpn());
  if (service == services_.end() || !service->second(request, send_reply)) {
    channels_.erase(channel_id);
  }
}

}  // namespace sigedge::service
