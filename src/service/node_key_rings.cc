#include "service/node_key_rings.h"

#include <filesystem>

#include "service/key_ring_history.h"

namespace sigedge::service {

Result<NodeKeyRings> NodeKeyRings::load(const NodeConfig& config, const CellMap& cell_map,
                                        const NodeKeyRings& previous) {
  NodeKeyRings rings;
  if (config.key_ring_path.empty()) return rings;
  // Stores take a record's home from its key ID.
  const bool has_records = config.role == net::NodeRole::kProxy && !config.cell_map_path.empty();
  Result<> result = rings.append_ring(
      config, has_records ? std::optional(cell_map.get_local_cell().id) : std::nullopt, previous);
  for (const Cell& cell : cell_map.get_cells()) {
    if (!result || !has_records || !cell_map.is_guest_cell(cell.id)) continue;
    NodeConfig guest_config = config;
    guest_config.key_ring_path =
        get_role_key_ring_path(std::filesystem::path(config.key_ring_path)
                                   .replace_filename(make_key_ring_file_name(cell.id)),
                               config.role);
    result = rings.append_ring(std::move(guest_config), cell.id, previous);
  }
  if (!result) return result.error();
  return rings;
}

Result<> NodeKeyRings::append_ring(NodeConfig config, std::optional<CellId> cell_id,
                                   const NodeKeyRings& previous) {
  const auto ring = load_key_ring(config.key_ring_path, config.role);
  if (!ring) return ring.error();
  for (const KeyId key_id : (*ring)->get_key_ids()) {
    if (!cell_id || get_key_cell(key_id) == cell_id) continue;
    const int first_id = static_cast<int>(*cell_id) * kKeyIdsPerCell;
    return make_error("cannot load {}: key ID is {}, expected {} to {} for cell {}",
                      config.key_ring_path, key_id, first_id, first_id + kKeyIdsPerCell - 1,
                      static_cast<int>(*cell_id));
  }
  for (const Entry& entry : previous.entries_) {
    if (entry.config.key_ring_path != config.key_ring_path) continue;
    Result<> checked =
        check_replacement_key_ring(config, summarize_key_ring(config, *entry.ring), **ring);
    if (!checked) return checked;
  }
  if (Result<> checked = check_key_ring_history(config, **ring); !checked) return checked;
  entries_.push_back({std::move(config), *ring});
  return {};
}

std::shared_ptr<const KeyRing> NodeKeyRings::merge_rings() const {
  if (entries_.empty()) return nullptr;
  const auto ring = std::make_shared<KeyRing>(*entries_.front().ring);
  for (const Entry& guest : std::span(entries_).subspan(1)) ring->add_guest_keys(*guest.ring);
  return ring;
}

void NodeKeyRings::save_history() const {
  for (const Entry& entry : entries_) save_key_ring_history(entry.config, *entry.ring);
}

}  // namespace sigedge::service
