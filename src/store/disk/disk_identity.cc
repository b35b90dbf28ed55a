#include "store/disk/disk_identity.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>

#include "net/file.h"

namespace sigedge::store {
namespace {

std::string get_label_path(const std::string& data_directory, const DiskLabel& label) {
  return std::filesystem::path(data_directory) / label.file_name;
}

}  // namespace

Result<bool> check_disk_label(const std::string& data_directory, const DiskLabel& label,
                              const std::string& value) {
  const std::string path = get_label_path(data_directory, label);
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return false;
  Result<std::string> text = net::read_text_file(path);
  if (!text) return text.error();
  absl::StripAsciiWhitespace(&*text);
  if (*text == value) return true;
  return make_error("data_directory belongs to another {}: {} has \"{}\", expected {} \"{}\"",
                    label.owner_kind, path, *text, label.config_key, value);
}

Result<> write_disk_label(const std::string& data_directory, const DiskLabel& label,
                          const std::string& value) {
  if (value.empty()) return {};
  return net::write_file_atomically(get_label_path(data_directory, label), value + "\n", 0644,
                                    net::IfExists::kFail);
}

bool has_store(const PartitionMap& map, std::string_view name,
               const SocketAddress& listen_address) {
  const std::optional<NodeIndex> node = map.find_node(name);
  return node && map.nodes[*node].address == listen_address;
}

bool have_common_store(const PartitionMap& first, const PartitionMap& second) {
  return std::ranges::any_of(first.nodes, [&](const StoreNode& store) {
    return has_store(second, store.name, store.address);
  });
}

bool has_unknown_move(const PartitionMap& disk_map, const StoreMaps& peer_maps) {
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    std::map<std::uint64_t, std::size_t> replica_counts;  // By the partition's version.
    for (const auto& entry : peer_maps) {
      const PartitionMap* const map = entry.second.get();
      if (map == nullptr || map->version >= disk_map.version) continue;
      const Partition& partition = map->partitions[index];
      const bool has_same_replicas =
          std::ranges::equal(partition.replicas, disk_map.partitions[index].replicas,
                             [&](NodeIndex node, NodeIndex disk_node) {
                               return map->nodes[node].name == disk_map.nodes[disk_node].name;
                             });
      if (!has_same_replicas && !partition.move &&
          std::ranges::count(partition.replicas, map->find_node(entry.first)) != 0 &&
          ++replica_counts[partition.version] == kQuorumSize) {
        return true;
      }
    }
  }
  return false;
}

bool is_map_corroborated(const PartitionMap& disk_map, const PartitionMap& peer_map) {
  if (have_map_conflict(disk_map, peer_map)) return false;
  if (disk_map.version <= peer_map.version) return true;
  const auto is_known_store = [&](const StoreNode& store) {
    return std::ranges::count(peer_map.nodes, store) != 0;
  };
  const auto is_same_store = [&](NodeIndex disk_node, NodeIndex peer_node) {
    return disk_map.nodes[disk_node].name == peer_map.nodes[peer_node].name;
  };
  const auto has_known_replicas = [&](const Partition& disk, const Partition& peer) {
    return std::ranges::equal(disk.replicas, peer.replicas, is_same_store) ||
           std::ranges::equal(disk.replicas, peer.get_next_replicas(), is_same_store);
  };
  return std::ranges::all_of(disk_map.nodes, is_known_store) &&
         std::ranges::equal(disk_map.partitions, peer_map.partitions, has_known_replicas);
}

}  // namespace sigedge::store
