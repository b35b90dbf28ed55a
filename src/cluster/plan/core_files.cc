#include "cluster/plan/core_files.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/quote.h"
#include "cluster/plan/certificates.h"
#include "cluster/plan/core_settings.h"
#include "crypto/hash.h"
#include "crypto/system_random.h"
#include "kamailio_scripts.h"
#include "net/file.h"

namespace sigedge::cluster {
namespace {

constexpr std::string_view kDispatcherListName = "dispatcher.list";
constexpr std::string_view kKeyScriptName = "key.cfg";
// Identifies the shipped scripts that a directory was written from, whatever was edited since.
constexpr std::string_view kScriptDigestName = "script-digest";

constexpr std::string_view kDispatcherListHeading =
    R"(# Each line is SET URI [FLAGS]; the flag 8 turns on probes. Only these hosts may send requests.
# After a change, run `kamcmd dispatcher.reload`.

# Set 4: voicemail servers. For example:
# 4 sip:192.0.2.30:5060 8

# Set 5: carriers, which get emergency calls, and calls to +DIGITS without a binding. For example:
# 5 sip:198.51.100.7:5060 8

# Set 6: push relays, which wake sleeping apps. For example:
# 6 sip:192.0.2.40:5060 8

# Set 3: the other core nodes.
)";

constexpr std::string_view kTlsModuleScript = R"(#!define USES_TLS
#!substdef "!STREAM_TRANSPORT!tls!g"
enable_tls=yes
# Kamailio's processes inherit one thread-local state of OpenSSL 3, which concurrent handshakes
# corrupt. 5.6 cannot separate it, so one process reads all connections (journal/1321).
#!ifdef KAMAILIO_5
tcp_children=1
#!else
tls_threads_mode=2
#!endif
#!ifdef MAX_CONNECTION_COUNT
tls_max_connections=MAX_CONNECTION_COUNT
#!endif
loadmodule "tls.so"
modparam("tls", "config", "tls.cfg")
)";

// For both sections of tls.cfg.
constexpr std::string_view kTlsSettings = R"(method = TLSv1.2+
certificate = core.crt
private_key = core.key
ca_list = authorities.crt
verify_certificate = yes
require_certificate = yes
)";

std::string format_gateway_lines(const Plan& plan, const Node& gateway) {
  std::string uri = "sip:" + to_string(gateway.address);
  if (plan.options.core_transport == Transport::kTcp) {
    uri += ";transport=" + get_core_transport_name(plan);
  }
  if (gateway.dns_name.empty()) return fmt::format("1 {0} 8\n2 {0}\n", uri);
  // follow-gateways.sh reads this attribute.
  return fmt::format("1 {0} 8 0 host={1}\n2 {0} 0 0 host={1}\n", uri, gateway.dns_name);
}

// A gateway accepts plain SIP only from its own cell's pool.
bool is_gateway_of_core_node(const Plan& plan, const Node& node, const std::string& core_address) {
  return node.role == Role::kGateway &&
         std::ranges::count(plan.get_core_addresses(node.cell_id), core_address) != 0;
}

std::vector<std::string> list_peer_addresses(const Plan& plan, const std::string& own_address) {
  std::vector<std::string> addresses = plan.options.core_addresses;
  std::erase(addresses, own_address);
  return addresses;
}

std::string format_peer_lines(const Plan& plan, const std::string& own_address) {
  std::string text;
  for (const std::string& address : list_peer_addresses(plan, own_address)) {
    text += fmt::format("3 sip:{};transport={} 8\n", address,
                        plan.options.core_uses_tls ? "tls" : "tcp");
  }
  return text;
}

std::string make_dispatcher_list(const Plan& plan, const std::string& own_address) {
  std::string text = std::string(kDispatcherListHeading) + format_peer_lines(plan, own_address);
  text += "\n# Sets 1 and 2: the gateways.\n";
  for (const Node& node : plan.nodes) {
    if (is_gateway_of_core_node(plan, node, own_address)) text += format_gateway_lines(plan, node);
  }
  return text;
}

std::string make_node_script(const Plan& plan, std::size_t core_index) {
  const std::string& address = plan.options.core_addresses[core_index];
  const std::size_t colon_index = address.rfind(':');
  const std::string host = address.substr(0, colon_index);
  const int port = std::stoi(address.substr(colon_index + 1));
  std::string text = fmt::format(
      "#!substdef \"!NODE_ADDRESS!{0}:{1}!g\"\n"
      "#!define NODE_PORT {1}\n"
      "# A UDP port that only this node uses.\n"
      "#!substdef \"!SELECTOR_ADDRESS!{0}:{2}!g\"\n"
      "#!define SELECTOR_PORT {2}\n"
      "# Differs on each node, so that the IDs of bindings do.\n"
      "server_id={3}\n",
      host, port, port == UINT16_MAX ? port - 1 : port + 1, core_index + 1);
  if (const Result<SocketAddress> literal = parse_socket_address(address)) {
    text += fmt::format("tcp_source_ipv{}={}\n", literal->ip.is_ipv4() ? 4 : 6, host);
  }
  // On another host, the directory becomes /etc/kamailio, where the list is by default.
  if (plan.options.hosts.empty()) {
    text += fmt::format(
        "modparam(\"dispatcher\", \"list_file\", {})\n",
        quote_text((get_core_directory(plan, core_index) / kDispatcherListName).string()));
  }
  const std::vector<std::string> peer_addresses = list_peer_addresses(plan, address);
  text += fmt::format("#!subst \"!PEER_ADDRESSES!{}!g\"\n", fmt::join(peer_addresses, "|"));
  for (const std::string& peer_address : peer_addresses) {
    text += fmt::format("alias={}\n", peer_address);
  }
  return text;
}

