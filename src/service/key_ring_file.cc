#include "service/key_ring_file.h"

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <sstream>

#include "crypto/system_random.h"
#include "service/config_reader.h"
#include "service/secret_file.h"

namespace sigedge::service {
namespace {

constexpr std::string_view kRemovedKeyIdName = "highest_removed_key_id";
constexpr std::string_view kHighestKeyIdPrefix = "# highest_key_id = ";
constexpr std::string_view kRemovedKeyPrefix = "# removed_key = ";

struct PurposeDescription {
  KeyPurpose purpose;
  std::string_view name;
  net::NodeRole role;
};

constexpr std::array<PurposeDescription, kKeyPurposeCount> kPurposeDescriptions = {
    {{KeyPurpose::kFlowId, "flow_id", net::NodeRole::kProxy},
     {KeyPurpose::kFlowRecord, "flow_record", net::NodeRole::kProxy},
     {KeyPurpose::kRenewal, "renewal", net::NodeRole::kProxy},
     {KeyPurpose::kSipToken, "sip_token", net::NodeRole::kGateway},
     {KeyPurpose::kSessionTicket, "session_ticket", net::NodeRole::kListener}}};

KeyId read_key_id(const ConfigValue& value, std::optional<KeyId> default_value = {}) {
  return value.read_integer<KeyId>(0, std::numeric_limits<KeyId>::max(), default_value);
}

KeyPhase read_key_phase(const ConfigValue& table) {
  const ConfigValue value = table["phase"];
  if (!value.is_present()) return KeyPhase::kAccepted;
  for (const KeyPhase phase : {KeyPhase::kDeprecated, KeyPhase::kRetired}) {
    if (value.read_string() == get_phase_name(phase)) return phase;
  }
  value.reject(R"("deprecated" or "retired")");
  return {};
}

SecretKey read_secret(const ConfigValue& value) {
  const std::optional<Bytes> bytes = decode_hex(value.read_string());
  if (bytes && bytes->size() == sizeof(SecretKey)) return SecretKey(*bytes);
  value.reject(fmt::format("{} hexadecimal digits", 2 * sizeof(SecretKey)));
  return {};
}

Result<std::string> read_secret_text_file(const std::string& path) {
  if (const Result<> checked = check_secret_file_mode(path); !checked) return checked.error();
  return net::read_text_file(path);
}

Result<> read_secret_config_file(const std::string& path, const ConfigVisitor& visitor) {
  const Result<std::string> text = read_secret_text_file(path);
  return text ? read_config_text(*text, path, visitor) : text.error();
}

// Returns 0 unless `text` starts with kHighestKeyIdPrefix and an ID.
KeyId parse_highest_key_id(std::string_view text) {
  KeyId key_id = 0;
  if (text.starts_with(kHighestKeyIdPrefix))
    std::from_chars(text.data() + kHighestKeyIdPrefix.size(), text.data() + text.size(), key_id);
  return key_id;
}

PurposeKeys read_purpose_keys(const ConfigValue& table, net::NodeRole role) {
  PurposeKeys keys{.id = read_key_id(table["id"])};
  const bool is_cluster_key = table["secret"].is_present();
  if (is_cluster_key) keys = derive_purpose_keys({keys.id, read_secret(table["secret"])});
  for (const PurposeDescription& description : kPurposeDescriptions) {
    auto& key = keys.keys_by_purpose[static_cast<std::size_t>(description.purpose)];
    if (role != description.role && role != net::NodeRole::kAdmin) {
      key.reset();
    } else if (!is_cluster_key) {
      key = read_secret(table[description.name]["secret"]);
    }
  }
  return keys;
}

void add_fingerprints(const ClusterKey& key, KeyFingerprints& fingerprints) {
  for (const auto& purpose_key : derive_purpose_keys(key).keys_by_purpose)
    fingerprints.emplace(key.id, compute_key_fingerprint(*purpose_key));
}

std::string format_secret(const SecretKey& secret) {
  return fmt::format("secret = \"{}\"\n", encode_hex(secret.get_bytes()));
}

std::string format_key_ring(const KeyRingFile& contents, const KeyRing& ring, net::NodeRole role) {
  std::string text = fmt::format("active_key_id = {}\n", contents.active_key_id);
  if (role == net::NodeRole::kAdmin &&
      contents.highest_removed_key_id >
          std::ranges::max_element(contents.keys, {}, &ClusterKey::id)->id) {
    text += fmt::format("{} = {}\n", kRemovedKeyIdName, contents.highest_removed_key_id);
  }
  KeyFingerprints removed_fingerprints = contents.removed_fingerprints;
  KeyId highest_written_id = role == net::NodeRole::kAdmin ? contents.highest_removed_key_id : 0;
  for (const ClusterKey& key : contents.keys) {
    const KeyPhase phase = contents.get_phase(key.id);
    if (phase == KeyPhase::kRetired && role != net::NodeRole::kGateway &&
        role != net::NodeRole::kAdmin) {
      add_fingerprints(key, removed_fingerprints);
      continue;
    }
    highest_written_id = std::max(highest_written_id, key.id);
    text += fmt::format("\n[[key]]\nid = {}\n", key.id);
    if (phase != KeyPhase::kAccepted && role != net::NodeRole::kGateway) {
      text += fmt::format("phase = \"{}\"\n", get_phase_name(phase));
    }
    if (role == net::NodeRole::kAdmin) text += format_secret(key.secret);
    for (const PurposeDescription& description : kPurposeDescriptions) {
      if (description.role != role) continue;
      text += fmt::format("{}.{}", description.name,
                          format_secret(*ring.find_key(key.id, description.purpose)));
    }
  }
  if (!removed_fingerprints.empty()) text += '\n';
  for (const auto& [key_id, fingerprint] : removed_fingerprints)
    text += fmt::format("{}{} {}\n", kRemovedKeyPrefix, key_id, fingerprint);
  if (highest_written_id == contents.get_highest_key_id()) return text;
  return fmt::format("{}{}\n{}", kHighestKeyIdPrefix, contents.get_highest_key_id(), text);
}

}  // namespace

KeyId KeyRingFile::get_highest_key_id() const {
  return std::max(std::ranges::max_element(keys, {}, &ClusterKey::id)->id, highest_removed_key_id);
}

void KeyRingFile::remove_key(KeyId key_id) {
  const auto key = std::ranges::find(keys, key_id, &ClusterKey::id);
  add_fingerprints(*key, removed_fingerprints);
  keys.erase(key);
  highest_removed_key_id = std::max(highest_removed_key_id, key_id);
  // A node rejects a key below all of its own by the ID.
  removed_fingerprints.erase(
      removed_fingerprints.begin(),
      removed_fingerprints.lower_bound({std::ranges::min(keys, {}, &ClusterKey::id).id, ""}));
}

std::string compute_key_fingerprint(const SecretKey& key) {
  return encode_hex(compute_sha256({to_byte_view("sigedge key fingerprint"), key.get_bytes()}));
}

KeyFingerprints read_removed_fingerprints(const std::string& path) {
  const Result<std::string> text = net::read_text_file(path);
  KeyFingerprints fingerprints;
  std::istringstream lines(text ? *text : "");
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with(kRemovedKeyPrefix)) continue;
    std::pair<KeyId, std::string> entry;
    std::istringstream(line.substr(kRemovedKeyPrefix.size())) >> entry.first >> entry.second;
    if (!entry.second.empty() && decode_hex(entry.second)) fingerprints.insert(std::move(entry));
  }
  return fingerprints;
}

