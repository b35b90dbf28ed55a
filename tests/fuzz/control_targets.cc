#include "control/diagnostics/phone_reports.h"
#include "control/etcd/etcd_messages.h"
#include "control/etcd/records.h"
#include "control/etcd/value_file.h"
#include "control/revocations/legacy_records.h"
#include "fuzz/fixtures.h"
#include "fuzz/fuzz_target.h"
#include "service/http_parser.h"

namespace sigedge::fuzz {
namespace {

void test_control_json(ByteView input) {
  const std::string_view text = to_string_view(input);
  check_round_trip(text, control::decode_node_record, control::encode_node_record);
  check_round_trip(text, control::decode_revocation_record, control::encode_revocation_record);
  check_round_trip(text, control::decode_store_list_record, control::encode_store_list_record);
  check_round_trip(text, control::decode_named_values, control::encode_named_values);
  check_round_trip(input, control::decode_phone_query, control::encode_phone_query);
  check_round_trip(input, control::decode_phone_report, control::encode_phone_report);
  check_round_trip(text, control::decode_deactivation, control::encode_deactivation);
  std::ignore = control::has_signature(text);
  std::ignore = control::parse_etcd_response(text);
}

void test_record_message(ByteView input) {
  control::RecordReplica replica("store:0", std::nullopt);
  std::ignore = replica.handle_message({"store:1"}, input);
  std::ignore = control::answer_legacy_fetch(replica, net::NodeRole::kStore, input);
  control::LegacyFetch().handle_reply(replica, {"store:1"}, input);
  std::ignore = control::make_revocation_batches(replica.get_records().get_revocations(), {}, 100);
}

// Returns a message with a batch and a record of release 0.4.0.
Bytes make_record_message() {
  control::RecordReplica sender("store:1", std::nullopt);
  const RevocationEntry entry{make_identity_digest("a"), "5E", 1, ClusterTime::max(), 50};
  const std::string batch = control::make_revocation_batches({}, {entry}, 0).front();
  SIGEDGE_CHECK(sender.get_records().merge_value("", control::sign_admin_bytes({}, batch)));
  SIGEDGE_CHECK(sender.get_records().merge_value(
      "revocation/a", control::encode_revocation_record({2, kStartClusterTime, {"5F"}})));
  control::RecordReplica receiver("store:0", std::nullopt);
  return sender.handle_message({}, receiver.handle_message({}, sender.make_request())->message)
      ->message;
}

void test_http_message(ByteView input) {
  constexpr std::size_t kMaxBodySize = 64;
  service::HttpParser parser(kMaxBodySize);
  const std::size_t split_offset = input.size() / 2;
  if (parser.parse_input(input.first(split_offset)) &&
      parser.parse_input(input.subspan(split_offset))) {
    SIGEDGE_CHECK(parser.get_message().body.size() <= kMaxBodySize);
  }
}

void test_address(ByteView input) {
  const auto encode = [](const auto& address) { return to_string(address); };
  check_round_trip(to_string_view(input), parse_socket_address, encode);
  check_round_trip(to_string_view(input), parse_ip_address, encode);
}

}  // namespace

std::vector<FuzzTarget> make_control_targets() {
  const SocketAddress address = make_address(1);
  const auto encode_member = [&](control::Member member) {
    return copy_text_bytes(control::encode_node_record({std::move(member), address, "1.0"}));
  };
  return {
      {"control",
       test_control_json,
       {encode_member(ProxyMember{"proxy", "zone", {address}}),
        encode_member(GatewayMember{"gateway", {address}}),
        encode_member(control::StoreRegistration{"store", "zone", address}),
        copy_text_bytes(control::encode_revocation_record({1, kStartClusterTime})),
        copy_text_bytes(control::encode_deactivation(1)),
        copy_text_bytes(R"({"error":{"message":"failed"}})"),
        copy_text_bytes(R"({"result":{"header":{"revision":"7"},"ID":"1","TTL":"5","prev_kv":{},)"
                        R"("kvs":[{"key":"YQ=="}],"events":[{"kv":{"version":"1"}}]}})")}},
      {"records", test_record_message, {make_record_message()}},
      {"http",
       test_http_message,
       {copy_text_bytes("GET /ready HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}"),
        copy_text_bytes(
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n")}},
      {"address",
       test_address,
       {copy_text_bytes("192.0.2.1:5060"), copy_text_bytes("[2001:db8::1]:5060")}}};
}

}  // namespace sigedge::fuzz
