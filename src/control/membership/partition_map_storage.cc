#include "control/membership/partition_map_storage.h"

#include <absl/strings/escaping.h>

namespace sigedge::control {
namespace {

constexpr std::string_view kSignedMapName = "partition-map";
constexpr std::string_view kSignedMapPrefix = R"({"map":")";

// Returns the entry that replaces `stored`, or nothing if `stored` already has the map.
Result<std::optional<KeyValue>> make_map_replacement(const ValueVerifier& verifier, KeyValue stored,
                                                     const PartitionMapWrite& write) {
  const PartitionMap& map = write.map;
  const std::uint64_t base_version = write.base_version.value_or(map.version - 1);
  if (const Result<PartitionMap> stored_map = decode_stored_partition_map(verifier, stored.value)) {
    if (*stored_map == map) return std::optional<KeyValue>();
    if (stored_map->version > base_version && stored.value != write.rejected_value) {
      return make_error("cannot write partition map: stored version is {}, expected at most {}",
                        stored_map->version, base_version);
    }
  }
  // After `sigedge cluster upgrade`, some nodes require a signature before all do.
  stored.value = verifier.requires_signatures() || stored.value.starts_with(kSignedMapPrefix)
                     ? sign_partition_map(*verifier.tls_context, map)
                     : std::string(to_string_view(encode_partition_map(map)));
  return std::optional(std::move(stored));
}

}  // namespace

std::string sign_partition_map(const net::TlsContext& tls_context, const PartitionMap& map) {
  const std::string encoded(to_string_view(encode_partition_map(map)));
  return sign_node_value(tls_context, kSignedMapName,
                         fmt::format("{}{}\"}}", kSignedMapPrefix, absl::Base64Escape(encoded)));
}

Result<PartitionMap> decode_stored_partition_map(const ValueVerifier& verifier,
                                                 std::string_view value) {
  const Result<std::string> object = verifier.verify_node_value(
      kSignedMapName, value, {net::NodeRole::kStore, net::NodeRole::kAdmin});
  if (!object) return object.error();
  if (!object->starts_with(kSignedMapPrefix)) return decode_partition_map(to_byte_view(*object));
  const std::string text = object->substr(kSignedMapPrefix.size());
  std::string encoded;
  if (!absl::Base64Unescape(text.substr(0, text.find('"')), &encoded)) {
    return Error{"malformed partition map: invalid base64"};
  }
  return decode_partition_map(to_byte_view(encoded));
}

void swap_partition_map(EtcdClient& client, const ValueVerifier& verifier,
                        const PartitionMapWrite& write,
                        const std::function<void(Result<>)>& callback) {
  const auto handle_write = [=, &client, &verifier](const Result<EtcdResponse>& response) {
    if (!response) return callback(response.error());
    if (response->has_succeeded) return callback({});
    // Reading again distinguishes another writer from a retry of this write.
    swap_partition_map(client, verifier, write, callback);
  };
  client.send_request(
      make_get_request(write.key), [=, &client, &verifier](const Result<EtcdResponse>& response) {
        if (!response) return callback(response.error());
        const auto replacement = make_map_replacement(
            verifier, response->entries.empty() ? KeyValue{write.key} : response->entries.front(),
            write);
        if (!replacement) return callback(replacement.error());
        if (!*replacement) return callback({});
        client.send_request(make_compare_and_swap_request(**replacement, write.other_entries),
                            handle_write);
      });
}

}  // namespace sigedge::control
