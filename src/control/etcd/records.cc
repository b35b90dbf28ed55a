#include "control/etcd/records.h"

#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>

#include "base/overloaded.h"

namespace sigedge::control {
namespace {

using nlohmann::json;

constexpr std::string_view kSignedRegistrationName = "registration";
// No clock gives a higher version. One that does occur counts as 0, so that it can be superseded.
constexpr std::uint64_t kMaxRevocationVersion = std::uint64_t{1} << 62;

std::vector<std::string> encode_addresses(const std::vector<SocketAddress>& addresses) {
  std::vector<std::string> texts;
  texts.reserve(addresses.size());
  for (const SocketAddress& address : addresses) texts.push_back(to_string(address));
  return texts;
}

SocketAddress decode_address(const json& text) {
  const Result<SocketAddress> address = parse_socket_address(text.get<std::string>());
  if (!address) throw std::invalid_argument(address.error().message);
  return *address;
}

std::vector<SocketAddress> decode_addresses(const json& texts) {
  std::vector<SocketAddress> addresses;
  for (const json& text : texts) addresses.push_back(decode_address(text));
  return addresses;
}

// The library's own conversion casts any number, which is undefined for a large floating-point one.
template <typename Integer>
Integer decode_integer(const json& object, const std::string& key) {
  const std::string text = object.at(key).is_number() ? object.at(key).dump() : "not a number";
  Integer value = 0;
  if (absl::SimpleAtoi(text, &value)) return value;
  throw std::invalid_argument(fmt::format("{} is {}, expected an integer from {} to {}", key, text,
                                          std::numeric_limits<Integer>::min(),
                                          std::numeric_limits<Integer>::max()));
}

Epoch decode_epoch(const json& text) {
  const std::optional<Bytes> bytes = decode_hex(text.get<std::string>());
  if (!bytes || bytes->size() != Epoch::kSize) throw std::invalid_argument("invalid epoch");
  return {copy_prefix<Epoch::kSize>(*bytes)};
}

json encode_member(const Member& member) {
  return std::visit(
      Overloaded{[](const ProxyMember& proxy) -> json {
                   return {{"zone", proxy.zone},
                           {"addresses", encode_addresses(proxy.addresses)},
                           {"epoch", to_string(proxy.epoch)},
                           {"draining", proxy.is_draining}};
                 },
                 [](const GatewayMember& gateway) -> json {
                   // A gateway of release 0.4.0 issues private tokens only if all have version 3.
                   return {{"addresses", encode_addresses(gateway.trunk_addresses)},
                           {"sip_token_version", 3}};
                 },
                 [](const ListenerMember& listener) -> json {
                   return {{"zone", listener.zone},
                           {"address", to_string(listener.address)},
                           {"workers", listener.worker_count}};
                 },
                 [](const StoreRegistration& store) -> json {
                   json object{{"zone", store.zone}, {"address", to_string(store.address)}};
                   if (store.alias) object["alias"] = to_string(*store.alias);
                   return object;
                 }},
      member);
}

Member decode_member(const json& object) {
  const std::optional<net::NodeRole> role = net::parse_node_role(object.value("role", ""));
  if (role == net::NodeRole::kProxy) {
    return ProxyMember{object.at("name"), object.at("zone"),
                       decode_addresses(object.at("addresses")), decode_epoch(object.at("epoch")),
                       object.at("draining")};
  }
  if (role == net::NodeRole::kGateway) {
    return GatewayMember{object.at("name"), decode_addresses(object.at("addresses"))};
  }
  if (role == net::NodeRole::kStore) {
    StoreRegistration store{object.at("name"), object.at("zone"),
                            decode_address(object.at("address"))};
    if (object.contains("alias")) store.alias = decode_address(object.at("alias"));
    return store;
  }
  if (role == net::NodeRole::kListener) {
    return ListenerMember{object.at("name"), object.at("zone"),
                          decode_address(object.at("address")),
                          decode_integer<std::uint32_t>(object, "workers")};
  }
  throw std::invalid_argument("invalid role, expected proxy, gateway, store or listener");
}

}  // namespace

net::NodeRole NodeRecord::get_role() const {
  return std::visit(Overloaded{[](const ProxyMember&) { return net::NodeRole::kProxy; },
                               [](const GatewayMember&) { return net::NodeRole::kGateway; },
                               [](const ListenerMember&) { return net::NodeRole::kListener; },
                               [](const StoreRegistration&) { return net::NodeRole::kStore; }},
                    member);
}

const std::string& NodeRecord::get_name() const {
  return std::visit([](const auto& node) -> const std::string& { return node.name; }, member);
}

std::string encode_node_record(const NodeRecord& record) {
  json object = encode_member(record.member);
  object["role"] = to_string(record.get_role());
  object["name"] = record.get_name();
  object["admin_address"] = to_string(record.admin_address);
  object["version"] = record.version;
  object["sequence"] = record.sequence;
  if (record.has_exited) object["exited"] = true;
  if (record.key_version) {
    object["create_revision"] = record.key_version->create_revision;
    object["key_version"] = record.key_version->version;
  }
  if (record.refresh_interval) object["refresh_interval_s"] = record.refresh_interval->count();
  return object.dump();
}

Result<NodeRecord> decode_node_record(std::string_view text) {
  try {
    const json object = json::parse(text);
    NodeRecord record{decode_member(object)};
    record.admin_address = decode_address(object.at("admin_address"));
    record.version = object.at("version");
    if (object.contains("sequence"))
      record.sequence = decode_integer<std::uint64_t>(object, "sequence");
    record.has_exited = object.value("exited", false);
    if (object.contains("create_revision")) {
      record.key_version = {decode_integer<Revision>(object, "create_revision"),
                            decode_integer<std::int64_t>(object, "key_version")};
    }
    if (object.contains("refresh_interval_s"))
      record.refresh_interval.emplace(decode_integer<std::uint32_t>(object, "refresh_interval_s"));
    return record;
  } catch (const std::exception& exception) {
    return make_error("malformed node record: {}", exception.what());
  }
}

std::string sign_node_record(const net::TlsContext& tls_context, const NodeRecord& record) {
  return sign_node_value(tls_context, kSignedRegistrationName, encode_node_record(record));
}

Result<NodeRecord> verify_node_record(const ValueVerifier& verifier, net::NodeRole role,
                                      std::string_view name, std::string_view value) {
  if (name.empty()) return Error{"node name is empty"};
  const Result<std::string> object =
      verifier.verify_node_value(kSignedRegistrationName, value, {role}, name);
  if (!object) return object.error();
  Result<NodeRecord> record = decode_node_record(*object);
  if (record && (record->get_role() != role || record->get_name() != name)) {
    return make_error("record is for {} {}, expected {} {}", to_string(record->get_role()),
                      record->get_name(), to_string(role), name);
  }
  return record;
}

bool is_stale_node_record(const KeyValue& entry) {
  const Result<NodeRecord> record = decode_node_record(entry.value);
  if (!record || !record->key_version) return false;
  // An exit marker is written only once, and can follow a write whose outcome the node never sees.
  if (record->has_exited) return record->key_version->create_revision != entry.create_revision;
  return *record->key_version != entry.get_key_version();
}

std::string encode_revocation_record(const RevocationRecord& record) {
  json object{{"version", record.version},
              {"revoked_until_us", record.revoked_until.time_since_epoch().count()}};
  if (!record.serials.empty()) object["serials"] = record.serials;
  if (record.bucket_count != 0) object["bucket_count"] = record.bucket_count;
  if (record.base_version) object["base_version"] = *record.base_version;
  return object.dump();
}

Result<RevocationRecord> decode_revocation_record(std::string_view text) {
  try {
    const json object = json::parse(text);
    const auto version = decode_integer<std::uint64_t>(object, "version");
    RevocationRecord record{
        version <= kMaxRevocationVersion ? version : 0,
        ClusterTime(Duration(decode_integer<std::int64_t>(object, "revoked_until_us"))),
        object.value("serials", std::set<std::string>())};
    if (object.contains("bucket_count"))
      record.bucket_count = decode_integer<std::uint32_t>(object, "bucket_count");
    if (object.contains("base_version")) {
      record.base_version =
          std::min(decode_integer<std::uint64_t>(object, "base_version"), record.version);
    }
    return record;
  } catch (const std::exception& exception) {
    return make_error("malformed revocation record: {}", exception.what());
  }
}

std::string encode_store_list_record(const StoreList& record) {
  json stores = json::array();
  for (const StoreNode& store : record.stores) {
    stores.push_back({{"name", store.name},
                      {"zone", store.zone},
                      {"address", to_string(store.address)},
                      {"state", store.state}});
  }
  return json{{"version", record.version}, {"stores", stores}}.dump();
}

Result<StoreList> decode_store_list_record(std::string_view text) {
  try {
    const json object = json::parse(text);
    StoreList record{decode_integer<std::uint64_t>(object, "version")};
    for (const json& store : object.at("stores")) {
      record.stores.push_back(
          {store.at("name"), store.at("zone"), decode_address(store.at("address")),
           static_cast<StoreState>(decode_integer<std::uint32_t>(store, "state"))});
    }
    return record;
  } catch (const std::exception& exception) {
    return make_error("malformed store list: {}", exception.what());
  }
}

std::string encode_deactivation(std::uint64_t activation_count) {
  return json{{"activation_count", activation_count}}.dump();
}

Result<std::uint64_t> decode_deactivation(std::string_view text) {
  try {
    return decode_integer<std::uint64_t>(json::parse(text), "activation_count");
  } catch (const std::exception& exception) {
    return make_error("malformed deactivation: {}", exception.what());
  }
}

std::string encode_drain_request(std::int64_t lease) { return json{{"lease", lease}}.dump(); }

}  // namespace sigedge::control
