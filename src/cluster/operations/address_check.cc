#include "cluster/operations/address_check.h"

#include "net/tcp.h"
#include "net/tls_session.h"
#include "protocol/wire/handshake_messages.h"

namespace sigedge::cluster {

AddressOwner identify_address_owner(const net::TlsContext& tls_context, const Node& proxy,
                                    const SocketAddress& address) {
  constexpr Duration kTimeout = 2s;
  net::TlsSession session(
      tls_context, net::TlsSide::kClient,
      {.peer_roles = {Role::kProxy}, .peer_name = proxy.name, .alpn = std::string(kAlpnProtocol)});
  std::optional<AddressOwner> owner;
  std::optional<Verdict> verdict;
  bool has_connected = false;

  net::TcpStreamCallbacks callbacks;
  callbacks.on_connect = [&] { has_connected = true; };
  callbacks.on_data = [&](ByteView data) -> std::size_t {
    const std::size_t verdict_size = verdict ? 0 : Verdict::kSize;
    if (owner || data.size() < verdict_size) return 0;
    if (!verdict) verdict = decode_verdict(data.first(verdict_size));
    Bytes plaintext;
    if (verdict && !verdict->is_admitted) {
      owner = AddressOwner::kUnknown;
    } else if (!verdict || !session.process_input(data.subspan(verdict_size), plaintext)) {
      owner = AddressOwner::kOtherServer;
    } else if (session.is_established()) {
      owner = AddressOwner::kProxy;
    }
    return data.size();
  };
  callbacks.on_close = [&](const Error&) {
    if (!owner)
      owner = has_connected && !verdict ? AddressOwner::kOtherServer : AddressOwner::kUnknown;
  };

  net::EventLoop loop;
  net::TcpStream stream(loop, address, std::move(callbacks));
  stream.write(encode_preamble({}));
  stream.write(session.get_output());
  loop.run_until([&] { return owner.has_value(); }, kTimeout);
  return owner.value_or(AddressOwner::kUnknown);
}

}  // namespace sigedge::cluster