std::string generate_key_script() {
  ByteArray<32> key;
  get_system_random().fill_bytes(key);
  return fmt::format(
      "# A secret that signs servers' Contacts. It is the same on all nodes.\n"
      "#!substdef \"!DIALOG_KEY!{}!g\"\n",
      encode_hex(key));
}

// A new key would invalidate the Contacts of established calls.
Result<std::string> read_or_generate_key_script(const Plan& plan) {
  for (std::size_t index = 0; index < plan.options.core_addresses.size(); ++index) {
    const std::filesystem::path path = get_core_directory(plan, index) / kKeyScriptName;
    if (std::filesystem::exists(path)) return net::read_text_file(path);
  }
  return generate_key_script();
}

// Keeps the settings of `path`, and saves its other contents under the first unused backup name.
Result<> replace_with_backup(const std::string& path, std::string text) {
  if (std::filesystem::exists(path)) {
    const Result<std::string> previous_text = net::read_text_file(path);
    if (previous_text) text = copy_core_settings(*previous_text, text);
    if (previous_text && *previous_text == text) return {};
    std::string backup_path = path + ".old";
    for (int number = 2; std::filesystem::exists(backup_path); ++number)
      backup_path = fmt::format("{}.old.{}", path, number);
    std::error_code error;
    std::filesystem::copy_file(path, backup_path, error);
    if (error) return make_error("cannot write {}: {}", backup_path, error.message());
  }
  return net::write_file_atomically(path, text, 0644, net::IfExists::kReplace);
}

std::vector<std::pair<std::string, std::string>> list_scripts_by_path(const Plan& plan,
                                                                      std::size_t core_index) {
  const std::filesystem::path directory = get_core_directory(plan, core_index);
  std::vector<std::pair<std::string, std::string>> scripts = {
      {directory / "node.cfg", make_node_script(plan, core_index)}};
  if (plan.options.core_uses_tls) {
    scripts.emplace_back(directory / "tls-module.cfg", kTlsModuleScript);
    scripts.emplace_back(directory / "tls.cfg",
                         fmt::format("[server:default]\n{0}\n[client:default]\n{0}", kTlsSettings));
  }
  for (const auto& [name, text] : kKamailioScripts) scripts.emplace_back(directory / name, text);
  return scripts;
}

bool has_script_file(const std::pair<std::string, std::string>& script) {
  return std::filesystem::exists(script.first);
}

std::string compute_script_digest() {
  Digest digest{};
  for (const auto& [name, text] : kKamailioScripts)
    digest = compute_sha256({digest, to_byte_view(name), to_byte_view(text)});
  return encode_hex(digest);
}

bool has_all_node_files(const Plan& plan, std::size_t core_index) {
  const Result<std::string> digest =
      net::read_text_file(get_core_directory(plan, core_index) / kScriptDigestName);
  return digest && digest->starts_with(compute_script_digest()) &&
         std::filesystem::exists(get_core_directory(plan, core_index) / kKeyScriptName) &&
         std::ranges::all_of(list_scripts_by_path(plan, core_index), has_script_file);
}

// It writes the missing files last, so that repeating an interrupted upgrade completes it.
Result<> write_node_files(const Plan& plan, std::size_t core_index, std::string_view key_script) {
  const std::filesystem::path directory = get_core_directory(plan, core_index);
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_error("cannot create {}: {}", directory.string(), error.message());
  auto scripts = list_scripts_by_path(plan, core_index);
  std::stable_partition(scripts.begin(), scripts.end(), has_script_file);
  for (const auto& [path, text] : scripts) {
    if (Result<> written = replace_with_backup(path, text); !written) return written;
  }

  const auto create_file = [&](std::string_view name, std::string_view text, mode_t mode) {
    return std::filesystem::exists(directory / name)
               ? Result<>()
               : net::write_file_atomically(directory / name, text, mode, net::IfExists::kFail);
  };
  Result<> result =
      create_file(kDispatcherListName,
                  make_dispatcher_list(plan, plan.options.core_addresses[core_index]), 0644);
  if (result) result = create_file(kKeyScriptName, key_script, 0640);
  if (!result) return result;
  return net::write_file_atomically(directory / kScriptDigestName, compute_script_digest() + "\n",
                                    0644, net::IfExists::kReplace);
}

