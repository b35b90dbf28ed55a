#include "control/etcd/etcd_messages.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "base/quote.h"

namespace sigedge::control {
namespace {

using nlohmann::json;

constexpr int kListPageSize = 1000;

json encode_key(const std::string& key) { return {{"key", absl::Base64Escape(key)}}; }

json encode_prefix_range(const std::string& prefix) {
  std::string range_end = prefix;
  ++range_end.back();
  json range = encode_key(prefix);
  range["range_end"] = absl::Base64Escape(range_end);
  return range;
}

json encode_put(const KeyValue& entry) {
  json put = encode_key(entry.key);
  put["value"] = absl::Base64Escape(entry.value);
  put["lease"] = std::to_string(entry.lease);
  return put;
}

json encode_equality(const KeyValue& entry, const char* target, const char* field,
                     const std::string& operand) {
  json comparison = encode_key(entry.key);
  comparison["target"] = target;
  comparison[field] = operand;
  return comparison;
}

json encode_revision_equality(const KeyValue& entry) {
  return encode_equality(entry, "MOD", "mod_revision", std::to_string(entry.mod_revision));
}

json encode_lease_equality(const KeyValue& entry) {
  return encode_equality(entry, "LEASE", "lease", std::to_string(entry.lease));
}

EtcdRequest make_conditional_put(const std::vector<json>& comparisons, const KeyValue& entry,
                                 const std::vector<KeyValue>& other_entries = {}) {
  json transaction;
  transaction["compare"] = comparisons;
  transaction["success"][0]["request_put"] = encode_put(entry);
  for (const KeyValue& other : other_entries)
    transaction["success"].push_back({{"request_put", encode_put(other)}});
  return {"/v3/kv/txn", transaction.dump()};
}

// The gateway writes 64-bit integers as strings, and omits zero values.
std::int64_t decode_integer(const json& object, const char* field) {
  return std::stoll(object.value(field, "0"));
}

std::string decode_base64(const json& object, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes)) {
    throw std::invalid_argument("invalid base64");
  }
  return bytes;
}

KeyValue decode_key_value(const json& object) {
  return {.key = decode_base64(object, "key"),
          .value = decode_base64(object, "value"),
          .lease = decode_integer(object, "lease"),
          .mod_revision = decode_integer(object, "mod_revision"),
          .version = decode_integer(object, "version"),
          .create_revision = decode_integer(object, "create_revision")};
}

EtcdResponse decode_response(json& object) {
  EtcdResponse response{.revision = decode_integer(object.at("header"), "revision"),
                        .key_count = static_cast<std::size_t>(decode_integer(object, "count")),
                        .has_more = object.value("more", false),
                        .has_succeeded = object.value("succeeded", false),
                        .lease = decode_integer(object, "ID"),
                        .is_lease_alive = decode_integer(object, "TTL") > 0,
                        .is_watch_canceled = object.value("canceled", false)};
  for (const json& entry : object["kvs"]) response.entries.push_back(decode_key_value(entry));
  for (const json& event : object["events"]) {
    response.entries.push_back(decode_key_value(event.at("kv")));
  }
  for (json& operation : object["responses"]) {
    if (&operation == &object["responses"].front() && operation.contains("response_range"))
      response.key_count = decode_integer(operation["response_range"], "count");
    for (const json& entry : operation["response_range"]["kvs"])
      response.entries.push_back(decode_key_value(entry));
  }
  if (object.contains("prev_kv")) response.entries.push_back(decode_key_value(object["prev_kv"]));
  for (const json& member : object["members"]) {
    response.members.push_back({member.at("ID"), member.at("peerURLs").at(0)});
  }
  return response;
}

}  // namespace

EtcdRequest make_get_request(const std::string& key) {
  return {"/v3/kv/range", encode_key(key).dump()};
}

EtcdRequest make_list_request(const std::string& prefix, Revision revision,
                              const std::string& previous_key) {
  json range = encode_prefix_range(prefix);
  if (!previous_key.empty()) range.update(encode_key(previous_key + '\0'));
  range["limit"] = std::to_string(kListPageSize);
  range["revision"] = std::to_string(revision);
  return {"/v3/kv/range", range.dump()};
}

