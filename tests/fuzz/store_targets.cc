#include "fuzz/fixtures.h"
#include "fuzz/fuzz_target.h"
#include "store/client/quorum_client.h"
#include "store/replica/query.h"
#include "store/replica/replica.h"
#include "unit/store/memory_storage.h"

namespace sigedge::fuzz {
namespace {

// Partitions of this map are moving to store "d".
const std::shared_ptr<const PartitionMap>& get_partition_map() {
  static const auto map = std::make_shared<const PartitionMap>(*add_store_node(
      *make_initial_partition_map(
          {{"a", "x", make_address(1)}, {"b", "y", make_address(2)}, {"c", "z", make_address(3)}}),
      {"d", "x", make_address(4)}));
  return map;
}

void test_partition_map(ByteView input) {
  check_round_trip(input, decode_partition_map, encode_partition_map);
  const Result<PartitionMap> map = decode_partition_map(input);
  if (!map || map->version == UINT64_MAX) return;
  // The planner must terminate on every map that the decoder accepts, and keep it valid.
  count_remaining_moves(*map);
  SIGEDGE_CHECK(decode_partition_map(encode_partition_map(finish_partition_moves(*map, 0xffff))));
}

// A replica and a quorum client with operations in progress, whose peers send arbitrary messages.
class StoreHarness final : store::LinkOutput, store::MemoryTimeOutput {
 public:
  StoreHarness() : MemoryTimeOutput(disk_, "a") {
    replica_.set_map(now_, get_partition_map());
    client_.set_map(now_, get_partition_map());
    replica_.set_partner(now_, store::PartnerCell{CellId{1}, get_partition_map()->nodes}, *this);
    for (const char* peer_name : kPeerNames) {
      replica_.get_partner_links().handle_connect(now_, peer_name);
      replica_.get_links().handle_connect(now_, peer_name);
      client_.get_links().handle_connect(now_, peer_name);
    }
    static const SealedRecord record = make_sealed_record(0);
    client_.write_record(now_, record, [](const Result<>& /*result*/) {});
    client_.read_record(now_, record.flow_id, [](const store::ReadResult& result) {
      SIGEDGE_CHECK(!result || result->flow_id == record.flow_id);
    });
  }

  // `input` is a sequence of a selector byte, a 16-bit size and a request or a reply.
  void run_operations(ByteView input) {
    for (ByteReader reader(input); reader.has_remaining();) {
      const std::uint8_t selector = reader.read_u8();
      const ByteView message = reader.read_bytes(reader.read_u16());
      if (selector % 4 < kPeerNames.size()) {
        replica_.get_links().handle_reply(now_, kPeerNames[selector % 4], message);
        replica_.get_partner_links().handle_reply(now_, kPeerNames[selector % 4], message);
        client_.get_links().handle_reply(now_, kPeerNames[selector % 4], message);
      } else if (std::optional<store::Request> request = store::decode_request(message)) {
        if (std::holds_alternative<store::CopyRequest>(request->body))
          request->guest_cell = CellId{};
        replica_.handle_request(now_, 1, *std::move(request));
      }
      now_ += selector / 4 * store::Replica::kTickInterval;
      replica_.handle_tick(now_);
      client_.handle_timeout(now_);
      if (!storage_.has_pending_commit()) continue;
      storage_.finish_commit(true);
      replica_.handle_commit(now_, true);
    }
  }

  static constexpr std::array kPeerNames = {"b", "c", "d"};

 private:
  void open_connection(const StoreNode& /*store*/) override {}
  void close_connection(const StoreNode& /*store*/) override {}
  void send_request(const StoreNode& /*store*/, ByteView /*message*/) override {}
  void send_reply(store::ConnectionId /*connection_id*/, Bytes /*message*/) override {}
  void propose_map(const PartitionMap& /*map*/) override {}