std::string_view get_phase_name(KeyPhase phase) {
  return std::array{"accepted", "deprecated", "retired"}[static_cast<std::size_t>(phase)];
}

ClusterKey generate_cluster_key(KeyId key_id) {
  ClusterKey key{.id = key_id};
  get_system_random().fill_bytes(key.secret.get_mutable_bytes());
  return key;
}

Result<KeyRingFile> read_key_ring_file(const std::string& path) {
  KeyRingFile contents{.removed_fingerprints = read_removed_fingerprints(path)};
  const Result<> result = read_secret_config_file(path, [&](const ConfigValue& root) {
    contents.active_key_id = read_key_id(root["active_key_id"]);
    contents.highest_removed_key_id = read_key_id(root[kRemovedKeyIdName], 0);
    for (const ConfigValue& key : root["key"].read_array(1, KeyRing::kMaxKeyCount)) {
      contents.keys.push_back({read_key_id(key["id"]), read_secret(key["secret"])});
      contents.phases[contents.keys.back().id] = read_key_phase(key);
    }
  });
  if (!result) return result.error();
  if (const auto ring = KeyRing::create(contents.keys, contents.active_key_id); !ring) {
    return make_error("cannot load {}: {}", path, ring.error().message);
  }
  return contents;
}

Result<> write_key_ring_file(const std::string& path, const KeyRingFile& contents,
                             net::IfExists if_exists) {
  const Result<KeyRing> ring = KeyRing::create(contents.keys, contents.active_key_id);
  if (!ring) return make_error("cannot write {}: {}", path, ring.error().message);
  using enum net::NodeRole;
  const CellId cell_id = get_key_cell(contents.active_key_id);
  const bool is_later_cell =
      cell_id != CellId{} && path.ends_with(make_key_ring_file_name(cell_id));
  // A change reaches the administrator's file last, so that an interrupted one can be repeated.
  const auto roles = if_exists == net::IfExists::kReplace
                         ? std::array{kProxy, kGateway, kListener, kAdmin}
                         : std::array{kAdmin, kProxy, kGateway, kListener};
  for (const net::NodeRole role : roles) {
    if (role == kGateway && is_later_cell) continue;
    Result<> written =
        net::write_file_atomically(role == kAdmin ? path : get_role_key_ring_path(path, role),
                                   format_key_ring(contents, *ring, role), 0600,
                                   role == kAdmin ? if_exists : net::IfExists::kReplace);
    if (!written) return written;
  }
  return {};
}

