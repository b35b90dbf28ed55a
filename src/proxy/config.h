#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "net/crl.h"
#include "proxy/handshake/handshake_options.h"
#include "proxy/worker_types.h"
#include "service/node_config.h"

namespace sigedge::proxy {

struct ProxyConfig {
  service::NodeConfig node;
  SocketAddress listen_address;  // UDP for datagrams; TCP for handshakes and datagram streams.
  std::optional<SocketAddress> tls_listen_address;  // A further TCP port.
  std::vector<SocketAddress> advertised_addresses;
  std::string service_name;
  net::TlsFiles phone_tls;     // Presented to phones; its authority issues their certificates.
  std::string phone_crl_path;  // May be empty.
  std::shared_ptr<const net::CrlFile> phone_crl;  // As of the start.
  // How long a busy worker lets datagrams accumulate, so that they share a wake-up.
  Duration batch_interval = 800us;
  int socket_buffer_size = 64 << 20;
  // Saves kernel time for messages of many fragments, and for phones that share one address, as
  // simulated ones do. Off because most SIP messages are one datagram, and an interface without
  // checksum offload can reject such packets (journal/0020-segmentation-offload.md).
  bool has_segmentation_offload = false;
  std::size_t max_stream_count = 100'000;  // Per worker.
  WorkerOptions worker;
  HandshakeOptions handshake;
};

// Also checks the credentials. Opens no socket.
Result<ProxyConfig> load_proxy_config(const std::string& path);
// Fails unless the certificate of `context` has the service name, which phones verify.
Result<> check_service_name(const ProxyConfig& config, const net::TlsContext& context);

}  // namespace sigedge::proxy
