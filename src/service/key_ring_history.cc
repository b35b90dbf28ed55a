#include "service/key_ring_history.h"

#include <algorithm>
#include <filesystem>

#include "net/file.h"
#include "service/log.h"

namespace sigedge::service {
namespace {

// Each cell's ring has its own history.
std::string get_history_path(const NodeConfig& config, const KeyRing& ring) {
  const int cell_id = static_cast<int>(get_key_cell(ring.get_active_key_id()));
  return std::filesystem::path(config.state_directory) /
         (cell_id == 0 ? "key-fingerprints.toml"
                       : fmt::format("key-fingerprints-{}.toml", cell_id));
}

std::optional<KeyRingSummary> read_saved_summary(const NodeConfig& config, const KeyRing& ring) {
  const std::string path = get_history_path(config, ring);
  if (std::error_code error;
      config.state_directory.empty() || !std::filesystem::exists(path, error))
    return std::nullopt;
  constexpr KeyId kMaxKeyId = std::numeric_limits<KeyId>::max();
  KeyRingSummary summary;
  const Result<> result = read_config_file(path, [&](const ConfigValue& root) {
    summary.active_key_id = root["active_key_id"].read_integer<KeyId>(0, kMaxKeyId);
    summary.highest_key_id = root["highest_key_id"].read_integer<KeyId>(0, kMaxKeyId, 0);
    for (const ConfigValue& key : root["key"].read_array(1, KeyRing::kMaxKeyCount))
      summary.fingerprints[key["id"].read_integer<KeyId>(0, kMaxKeyId)] =
          key["fingerprint"].read_string();
    for (const ConfigValue& key : root["removed_key"].read_array())
      summary.removed_fingerprints.emplace(key["id"].read_integer<KeyId>(0, kMaxKeyId),
                                           key["fingerprint"].read_string());
  });
  if (result) return summary;
  log_warning("saved key fingerprints ignored", {{"error", result.error()}});
  return std::nullopt;
}

}  // namespace

KeyRingSummary summarize_key_ring(const NodeConfig& config, const KeyRing& ring) {
  KeyPurpose purpose = KeyPurpose::kFlowRecord;
  if (config.role == net::NodeRole::kGateway) purpose = KeyPurpose::kSipToken;
  if (config.role == net::NodeRole::kListener) purpose = KeyPurpose::kSessionTicket;
  KeyRingSummary summary{.active_key_id = ring.get_active_key_id(),
                         .highest_key_id = ring.get_highest_key_id()};
  for (const KeyId key_id : ring.get_key_ids()) {
    summary.fingerprints[key_id] = compute_key_fingerprint(*ring.find_key(key_id, purpose));
  }
  return summary;
}

Result<> check_replacement_key_ring(const NodeConfig& config, const KeyRingSummary& previous,
                                    const KeyRing& candidate) {
  const KeyRingSummary summary = summarize_key_ring(config, candidate);
  if (summary.highest_key_id < previous.active_key_id) {
    return make_error(
        "cannot load {}: all keys are older than the active key {}, expected a later ring",
        config.key_ring_path, previous.active_key_id);
  }
  for (const auto& [key_id, fingerprint] : summary.fingerprints) {
    const auto known = previous.fingerprints.lower_bound(key_id);
    if (known == previous.fingerprints.end() && key_id > previous.highest_key_id &&
        !previous.removed_fingerprints.contains({key_id, fingerprint})) {
      continue;
    }
    if (known == previous.fingerprints.end() || known->first != key_id) {
      return make_error("cannot load {}: key {} has been retired or removed, expected a later ring",
                        config.key_ring_path, key_id);
    }
    if (known->second != fingerprint) {
      return make_error("cannot load {}: key {} differs from the loaded one, expected a later ring",
                        config.key_ring_path, key_id);
    }
  }
  return {};
}

Result<> check_key_ring_history(const NodeConfig& config, const KeyRing& ring) {
  const std::optional<KeyRingSummary> saved = read_saved_summary(config, ring);
  const Result<> checked = saved ? check_replacement_key_ring(config, *saved, ring) : Result<>();
  if (checked) return {};
  return make_error("{}; if that ring is lost, or this one is the current ring, delete {}",
                    checked.error().message, get_history_path(config, ring));
}

void save_key_ring_history(const NodeConfig& config, const KeyRing& ring) {
  KeyRingSummary summary = summarize_key_ring(config, ring);
  const std::optional<KeyRingSummary> saved = read_saved_summary(config, ring);
  summary.removed_fingerprints = read_removed_fingerprints(config.key_ring_path);
  if (saved) {
    summary.removed_fingerprints.insert(saved->removed_fingerprints.begin(),
                                        saved->removed_fingerprints.end());
    // A backup from before the newest keys does not remove them, and frees their IDs.
    for (const auto& [key_id, fingerprint] : saved->fingerprints) {
      if (key_id <= summary.highest_key_id && !summary.fingerprints.contains(key_id))
        summary.removed_fingerprints.emplace(key_id, fingerprint);
    }
    // A key below every loaded one is rejected by its ID.
    std::erase_if(summary.removed_fingerprints, [&](const auto& entry) {
      return entry.first < summary.fingerprints.begin()->first;
    });
  }
  if (config.state_directory.empty() || saved == summary) return;
  std::string text = fmt::format("active_key_id = {}\nhighest_key_id = {}\n", summary.active_key_id,
                                 summary.highest_key_id);
  for (const auto& [key_id, fingerprint] : summary.fingerprints)
    text += fmt::format("\n[[key]]\nid = {}\nfingerprint = \"{}\"\n", key_id, fingerprint);
  for (const auto& [key_id, fingerprint] : summary.removed_fingerprints)
    text += fmt::format("\n[[removed_key]]\nid = {}\nfingerprint = \"{}\"\n", key_id, fingerprint);
  const Result<> written = net::write_file_atomically(get_history_path(config, ring), text, 0600,
                                                      net::IfExists::kReplace);
  if (!written) log_error("cannot save key fingerprints", {{"error", written.error()}});
}

}  // namespace sigedge::service
