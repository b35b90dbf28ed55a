#pragma once

#include <optional>
#include <string>
#include <vector>

#include "listener/admission.h"
#include "listener/router.h"
#include "net/crl.h"
#include "service/node_config.h"

namespace sigedge::listener {

struct IpPrefix {
  [[nodiscard]] bool contains(const IpAddress& address) const;

  IpAddress ip;
  std::size_t bit_count = 128;  // Of the IPv6 or IPv4-mapped form.
};

struct PortConfig {
  ClientTransport transport = ClientTransport::kTls;
  SocketAddress listen_address;
  // HOST:PORT for Via and Record-Route. If empty, the address to which the client has connected.
  std::string advertised_address;
};

struct ListenerConfig {
  service::NodeConfig node;
  std::uint32_t worker_count = 1;
  std::vector<PortConfig> ports;
  net::TlsFiles client_tls;    // Presented to clients; its authority issues their certificates.
  std::string phone_crl_path;  // May be empty.
  std::shared_ptr<const net::CrlFile> phone_crl;  // As of the start.
  bool admits_password_clients = false;
  std::vector<std::string> allowed_origins;
  std::vector<IpPrefix> load_balancers;  // Their connections start with a PROXY header.
  // From the TCP connection until the core has accepted a client without a certificate.
  Duration registration_timeout = 20s;
  Duration drain_period = 30s;
  // Lets the input of a busy worker share a wake-up, and its output a write to each trunk.
  Duration batch_interval = 2ms;
  // The rest is per worker.
  AdmissionOptions admission;
  RouterOptions router;
  ShareLimits connection_limits{.capacity = 1'000'000, .max_share = 16'384};
  // A TLS record, a SIP message, a keepalive and a KiB each count as a unit.
  std::int64_t identity_input_units_per_s = 10'000;
};

// Also checks the credentials. Opens no socket.
Result<ListenerConfig> load_listener_config(const std::string& path);

}  // namespace sigedge::listener
