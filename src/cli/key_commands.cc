#include "cli/key_commands.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "cluster/plan/plan.h"
#include "service/directory_lock.h"

namespace sigedge::cli {
namespace {

struct RingEntry {
  std::string path;
  std::string label;  // Precedes each line of output.
  KeyId base_id = 0;  // A key's ID is this plus its number.
  bool is_selected = true;
  service::KeyRingFile ring;
};

using RingEntries = std::vector<RingEntry>;

Result<RingEntries> list_ring_entries(const KeyArguments& arguments) {
  if (arguments.directory.empty()) return RingEntries{{.path = arguments.path}};
  const Result<cluster::Plan> plan = cluster::load_plan(arguments.directory);
  if (!plan) return plan.error();
  std::set<CellId> selected_ids;
  for (const std::string& name : arguments.cell_names) {
    const Result<CellId> id = plan->find_cell(name);
    if (!id) return id.error();
    selected_ids.insert(*id);
  }
  // The ring of cell 0 outlives that cell, because SIP tokens use it.
  std::set<CellId> ids = {CellId{}};
  for (const CellId id : plan->list_cell_ids()) ids.insert(id);
  RingEntries entries;
  for (const CellId id : ids) {
    entries.push_back({.path = plan->get_cell_key_ring_path(id),
                       .label = plan->label_text(id, ""),
                       .base_id = static_cast<KeyId>(static_cast<int>(id) * kKeyIdsPerCell),
                       .is_selected = selected_ids.empty() || selected_ids.contains(id)});
  }
  return entries;
}

Result<> read_rings(RingEntries& entries) {
  for (RingEntry& entry : entries) {
    Result<service::KeyRingFile> ring = service::read_key_ring_file(entry.path);
    if (!ring) return ring.error();
    entry.ring = *std::move(ring);
  }
  return {};
}

void print_rings(const RingEntries& entries) {
  for (const auto& [path, label, base_id, is_selected, ring] : entries) {
    for (const ClusterKey& key : ring.keys) {
      const std::string_view state = service::get_phase_name(ring.get_phase(key.id));
      if (is_selected)
        fmt::print("{}key {}: {}\n", label, key.id - base_id,
                   key.id == ring.active_key_id ? "active" : state);
    }
  }
}

// No file changes unless `change` leaves every ring valid.
Result<> update_rings(const KeyArguments& arguments,
                      const std::function<Result<>(RingEntries&)>& change) {
  Result<RingEntries> entries = list_ring_entries(arguments);
  if (!entries) return entries.error();
  const auto lock =
      service::lock_directory(std::filesystem::absolute(entries->front().path).parent_path());
  if (!lock) return lock.error();
  Result<> result = read_rings(*entries);
  if (result) result = change(*entries);
  if (!result) return result;
  for (const RingEntry& entry : *entries) {
    if (const auto ring = KeyRing::create(entry.ring.keys, entry.ring.active_key_id); !ring)
      return make_error("cannot write {}: {}", entry.path, ring.error().message);
  }
  for (const RingEntry& entry : *entries) {
    if (result && entry.is_selected)
      result = service::write_key_ring_file(entry.path, entry.ring, net::IfExists::kReplace);
  }
  if (result) print_rings(*entries);
  return result;
}

// Applies `change` to each selected ring that has the key. If none has it, the first reports that.
Result<> update_key(const KeyArguments& arguments,
                    const std::function<Result<>(RingEntry&, KeyId)>& change) {
  return update_rings(arguments, [&](RingEntries& entries) -> Result<> {
    const auto has_key = [&](const RingEntry& entry) {
      return std::ranges::count(entry.ring.keys, entry.base_id + arguments.key_number,
                                &ClusterKey::id) != 0;
    };
    std::erase_if(entries, [](const RingEntry& entry) { return !entry.is_selected; });
    if (std::ranges::any_of(entries, has_key)) std::erase_if(entries, std::not_fn(has_key));
    for (RingEntry& entry : entries) {
      if (Result<> changed = change(entry, entry.base_id + arguments.key_number); !changed)
        return changed;
    }
    return {};
  });
}

Result<> check_key_is_inactive(const RingEntry& entry, KeyId key_id) {
  if (key_id != entry.ring.active_key_id &&
      std::ranges::count(entry.ring.keys, key_id, &ClusterKey::id) != 0)
    return {};
  return make_error("key ID is {}, expected that of an inactive key in {}", key_id, entry.path);
}

// A retired key may have been stolen, so it never returns to the proxies.
Result<> change_key_phase(service::KeyRingFile& ring, KeyId key_id, service::KeyPhase phase) {
  if (std::exchange(ring.phases[key_id], phase) == service::KeyPhase::kRetired &&
      phase != service::KeyPhase::kRetired) {
    return make_error("key ID is {}, expected that of a key that is not retired", key_id);
  }
  return {};
}

}  // namespace

Result<> list_keys(const KeyArguments& arguments) {
  Result<RingEntries> entries = list_ring_entries(arguments);
  Result<> result = entries ? read_rings(*entries) : entries.error();
  if (result) print_rings(*entries);
  return result;
}

// The number is new in every ring, so that it names the keys of one command.
Result<> add_key(const KeyArguments& arguments) {
  return update_rings(arguments, [](RingEntries& entries) -> Result<> {
    int number = 0;
    for (const RingEntry& entry : entries)
      number = std::max(number, entry.ring.get_highest_key_id() - entry.base_id + 1);
    // The next ID belongs to another cell.
    if (number % kKeyIdsPerCell == 0)
      return make_error("highest key ID is {}, expected a lower one", number - 1);
    for (RingEntry& entry : entries) {
      if (entry.is_selected)
        entry.ring.keys.push_back(service::generate_cluster_key(entry.base_id + number));
    }
    return {};
  });
}

Result<> activate_key(const KeyArguments& arguments) {
  return update_key(arguments, [](RingEntry& entry, KeyId key_id) {
    entry.ring.active_key_id = key_id;
    return change_key_phase(entry.ring, key_id, service::KeyPhase::kAccepted);
  });
}

Result<> set_key_phase(const KeyArguments& arguments, service::KeyPhase phase) {
  return update_key(arguments, [phase](RingEntry& entry, KeyId key_id) {
    const Result<> checked = check_key_is_inactive(entry, key_id);
    return checked ? change_key_phase(entry.ring, key_id, phase) : checked;
  });
}

Result<> remove_key(const KeyArguments& arguments) {
  return update_key(arguments, [](RingEntry& entry, KeyId key_id) {
    Result<> result = check_key_is_inactive(entry, key_id);
    if (result) entry.ring.remove_key(key_id);
    return result;
  });
}

}  // namespace sigedge::cli