// Returns the set and the URI without parameters of a line of dispatcher.list. A host attribute
// replaces the IP address.
std::string parse_dispatcher_entry(const std::string& line) {
  std::string set_id;
  std::string uri;
  std::istringstream(line) >> set_id >> uri;
  uri = uri.substr(0, uri.find(';'));
  if (const std::size_t index = line.find(" host="); index != std::string::npos)
    uri = line.substr(index) + uri.substr(uri.rfind(':') + 1);
  return fmt::format("{} {}", set_id, uri);
}

// Adds those of `lines` that an existing dispatcher.list lacks.
Result<> append_dispatcher_lines(const Plan& plan, std::size_t core_index,
                                 const std::string& lines) {
  const std::filesystem::path path = get_core_directory(plan, core_index) / kDispatcherListName;
  if (std::error_code error; !std::filesystem::exists(path, error)) return {};
  Result<std::string> text = net::read_text_file(path);
  if (!text) return text.error();
  if (!text->ends_with('\n')) *text += '\n';
  std::set<std::string> entries;
  for (const auto line : absl::StrSplit(*text, '\n'))
    entries.insert(parse_dispatcher_entry(std::string(line)));
  std::istringstream input(lines);
  for (std::string line; std::getline(input, line);) {
    if (!entries.contains(parse_dispatcher_entry(line))) *text += line + '\n';
  }
  return net::write_file_atomically(path, *text, 0644, net::IfExists::kReplace);
}

}  // namespace

std::filesystem::path get_core_directory(const Plan& plan, std::size_t core_index) {
  return plan.directory / kCoreDirectoryName / fmt::format("core-{}", core_index);
}

std::string get_core_transport_name(const Plan& plan) {
  if (plan.options.core_uses_tls) return "tls";
  return plan.options.core_transport == Transport::kTcp ? "tcp" : "udp";
}

std::string get_core_certificate_name(const Plan& plan) {
  return "core." + plan.options.service_name;
}

Result<> write_core_credentials(const Plan& plan) {
  if (!plan.options.core_uses_tls) return {};
  const Result<Authority> authority = Authority::load(plan.get_credential_path("core-ca"));
  if (!authority) return authority.error();
  std::string trusted_pem;
  for (const std::string_view name : {"node-ca.crt", "core-ca.crt"}) {
    const Result<std::string> pem = net::read_text_file(plan.get_credential_path(name));
    if (!pem) return pem.error();
    trusted_pem += *pem + "\n";
  }
  for (std::size_t index = 0; index < plan.options.core_addresses.size(); ++index) {
    const std::filesystem::path directory = get_core_directory(plan, index);
    Result<> result = authority->issue_files({.common_name = fmt::format("core:{}", index),
                                              .hosts = {get_core_certificate_name(plan)},
                                              .is_server = true},
                                             directory / "core", net::IfExists::kReplace);
    if (result) {
      result = net::write_file_atomically(directory / "authorities.crt", trusted_pem, 0644,
                                          net::IfExists::kReplace);
    }
    if (!result) return result;
  }
  return {};
}

Result<> write_core_files(const Plan& plan) {
  const Result<std::string> key_script = read_or_generate_key_script(plan);
  if (!key_script) return key_script.error();
  for (std::size_t index = 0; index < plan.options.core_addresses.size(); ++index) {
    if (has_all_node_files(plan, index)) continue;
    if (Result<> written = write_node_files(plan, index, *key_script); !written) return written;
  }
  return {};
}

bool has_current_core_files(const Plan& plan) {
  for (std::size_t index = 0; index < plan.options.core_addresses.size(); ++index) {
    if (!has_all_node_files(plan, index)) return false;
  }
  return true;
}

Result<> append_core_gateway(const Plan& plan, const Node& gateway) {
  Result<> result;
  for (std::size_t index = 0; result && index < plan.options.core_addresses.size(); ++index) {
    if (is_gateway_of_core_node(plan, gateway, plan.options.core_addresses[index]))
      result = append_dispatcher_lines(plan, index, format_gateway_lines(plan, gateway));
  }
  return result;
}

Result<> extend_core_pool(const Plan& plan, std::size_t previous_count) {
  Result<> result;
  for (std::size_t index = 0; result && index < plan.options.core_addresses.size(); ++index) {
    if (index >= previous_count) {
      const Result<std::string> key_script = read_or_generate_key_script(plan);
      result = key_script ? write_node_files(plan, index, *key_script) : key_script.error();
    } else if (std::filesystem::exists(get_core_directory(plan, index))) {
      result = replace_with_backup(get_core_directory(plan, index) / "node.cfg",
                                   make_node_script(plan, index));
      if (result)
        result = append_dispatcher_lines(
            plan, index, format_peer_lines(plan, plan.options.core_addresses[index]));
    }
  }
  return result ? write_core_credentials(plan) : result;
}

}  // namespace sigedge::cluster