std::string make_key_ring_file_name(CellId cell_id) {
  if (cell_id == CellId{}) return "cluster-keys.toml";
  return fmt::format("cell-{}-keys.toml", static_cast<int>(cell_id));
}

std::string get_role_key_ring_path(const std::string& path, net::NodeRole role) {
  return std::filesystem::path(path).replace_extension(fmt::format("{}.toml", to_string(role)));
}

Result<std::shared_ptr<const KeyRing>> load_key_ring(const std::string& path, net::NodeRole role) {
  const Result<std::string> text = read_secret_text_file(path);
  if (!text) return text.error();
  KeyId active_key_id = 0;
  KeyId highest_key_id = parse_highest_key_id(*text);
  std::vector<PurposeKeys> keys;
  const Result<> result = read_config_text(*text, path, [&](const ConfigValue& root) {
    active_key_id = read_key_id(root["active_key_id"]);
    highest_key_id = read_key_id(root[kRemovedKeyIdName], highest_key_id);
    for (const ConfigValue& key : root["key"].read_array(1, KeyRing::kMaxKeyCount)) {
      keys.push_back(read_purpose_keys(key, role));
      highest_key_id = std::max(highest_key_id, keys.back().id);
      const KeyPhase phase = read_key_phase(key);
      keys.back().is_deprecated = phase == KeyPhase::kDeprecated;
      if (phase == KeyPhase::kRetired && role != net::NodeRole::kGateway) keys.pop_back();
    }
  });
  if (!result) return result.error();
  Result<KeyRing> ring = KeyRing::create_from_purpose_keys(keys, active_key_id, highest_key_id);
  if (!ring) return make_error("cannot load {}: {}", path, ring.error().message);
  return std::make_shared<const KeyRing>(*std::move(ring));
}

Result<> create_secret_key_file(const std::string& path) {
  return net::write_file_atomically(path, format_secret(generate_cluster_key(0).secret), 0600,
                                    net::IfExists::kFail);
}

Result<SecretKey> read_secret_key_file(const std::string& path) {
  SecretKey secret;
  const Result<> result = read_secret_config_file(
      path, [&](const ConfigValue& root) { secret = read_secret(root["secret"]); });
  if (!result) return result.error();
  return secret;
}

}  // namespace sigedge::service
