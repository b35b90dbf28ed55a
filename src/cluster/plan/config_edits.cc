#include "cluster/plan/config_edits.h"

#include <absl/strings/str_replace.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "net/file.h"

namespace sigedge::cluster {
namespace {

constexpr const char* kAdvertisedAddressesKey = "advertised_addresses";
constexpr std::array kNodeSpecificKeys = {"name",
                                          "zone",
                                          "admin_address",
                                          "listen_address",
                                          kAdvertisedAddressesKey,
                                          "cpu_share",
                                          "data_directory",
                                          "state_directory",
                                          "tls.certificate",
                                          "tls.key",
                                          "cell_link.listen_address",
                                          "sip.listen_address",
                                          "websocket.listen_address",
                                          "trunk.listen_address",
                                          "trunk.advertised_address"};

constexpr std::array kCellSpecificKeys = {"cell.name", "cluster_id", "control.endpoints",
                                          "core.address", "key_ring"};

Result<toml::table> parse_toml_text(const Result<std::string>& text, const std::string& path) {
  if (!text) return text.error();
  try {
    return toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return make_error("cannot load {}: line {}: {}", path, error.source().begin.line,
                      error.description());
  }
}

void flatten_toml_table(const toml::table& table, const std::string& key_prefix,
                        Settings& settings) {
  for (const auto& [name, value] : table) {
    const std::string key = key_prefix + std::string(name.str());
    if (const toml::table* const child = value.as_table()) {
      flatten_toml_table(*child, key + ".", settings);
    } else {
      std::ostringstream text;
      text << toml::toml_formatter(value, toml::format_flags::none);
      settings[key] = text.str();
    }
  }
}

// Lines and columns start at 1, and a column is a code point.
std::size_t find_text_offset(std::string_view text, toml::source_position position) {
  std::size_t offset = 0;
  for (; position.line > 1; --position.line) offset = text.find('\n', offset) + 1;
  for (; offset < text.size(); ++offset) {
    if ((text[offset] & 0xc0) != 0x80 && --position.column == 0) break;
  }
  return offset;
}

// Writes `text` to `path`, with `replacement` in place of `value`, which was parsed from it.
Result<> replace_toml_value(const std::string& path, std::string text, const toml::node& value,
                            const std::string& replacement) {
  const std::size_t begin_offset = find_text_offset(text, value.source().begin);
  const std::size_t end_offset = find_text_offset(text, value.source().end);
  text.replace(begin_offset, end_offset - begin_offset, replacement);
  return net::write_file_atomically(path, text, 0644, net::IfExists::kReplace);
}

// Equal values have equal text in the result.
Result<Settings> parse_settings(const Result<std::string>& text, const std::string& path) {
  const Result<toml::table> table = parse_toml_text(text, path);
  if (!table) return table.error();
  Settings settings;
  flatten_toml_table(*table, "", settings);
  return settings;
}

// Returns an empty string for an absent key.
std::string get_setting(const Settings& settings, const std::string& key) {
  const auto entry = settings.find(key);
  return entry != settings.end() ? entry->second : "";
}

struct EditedConfig {
  Settings settings;
  std::set<std::string> edited_keys;  // Added, changed or removed.
};

Result<EditedConfig> read_edited_config(const Plan& plan, const Node& node) {
  const std::string path = plan.get_config_path(node);
  const Result<Settings> stored = parse_settings(net::read_text_file(path), path);
  if (!stored) return stored.error();
  const Result<Settings> generated =
      parse_settings(format_toml(make_node_settings(plan, node)), path);
  if (!generated) return generated.error();
  EditedConfig config{*stored};
  for (const Settings* settings : {&*stored, &*generated}) {
    for (const auto& [key, value] : *settings) {
      if (get_setting(*stored, key) != get_setting(*generated, key)) config.edited_keys.insert(key);
    }
  }
  return config;
}

}  // namespace

Result<std::string> read_config_string(const Plan& plan, const Node& node, std::string_view key,
                                       std::string_view default_value) {
  const std::string path = plan.get_config_path(node);
  const Result<toml::table> table = parse_toml_text(net::read_text_file(path), path);
  if (!table) return table.error();
  return std::string(table->at_path(key).value_or(default_value));
}

Result<std::vector<std::string>> inherit_config_edits(const Plan& plan, const Node& node) {
  const bool is_new_cell = plan.has_cells() && plan.get_cell(node.cell_id).is_joining;
  std::vector<Settings> peer_settings;
  std::set<std::string> keys;
  for (const Node& peer : plan.nodes) {
    if (peer.role != node.role || (peer.cell_id == node.cell_id) == is_new_cell || peer.is_spare ||
        peer.name == node.name)
      continue;
    Result<EditedConfig> peer_config = read_edited_config(plan, peer);
    if (!peer_config) return peer_config.error();
    keys.merge(peer_config->edited_keys);
    peer_settings.push_back(std::move(peer_config->settings));
  }
  const Result<EditedConfig> config = read_edited_config(plan, node);
  if (!config) return config.error();
  for (const char* key : kNodeSpecificKeys) keys.erase(key);
  if (is_new_cell) {
    for (const char* key : kCellSpecificKeys) keys.erase(key);
  }

  Settings settings = config->settings;
  // The host of a spare may have got its public address after the file was written.
  settings.insert(make_node_settings(plan, node).extract(kAdvertisedAddressesKey));
  std::vector<std::string> differing_keys;
  for (const std::string& key : keys) {
    const std::string value = get_setting(peer_settings.front(), key);
    if (config->edited_keys.contains(key)) {
      if (get_setting(settings, key) != value) differing_keys.push_back(key);
    } else if (std::ranges::any_of(peer_settings, [&](const Settings& peer) {
                 return get_setting(peer, key) != value;
               })) {
      differing_keys.push_back(key);
    } else if (value.empty()) {
      settings.erase(key);
    } else {
      settings[key] = value;
    }
  }
  if (settings != config->settings) {
    const Result<> written = net::write_file_atomically(
        plan.get_config_path(node), format_toml(settings), 0644, net::IfExists::kReplace);
    if (!written) return written.error();
  }
  return differing_keys;
}

Result<> check_public_address(const Plan& plan, const Node& proxy) {
  if (plan.options.hosts.empty() ||
      make_node_settings(plan, proxy).contains(kAdvertisedAddressesKey))
    return {};
  Result<> result;
  for (const Node& node : plan.nodes) {
    const bool is_peer = node.name != proxy.name;
    const std::string path = plan.get_config_path(node);
    if (node.role != Role::kProxy || node.cell_id != proxy.cell_id || (is_peer && node.is_spare) ||
        !std::filesystem::exists(path))
      continue;
    const Result<Settings> settings = parse_settings(net::read_text_file(path), path);
    if (!settings) return settings.error();
    const bool has_public_address = settings->contains(kAdvertisedAddressesKey);
    if (is_peer ? !has_public_address : has_public_address) return {};
    if (!is_peer) continue;
    result = make_error(
        "{} would advertise {}, but every other proxy has advertised_addresses; expected --host "
        "{}={}@PUBLIC_IP",
        proxy.name, proxy.format_address(proxy.address), proxy.host_name,
        std::ranges::find(plan.options.hosts, proxy.host_name, &Host::name)->format_address());
  }
  return result;
}

Result<> update_control_endpoints(const Plan& plan, const Node& node) {
  constexpr const char* kKey = "control.endpoints";
  const std::string path = plan.get_config_path(node);
  Result<std::string> text = net::read_text_file(path);
  const Result<toml::table> table = parse_toml_text(text, path);
  if (!table) return table.error();
  const toml::array* const endpoints = table->at_path(kKey).as_array();
  if (endpoints == nullptr)
    return make_error("cannot update {}: expected an array at {}", path, kKey);
  return replace_toml_value(path, *text, *endpoints, make_node_settings(plan, node)[kKey]);
}

Result<> update_advertised_addresses(const Plan& plan, const Node& proxy) {
  const std::string path = plan.get_config_path(proxy);
  const Result<std::string> text = net::read_text_file(path);
  const Result<toml::table> table = parse_toml_text(text, path);
  if (!table) return table.error();
  const std::string value = make_node_settings(plan, proxy)[kAdvertisedAddressesKey];
  if (const toml::node* const addresses = table->get(kAdvertisedAddressesKey))
    return replace_toml_value(path, *text, *addresses, value);
  return net::write_file_atomically(path, format_toml({{kAdvertisedAddressesKey, value}}) + *text,
                                    0644, net::IfExists::kReplace);
}

std::vector<SocketAddress> read_advertised_addresses(const Plan& plan, const Node& proxy) {
  const std::string path = plan.get_config_path(proxy);
  const Result<toml::table> table = parse_toml_text(net::read_text_file(path), path);
  const toml::array* const entries = table ? (*table)[kAdvertisedAddressesKey].as_array() : nullptr;
  std::vector<SocketAddress> addresses;
  for (std::size_t index = 0; entries != nullptr && index < entries->size(); ++index) {
    if (const auto address = parse_socket_address((*entries)[index].value_or(std::string())))
      addresses.push_back(*address);
  }
  return addresses;
}

Result<> update_cell_settings(const Plan& plan, const Node& node) {
  const std::string path = plan.get_config_path(node);
  const Result<std::string> text = net::read_text_file(path);
  const Result<toml::table> table = parse_toml_text(text, path);
  if (!table) return table.error();
  const Settings settings = make_cell_settings(plan, node);
  if (const toml::node* const name = table->at_path("cell.name").node())
    return replace_toml_value(path, *text, *name, settings.at("cell.name"));
  return net::write_file_atomically(path, *text + format_toml(settings), 0644,
                                    net::IfExists::kReplace);
}

Result<> update_agent_proxies(const Plan& previous_plan, const Plan& plan) {
  constexpr const char* kKey = "proxies";
  const std::string path = plan.directory / kAgentConfigFileName;
  const std::string value = make_agent_settings(plan, path)[kKey];
  if (value == make_agent_settings(previous_plan, path)[kKey]) return {};
  const Result<std::string> text = net::read_text_file(path);
  const Result<toml::table> table = parse_toml_text(text, path);
  // A host's export has no such file, and `probe` reports an invalid one.
  const toml::array* const entries = table ? table->at_path(kKey).as_array() : nullptr;
  if (entries == nullptr) return {};
  std::set<std::string> planned_addresses;
  for (const Node& node : previous_plan.nodes) {
    if (node.role == Role::kProxy)
      planned_addresses.insert(format_public_address(previous_plan, node));
  }
  for (const toml::node& entry : *entries) {
    if (!planned_addresses.contains(entry.value_or(std::string()))) return {};
  }
  return replace_toml_value(path, *text, *entries, value);
}

Result<> upgrade_config_file(const Plan& plan, const Node& node) {
  const std::string path = plan.get_config_path(node);
  Result<std::string> text = net::read_text_file(path);
  const Result<Settings> stored = parse_settings(text, path);
  if (!stored) return stored.error();
  Settings missing = make_cluster_settings(plan, node);
  std::erase_if(missing, [&](const auto& setting) { return stored->contains(setting.first); });
  if (node.role != Role::kStore) {
    const std::string role_file_name = plan.get_key_ring_path(node.role).filename();
    absl::StrReplaceAll(
        {{fmt::format("/credentials/{}", kKeyRingFileName), "/credentials/" + role_file_name}},
        &*text);
  }
  return net::write_file_atomically(path, format_toml(missing) + *text, 0644,
                                    net::IfExists::kReplace);
}

}  // namespace sigedge::cluster
