// An agent's file:
//
//   proxies = ["edge.example.net:7400"]
//   service_name = "edge.example.net"   # the DNS name in the proxies' certificates
//   listen_address = "127.0.0.1:5060"   # optional; UDP and TCP
//   admin_address = "127.0.0.1:5070"    # optional
//   phone_ips = ["192.168.1.20"]        # optional: phones on other machines
//   device_name = "desk"                # default: the host name
//   tcp_fallback = true                 # optional
//   tls_port = 443                      # optional
//   silence_timeout_s = 60              # optional
//   log_level = "info"                  # optional
//   token_file = "token.jwt"            # replaces tls.certificate and tls.key
//
//   [tls]
//   certificate = "phone.crt"
//   key = "phone.key"
//   authority = "node-ca.crt"
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "net/tls_context.h"
#include "service/log.h"

namespace sigedge::agent {

struct AgentConfig {
  std::vector<std::string> proxies;
  std::string service_name;
  net::TlsFiles tls;
  std::string token_path;  // If it is not empty, `tls` has only the authority.

  SocketAddress listen_address = {IpAddress::from_ipv4({127, 0, 0, 1}), 5060};
  std::optional<SocketAddress> admin_address;
  std::string state_path;  // From the command line, because agents can share a configuration.
  std::vector<IpAddress> phone_ips;
  // The agent's instance is derived from this and `listen_address`, so it is stable across
  // restarts and differs between agents that share a file.
  std::string device_name;

  bool has_tcp_fallback = true;
  std::uint16_t tls_port = 0;
  Duration silence_timeout = 60s;
  service::LogLevel log_level = service::LogLevel::kInfo;
};

// Opens no socket, and resolves no name in `proxies`.
Result<AgentConfig> load_agent_config(const std::string& path);
// Fails unless the file, if there is one, has the form of a JWT.
Result<> check_token_file(const AgentConfig& config);

}  // namespace sigedge::agent