EtcdRequest make_sample_request(const std::string& prefix, const std::string& key,
                                Revision revision) {
  json count = encode_prefix_range(prefix);
  json sample = encode_key(key);
  count["count_only"] = true;
  count["revision"] = sample["revision"] = std::to_string(revision);
  json transaction;
  transaction["success"][0]["request_range"] = count;
  transaction["success"][1]["request_range"] = sample;
  return {"/v3/kv/txn", transaction.dump()};
}

EtcdRequest make_watch_request(const std::string& prefix, Revision start_revision) {
  json range = encode_prefix_range(prefix);
  range["start_revision"] = std::to_string(start_revision);
  return {"/v3/watch", json{{"create_request", range}}.dump()};
}

EtcdRequest make_put_request(const KeyValue& entry) {
  json put = encode_put(entry);
  put["prev_kv"] = true;
  return {"/v3/kv/put", put.dump()};
}

EtcdRequest make_compare_and_swap_request(const KeyValue& entry,
                                          const std::vector<KeyValue>& other_entries) {
  return make_conditional_put({encode_revision_equality(entry)}, entry, other_entries);
}

EtcdRequest make_put_if_different_request(const KeyValue& entry) {
  json transaction;
  transaction["compare"] = {
      encode_equality(entry, "VALUE", "value", absl::Base64Escape(entry.value)),
      encode_lease_equality(entry)};
  transaction["success"][0]["request_range"] = encode_key(entry.key);
  transaction["failure"][0]["request_put"] = encode_put(entry);
  transaction["failure"][1]["request_range"] = encode_key(entry.key);
  return {"/v3/kv/txn", transaction.dump()};
}

EtcdRequest make_put_if_leased_request(const KeyValue& entry) {
  return make_conditional_put({encode_lease_equality(entry)}, entry);
}

EtcdRequest make_delete_request(const std::string& key) {
  return {"/v3/kv/deleterange", encode_key(key).dump()};
}

EtcdRequest make_compare_and_delete_request(const KeyValue& entry) {
  json transaction;
  transaction["compare"][0] = encode_revision_equality(entry);
  transaction["success"][0]["request_delete_range"] = encode_key(entry.key);
  return {"/v3/kv/txn", transaction.dump()};
}

// etcd checks the puts of both branches against its quota and alarms. No revision is negative.
EtcdRequest make_write_probe_request() {
  return make_compare_and_swap_request({.key = "health", .mod_revision = -1});
}

EtcdRequest make_delete_prefix_request(const std::string& prefix) {
  return {"/v3/kv/deleterange", encode_prefix_range(prefix).dump()};
}

EtcdRequest make_lease_grant_request(Duration ttl) {
  return {"/v3/lease/grant",
          json{{"TTL", std::chrono::ceil<std::chrono::seconds>(ttl).count()}}.dump()};
}

EtcdRequest make_lease_renewal_request(LeaseId lease) {
  return {"/v3/lease/keepalive", json{{"ID", std::to_string(lease)}}.dump()};
}

EtcdRequest make_member_list_request() { return {"/v3/cluster/member/list", "{}"}; }

EtcdRequest make_member_add_request(const std::string& peer_url) {
  return {"/v3/cluster/member/add", json{{"peerURLs", json::array({peer_url})}}.dump()};
}

EtcdRequest make_member_remove_request(const std::string& member_id) {
  return {"/v3/cluster/member/remove", json{{"ID", member_id}}.dump()};
}

Result<EtcdResponse> parse_etcd_response(std::string_view text) {
  // etcd answers in plain text once its authentication is enabled.
  constexpr std::size_t kMaxQuotedSize = 200;
  if (!text.starts_with('{')) {
    return make_error("etcd answered {}", quote_text(text.substr(0, kMaxQuotedSize)));
  }
  try {
    json document = json::parse(text);
    if (document.contains("error")) {
      const json& error = document["error"];
      return Error{error.is_string() ? error.get<std::string>() : error.value("message", "")};
    }
    // The form of an error since etcd 3.6.
    if (document.contains("code")) return Error{document.value("message", "")};
    return decode_response(document.contains("result") ? document["result"] : document);
  } catch (const std::exception& exception) {
    return make_error("malformed etcd response: {}", exception.what());
  }
}

}  // namespace sigedge::control
