#include "store/config.h"

#include "net/address_alias.h"
#include "service/cpu_count.h"

namespace sigedge::store {

Result<StoreConfig> load_store_config(const std::string& path) {
  constexpr int kMebibyteShift = 20;
  StoreConfig config;
  const Result<> result = service::read_config_file(path, [&](const service::ConfigValue& root) {
    config.node = service::read_node_config(root, net::NodeRole::kStore);
    config.cluster_id = root["cluster_id"].read_string("");
    config.listen_address = root["listen_address"].read_address();
    if (const std::string text = root["listen_address"].read_string();
        !parse_socket_address(text)) {
      config.address_alias = {net::make_address_alias(text.substr(0, text.find(':'))),
                              config.listen_address.port};
    }
    config.worker_count = root["workers"].read_integer<std::size_t>(
        1, 256, service::compute_default_worker_count(config.node.cpu_share));
    config.reader_count = root["readers"].read_integer<std::size_t>(1, 1024, config.reader_count);
    config.batch_interval =
        root["batch_interval_ms"].read_duration(0ms, 10ms, config.batch_interval);
    config.guest_records_per_s = root["guest_records_per_s"].read_integer<std::int64_t>(
        1000, 10'000'000, config.guest_records_per_s);

    DiskOptions& disk = config.disk;
    disk.data_directory = root["data_directory"].read_path();
    const auto min_free_mib = root["min_free_disk_mib"].read_integer<std::uint64_t>(
        0, 1'000'000, disk.min_free_bytes >> kMebibyteShift);
    disk.min_free_bytes = min_free_mib << kMebibyteShift;

    ReplicaOptions& replica = config.replica;
    replica.name = config.node.name;
    replica.repair_interval =
        root["repair_interval_s"].read_duration(100ms, 1h, replica.repair_interval);
    replica.move_records_per_s = root["move_records_per_s"].read_integer<std::int64_t>(
        1, 10'000'000, replica.move_records_per_s);
  });
  if (!result) return result.error();
  if (const Result<> valid = service::check_node_credentials(config.node); !valid) {
    return valid.error();
  }
  return config;
}

}  // namespace sigedge::store
