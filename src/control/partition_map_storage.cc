#include "control/partition_map_storage.h"

namespace sigedge::control {
namespace {

void swap_encoded_map(EtcdClient& client, const KeyValue& entry, std::uint64_t version,
                      const std::function<void(Result<>)>& callback) {
  const auto handle_write = [=, &client](const Result<EtcdResponse>& response) {
    if (!response) return callback(response.error());
    if (response->has_succeeded) return callback({});
    // Reading again distinguishes another writer from a retry of this write.
    swap_encoded_map(client, entry, version, callback);
  };
  client.send_request(
      make_get_request(entry.key), [=, &client](const Result<EtcdResponse>& response) {
        if (!response) return callback(response.error());
        KeyValue replacement = entry;
        std::uint64_t stored_version = 0;
        for (const KeyValue& stored : response->entries) {
          if (stored.value == entry.value) return callback({});
          const Result<PartitionMap> stored_map = decode_stored_partition_map(stored.value);
          if (!stored_map) return callback(stored_map.error());
          stored_version = stored_map->version;
          replacement.mod_revision = stored.mod_revision;
        }
        if (stored_version >= version) {
          return callback(
              make_error("cannot write partition map: stored version is {}, expected less than {}",
                         stored_version, version));
        }
        client.send_request(make_compare_and_swap_request(replacement), handle_write);
      });
}

}  // namespace

Result<PartitionMap> decode_stored_partition_map(std::string_view encoded) {
  return decode_partition_map(to_byte_view(encoded));
}

void swap_partition_map(EtcdClient& client, const std::string& key, const PartitionMap& map,
                        const std::function<void(Result<>)>& callback) {
  swap_encoded_map(client, {key, std::string(to_string_view(encode_partition_map(map)))},
                   map.version, callback);
}

}  // namespace sigedge::control
