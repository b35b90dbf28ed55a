#include "protocol/records/partition_map.h"

#include <algorithm>

#include "base/byte_io.h"

namespace sigedge {
namespace {

constexpr std::uint8_t kMapFormatVersion = 1;
constexpr std::size_t kMaxStoreLabelSize = 255;

void write_store_node(ByteWriter& writer, const StoreNode& node) {
  for (const std::string* label : {&node.name, &node.zone}) {
    writer.write_u8(static_cast<std::uint8_t>(label->size()));
    writer.write_bytes(to_byte_view(*label));
  }
  writer.write_bytes(node.address.ip.bytes);
  writer.write_u16(node.address.port);
  writer.write_u8(static_cast<std::uint8_t>(node.state));
}

StoreNode read_store_node(ByteReader& reader) {
  StoreNode node;
  node.name = to_string_view(reader.read_bytes(reader.read_u8()));
  node.zone = to_string_view(reader.read_bytes(reader.read_u8()));
  node.address = {.ip = {reader.read_array<16>()}, .port = reader.read_u16()};
  node.state = StoreState{reader.read_u8()};
  if (node.state > StoreState::kLost) reader.set_failed();
  return node;
}

bool is_valid_partition(const Partition& partition, const PartitionMap& map) {
  std::vector<NodeIndex> nodes(partition.replicas.begin(), partition.replicas.end());
  if (partition.move) {
    if (std::count(nodes.begin(), nodes.end(), partition.move->departing) == 0) return false;
    nodes.push_back(partition.move->joining);
  }
  std::sort(nodes.begin(), nodes.end());
  return nodes.back() < map.nodes.size() && partition.version <= map.version &&
         std::adjacent_find(nodes.begin(), nodes.end()) == nodes.end();
}

}  // namespace

std::array<NodeIndex, kReplicaCount> Partition::get_next_replicas() const {
  auto next_replicas = replicas;
  if (move)
    std::replace(next_replicas.begin(), next_replicas.end(), move->departing, move->joining);
  return next_replicas;
}

bool Partition::is_quorum(const NodeSet& nodes) const {
  const auto has_majority = [&](const std::array<NodeIndex, kReplicaCount>& members) {
    std::size_t member_count = 0;
    for (const NodeIndex member : members) member_count += nodes[member] ? 1 : 0;
    return member_count >= kQuorumSize;
  };
  return has_majority(replicas) && has_majority(get_next_replicas());
}

std::optional<NodeIndex> PartitionMap::find_node(std::string_view name) const {
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index].name == name) return static_cast<NodeIndex>(index);
  }
  return std::nullopt;
}

std::vector<NodeIndex> PartitionMap::get_holders(std::size_t partition_index) const {
  const Partition& partition = partitions[partition_index];
  std::vector<NodeIndex> holders(partition.replicas.begin(), partition.replicas.end());
  if (partition.move) holders.push_back(partition.move->joining);
  std::erase_if(holders, [&](NodeIndex node) { return nodes[node].state == StoreState::kLost; });
  return holders;
}

Result<> validate_store_nodes(const std::vector<StoreNode>& nodes) {
  if (nodes.size() > kMaxStoreCount) {
    return make_error("store count is {}, expected at most {}", nodes.size(), kMaxStoreCount);
  }
  std::size_t active_count = 0;
  for (auto node = nodes.begin(); node != nodes.end(); ++node) {
    if (node->name.empty() || std::max(node->name.size(), node->zone.size()) > kMaxStoreLabelSize) {
      return make_error("store name '{}' has {} bytes and its zone {}, expected 1 to {}",
                        node->name, node->name.size(), node->zone.size(), kMaxStoreLabelSize);
    }
    if (node->address.ip.is_wildcard() || node->address.port == 0) {
      return make_error("store '{}' has address {}, expected one that other nodes can connect to",
                        node->name, to_string(node->address));
    }
    for (auto other = nodes.begin(); other != node; ++other) {
      if (other->name != node->name && other->address != node->address) continue;
      return make_error("store '{}' at {} repeats the name or address of store '{}' at {}",
                        node->name, to_string(node->address), other->name,
                        to_string(other->address));
    }
    if (node->state == StoreState::kActive) ++active_count;
  }
  if (active_count < kReplicaCount) {
    return make_error("active store count is {}, expected at least {}", active_count,
                      kReplicaCount);
  }
  return {};
}

bool have_map_conflict(const PartitionMap& first, const PartitionMap& second) {
  if (first.version == second.version) return first != second;
  const PartitionMap& older = first.version < second.version ? first : second;
  const PartitionMap& newer = first.version < second.version ? second : first;
  const auto is_same_store = [&](NodeIndex older_node, NodeIndex newer_node) {
    return older.nodes[older_node].name == newer.nodes[newer_node].name;
  };
  return !std::ranges::equal(
      older.partitions, newer.partitions, [&](const Partition& before, const Partition& after) {
        return after.version > older.version ||
               (after.version == before.version &&
                std::ranges::equal(before.replicas, after.replicas, is_same_store) &&
                std::ranges::equal(before.get_next_replicas(), after.get_next_replicas(),
                                   is_same_store));
      });
}

PartitionMap renumber_partition_map(PartitionMap map, std::uint64_t version) {
  map.version = version;
  for (Partition& partition : map.partitions) partition.version = version;
  return map;
}

Bytes encode_partition_map(const PartitionMap& map) {
  Bytes encoded;
  ByteWriter writer(encoded);
  writer.write_u8(kMapFormatVersion);
  writer.write_u64(map.version);
  writer.write_u8(static_cast<std::uint8_t>(map.nodes.size()));
  for (const StoreNode& node : map.nodes) write_store_node(writer, node);
  for (const Partition& partition : map.partitions) {
    writer.write_u64(partition.version);
    writer.write_bytes(partition.replicas);
    writer.write_u8(partition.move ? 1 : 0);
    if (!partition.move) continue;
    writer.write_u8(partition.move->departing);
    writer.write_u8(partition.move->joining);
  }
  return encoded;
}

Result<PartitionMap> decode_partition_map(ByteView encoded) {
  ByteReader reader(encoded);
  if (const std::uint8_t format = reader.read_u8(); format != kMapFormatVersion) {
    return make_error("partition map has format {}, expected {}", format, kMapFormatVersion);
  }
  PartitionMap map{.version = reader.read_u64()};
  map.nodes.resize(reader.read_u8());
  for (StoreNode& node : map.nodes) node = read_store_node(reader);
  for (Partition& partition : map.partitions) {
    partition.version = reader.read_u64();
    partition.replicas = reader.read_array<kReplicaCount>();
    if (reader.read_u8() != 0) {
      partition.move = PartitionMove{.departing = reader.read_u8(), .joining = reader.read_u8()};
    }
    if (!is_valid_partition(partition, map)) reader.set_failed();
  }
  if (!reader.is_complete() || map.version == 0) {
    return make_error("partition map of {} bytes is malformed", encoded.size());
  }
  if (const Result<> valid = validate_store_nodes(map.nodes); !valid) return valid.error();
  return map;
}

}  // namespace sigedge
