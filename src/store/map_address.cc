#include "store/map_address.h"

#include <absl/strings/ascii.h>

#include <filesystem>

#include "net/file.h"
#include "service/log.h"

namespace sigedge::store {

MapAddress::MapAddress(const StoreConfig& config)
    : config_(config),
      path_(std::filesystem::path(config.disk.data_directory) / "map-address"),
      alias_(config.address_alias) {
  const Result<std::string> text = net::read_text_file(path_);
  if (!text) return;
  if (const auto address = parse_socket_address(std::string(absl::StripAsciiWhitespace(*text))))
    alias_ = saved_alias_ = *address;
}

bool MapAddress::update_alias(const PartitionMap& map) {
  const std::optional<NodeIndex> node = map.find_node(config_.node.name);
  if (!node) return false;
  const SocketAddress& address = map.nodes[*node].address;
  if (address != config_.listen_address && address != config_.address_alias) return false;
  if (saved_alias_ != address) {
    const Result<> written =
        net::write_file_atomically(path_, to_string(address) + "\n", 0644, net::IfExists::kReplace);
    if (written) saved_alias_ = address;
    if (!written) service::log_error("cannot label data_directory", {{"error", written.error()}});
  }
  return std::exchange(alias_, address) != address;
}

}  // namespace sigedge::store
