#include "agent/config.h"

#include <sys/utsname.h>

#include "client/handshake/token.h"
#include "net/file.h"
#include "service/node_config.h"
#include "sip/message/syntax.h"
#include "sip_transport/config_values.h"

namespace sigedge::agent {
namespace {

using service::ConfigValue;

std::string read_host_name() {
  utsname system{};
  uname(&system);
  return system.nodename;
}

std::string read_proxy_address(const ConfigValue& value) {
  std::string text = value.read_string();
  const auto address = sip::parse_host_port(text);
  if (!address || address->host == text || address->port == 0) value.reject("HOST:PORT");
  return text;
}

void read_credentials(const ConfigValue& root, AgentConfig& config) {
  config.token_path = root["token_file"].read_secret_path("");
  const ConfigValue table = root["tls"];
  if (config.token_path.empty()) {
    config.tls = service::read_tls_files(table);
    return;
  }
  config.tls.authority = table["authority"].read_path();
  for (const ConfigValue& value : {table["certificate"], table["key"]}) {
    if (value.is_present()) value.reject("no such key beside token_file");
  }
}

}  // namespace

Result<> check_token_file(const AgentConfig& config) {
  if (config.token_path.empty()) return {};
  const Result<std::string> text = net::read_text_file(config.token_path);
  if (!text) return text.error();
  const Result<std::string> token = client::parse_token(*text);
  if (token) return {};
  return make_error("cannot load {}: {}", config.token_path, token.error().message);
}

Result<AgentConfig> load_agent_config(const std::string& path) {
  AgentConfig config;
  const Result<> result = service::read_config_file(path, [&](const ConfigValue& root) {
    for (const ConfigValue& proxy : root["proxies"].read_array(1)) {
      config.proxies.push_back(read_proxy_address(proxy));
    }
    config.service_name = root["service_name"].read_string();
    read_credentials(root, config);
    if (const ConfigValue value = root["listen_address"]; value.is_present()) {
      config.listen_address = sip_transport::read_concrete_address(value);
    }
    if (const ConfigValue value = root["admin_address"]; value.is_present()) {
      config.admin_address = value.read_address();
    }
    config.phone_ips = sip_transport::read_ip_addresses(root["phone_ips"]);
    config.device_name = root["device_name"].read_string(read_host_name());
    config.has_tcp_fallback = root["tcp_fallback"].read_boolean(config.has_tcp_fallback);
    config.tls_port = root["tls_port"].read_integer<std::uint16_t>(1, UINT16_MAX, 0);
    config.silence_timeout =
        root["silence_timeout_s"].read_duration(1s, 1h, config.silence_timeout);
    config.log_level = service::read_log_level(root["log_level"]);
  });
  if (!result) return result.error();
  if (const auto context = net::TlsContext::load(config.tls); !context) return context.error();
  if (const Result<> checked = check_token_file(config); !checked) return checked.error();
  return config;
}

}  // namespace sigedge::agent