  MonotonicTime now_ = kStartTime;
  store::MemoryDisk disk_;
  store::MemoryStorage storage_{disk_};
  store::Replica replica_{now_, kStartClusterTime, {.name = "a"}, {}, storage_, *this, *this};
  store::QuorumClient client_{*this};
};

store::TimeLabel make_time_label() {
  const auto sign = [](const char* name) {
    return store::MemoryTimeOutput::make_signature(name, 1);
  };
  return {kStartClusterTime - 1h, store::TimeGeneration{1, 1, true, {sign("b"), sign("c")}}};
}

std::vector<Bytes> make_store_requests() {
  using namespace store;
  const SealedRecord record = make_sealed_record(0);
  std::vector<Bytes> requests;
  for (const Request::Body& body : std::initializer_list<Request::Body>{
           StatusRequest{.cluster_time = kStartClusterTime, .label = make_time_label()},
           WriteRequest{{1}, {record}}, ReadRequest{{2}, {record.flow_id}},
           MapOffer{get_partition_map()}, DigestRequest{3, {}, PartitionSet().set()},
           FetchRequest{4, record.flow_id, {{}}}, CopyRequest{5, {record}}}) {
    requests.push_back(encode_request({get_partition_map()->version, kStartTime, body}));
  }
  return requests;
}

std::vector<Bytes> make_store_replies() {
  using namespace store;
  const SealedRecord record = make_sealed_record(0);
  const ReplicaStatus status{true, true, true, PartitionSet().set(), PartitionSet().set()};
  const ChildDigest child{{RangeLevel::kBucket, get_bucket(record.flow_id)},
                          {1, 1, record.expires_at}};
  std::vector<Bytes> replies;
  for (const Reply::Body& body : std::initializer_list<Reply::Body>{
           StatusReply{status, kStartClusterTime, nullptr, make_time_label(),
                       CopyStatus{CellId{1}, 1, 1, 1s}},
           WriteReply{{{1, Outcome::kStored}}}, ReadReply{{{2, Outcome::kFound, record}}},
           DigestReply{1, {child}}, FetchReply{2, {record}, record.flow_id}, CopyReply{2, true}}) {
    replies.push_back(encode_reply({get_partition_map()->version, kStartTime, body}));
  }
  return replies;
}

Bytes make_store_operations() {
  Bytes input;
  ByteWriter writer(input);
  for (const std::uint8_t selector : {0, 1, 2, 3}) {
    const bool is_reply = selector < StoreHarness::kPeerNames.size();
    for (const Bytes& message : is_reply ? make_store_replies() : make_store_requests()) {
      writer.write_u8(selector);
      writer.write_u16(message.size());
      writer.write_bytes(message);
    }
  }
  return input;
}

}  // namespace

std::vector<FuzzTarget> make_store_targets() {
  return {
      {"partition_map", test_partition_map, {encode_partition_map(*get_partition_map())}},
      {"store_request",
       [](ByteView input) {
         check_round_trip(input, store::decode_request, store::encode_request);
         // Another cell's store can neither read records nor write those of a third cell.
         if (const auto request = store::decode_guest_request(input, CellId{1})) {
           const auto* copy = std::get_if<store::CopyRequest>(&request->body);
           SIGEDGE_CHECK(copy != nullptr ||
                         std::holds_alternative<store::StatusRequest>(request->body) ||
                         std::holds_alternative<store::DigestRequest>(request->body));
           for (const SealedRecord& record :
                copy != nullptr ? copy->records : std::vector<SealedRecord>())
             SIGEDGE_CHECK(store::get_record_home(record) == CellId{1});
         }
       },
       make_store_requests()},
      {"store_reply",
       [](ByteView input) { check_round_trip(input, store::decode_reply, store::encode_reply); },
       make_store_replies()},
      {"replica",
       [](ByteView input) { StoreHarness().run_operations(input); },
       {make_store_operations()}}};
}

}  // namespace sigedge::fuzz
