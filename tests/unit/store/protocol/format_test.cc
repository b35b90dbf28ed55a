#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>

#include "store/replica/query.h"
#include "unit/store/test_records.h"

namespace sigedge::store {
namespace {

std::vector<int> count_partitions_by_node(const PartitionMap& map) {
  std::vector<int> counts(map.nodes.size());
  for (const Partition& partition : map.partitions) {
    for (const NodeIndex node : partition.replicas) ++counts[node];
  }
  return counts;
}

TEST(PartitionMapTest, InitialMapSpansZonesAndIsEvenWithinEachZone) {
  for (const std::size_t zone_count : {1, 2, 3, 4}) {
    for (const std::size_t store_count : {3, 4, 5, 6, 7, 12, 31}) {
      SCOPED_TRACE(fmt::format("{} stores in {} zones", store_count, zone_count));
      const PartitionMap map = make_test_map(store_count, zone_count);
      EXPECT_EQ(count_zone_dependent_partitions(map), zone_count < 3 ? kPartitionCount : 0);
      EXPECT_EQ(count_remaining_moves(map), 0);
      const std::vector<int> counts = count_partitions_by_node(map);
      for (std::size_t index = 0; index < store_count; ++index) {
        EXPECT_NEAR(counts[index], counts[index % zone_count], 1);
      }
    }
  }
}

TEST(PartitionMapTest, AddingAndDrainingMoveOnlyThatStoresShare) {
  EXPECT_EQ(count_remaining_moves(*add_store_node(make_test_map(3), make_test_node(3))), 32);
  EXPECT_EQ(count_remaining_moves(*add_store_node(make_test_map(9), make_test_node(9))), 16);
  const auto draining = remove_store_node(make_test_map(6), "store:1", StoreState::kDraining);
  EXPECT_EQ(count_remaining_moves(*draining), 32);
}

TEST(PartitionMapTest, RejectsRepeatedStoreAndRemovalBelowThreeStores) {
  const PartitionMap map = make_test_map(3);
  StoreNode renamed = make_test_node(0);
  renamed.name = "other";
  EXPECT_FALSE(add_store_node(map, renamed));
  EXPECT_FALSE(remove_store_node(map, "other", StoreState::kLost));
  EXPECT_EQ(remove_store_node(map, "store:0", StoreState::kDraining).error().message,
            "cannot remove store 'store:0' before another is added: without it, active store count "
            "is 2, expected at least 3");
}

TEST(PartitionMapTest, EveryVersionOfRandomHistoryRoundTrips) {
  std::mt19937 random(1);
  PartitionMap map = make_test_map(3);
  for (int step = 0; step < 2000; ++step) {
    const StoreNode node = make_test_node(random() % 9);
    const StoreState state = random() % 2 == 0 ? StoreState::kLost : StoreState::kDraining;
    const auto changed =
        random() % 2 == 0 ? add_store_node(map, node) : remove_store_node(map, node.name, state);
    map =
        finish_partition_moves(changed ? *changed : map, std::uint64_t{random()} << 32 | random());
    const Result<PartitionMap> decoded = decode_partition_map(encode_partition_map(map));
    ASSERT_TRUE(decoded && *decoded == map);
  }
}

TEST(PartitionMapTest, DecoderRejectsRepeatedOrUnknownReplica) {
  for (const NodeIndex replica : {NodeIndex{0}, NodeIndex{3}}) {
    PartitionMap map = make_test_map(3);
    map.partitions[5].replicas = {0, 1, replica};
    EXPECT_FALSE(decode_partition_map(encode_partition_map(map)));
  }
}

template <typename Message>
void expect_strict_round_trip(const Message& message, Bytes (*encode)(const Message&),
                              std::optional<Message> (*decode)(ByteView)) {
  Bytes encoded = encode(message);
  EXPECT_EQ(encode(decode(encoded).value()), encoded);
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    EXPECT_FALSE(decode(ByteView(encoded).first(index)));
    Bytes altered = encoded;
    altered[index] ^= 0x81;
    const std::optional<Message> decoded = decode(altered);
    EXPECT_TRUE(!decoded || encode(*decoded) == altered);
  }
  encoded.push_back(0);
  EXPECT_FALSE(decode(encoded));
}

TEST(StoreMessageTest, EveryMessageRoundTripsAndTruncationIsRejected) {
  const SealedRecord record = make_test_record(1);
  const auto map = std::make_shared<const PartitionMap>(make_test_map(4));
  const KeyRange range{RangeLevel::kSlot, 77};
  for (const Request::Body& body : std::vector<Request::Body>{
           StatusRequest{kTestStartTime}, WriteRequest{{1}, {record}},
           ReadRequest{{2}, {record.flow_id}}, MapOffer{map}, DigestRequest{3, range, 0xf0},
           FetchRequest{4, record.flow_id, {record.flow_id}}, CopyRequest{5, {record}}}) {
    expect_strict_round_trip(Request{9, MonotonicTime(1s), body}, encode_request, decode_request);
  }
  for (const Reply::Body& body : std::vector<Reply::Body>{
           StatusReply{{true, false, true, 3, 1}, kTestStartTime, map},
           WriteReply{{{1, Outcome::kStored}}}, ReadReply{{{2, Outcome::kFound, record}}},
           DigestReply{3, {{range, {1, 2, kTestStartTime}}}},
           FetchReply{4, {record}, record.flow_id}, CopyReply{5, true}}) {
    expect_strict_round_trip(Reply{9, MonotonicTime(1s), body}, encode_reply, decode_reply);
  }
}

Bytes parse_spaced_hex(std::string text) {
  std::erase(text, ' ');
  return copy_bytes(to_byte_view(absl::HexStringToBytes(text)));
}

TEST(StoreMessageTest, EncodingsMatchTheSpecification) {
  const FlowId flow_id{{0xab}};
  const SealedRecord record{flow_id, ClusterTime(5us), {0xcd, 0xef}};
  const KeyRange range{RangeLevel::kSlot, 77};
  const std::string header = "0000000000000009 0000000000000008 ";
  const std::string id = " 0000000000000007 ";
  const std::string time = " 0000000000000005 ";
  const std::string flow = " ab000000000000000000000000000000 ";
  const std::string sealed = flow + time + "02 cdef ";
  for (const auto& [body, expected] : std::vector<std::pair<Request::Body, std::string>>{
           {StatusRequest{record.expires_at}, "00 01" + time},
           {WriteRequest{{7}, {record}}, fmt::format("01 0001 {} 0001 {}", id, sealed)},
           {ReadRequest{{7}, {flow_id}}, fmt::format("02 0001 {} 0001 {}", id, flow)},
           {MapOffer{}, "03 00000000"},
           {SavedMapRequest{}, "06"},
           {CopyRequest{7, {record}}, fmt::format("07 {} 0001 {}", id, sealed)},
           {DigestRequest{7, range, 0xf0}, fmt::format("04 {} 10 0000004d 00000000000000f0", id)},
           {FetchRequest{7, flow_id, {flow_id}}, fmt::format("05 {0} {1} 0001 {1}", id, flow)}}) {
    EXPECT_EQ(encode_request({9, MonotonicTime(8us), body}), parse_spaced_hex(header + expected));
  }
  const std::string one_and_two = " 0000000000000001 0000000000000002 ";
  for (const auto& [body, expected] : std::vector<std::pair<Reply::Body, std::string>>{
           {StatusReply{{true, false, true, 1, 2}, record.expires_at},
            fmt::format("00 01 00 01 {} {} 00000000", one_and_two, time)},
           {WriteReply{{{7, Outcome::kStored}}}, fmt::format("01 0001 {} 01 00", id)},
           {SavedMapReply{7}, "05" + id},
           {CopyReply{7, true}, "06" + id + "01"},
           {StatusReply{.copy_status = CopyStatus{CellId{3}, 1, 2, 5us}},
            fmt::format("00 000000 {:048} 00000000 04 00000019 03 {} {}", 0, one_and_two, time)},
           {ReadReply{{{7, Outcome::kFound, record}}},
            fmt::format("02 0001 {} 03 01 {}", id, sealed)},
           {DigestReply{7, {{range, {1, 2, record.expires_at}}}},
            fmt::format("03 {} 0001 10 0000004d {} {}", id, one_and_two, time)},
           {FetchReply{7, {record}, flow_id},
            fmt::format("04 {} 0001 {} 01 {}", id, sealed, flow)}}) {
    EXPECT_EQ(encode_reply({9, MonotonicTime(8us), body}), parse_spaced_hex(header + expected));
  }
}

TEST(StoreMessageTest, TimeLabelHasTheDocumentedBytes) {
  const TimeLabel label{ClusterTime(5us), TimeGeneration{1, 2, true, {{"a", {0xbc}}}}};
  const Bytes message = parse_spaced_hex(
      "0000000000000009 0000000000000008 00 00 01 00000008 0000000000000005 "
      "03 0000001d 0000000000000001 0000000000000002 01 0001 00000001 61 00000001 bc");
  EXPECT_EQ(encode_request({9, MonotonicTime(8us), StatusRequest{.label = label}}), message);
  EXPECT_EQ(std::get<StatusRequest>(decode_request(message).value().body).label, label);
}

TEST(StoreMessageTest, SkipsUnknownExtensionsAndDropsUnknownTags) {
  const std::string header = "0000000000000009 0000000000000008 ";
  const auto extended =
      decode_request(parse_spaced_hex(header + "00 00 7f 00000002 abcd 80 00000000"));
  EXPECT_EQ(encode_request(extended.value()), parse_spaced_hex(header + "00 00"));
  EXPECT_TRUE(decode_reply(parse_spaced_hex(header + "01 0000 7f 00000001 ab")));
  EXPECT_FALSE(decode_reply(parse_spaced_hex(header + "01 0000 7f 00000002 ab")));
  EXPECT_FALSE(decode_request(parse_spaced_hex(header + "7f")));
}

TEST(StoreMessageTest, RejectsRequestWithMoreIdsThanItems) {
  EXPECT_FALSE(decode_request(encode_request({.body = ReadRequest{{1, 2}, {FlowId()}}})));
  EXPECT_FALSE(decode_request(encode_request({.body = WriteRequest{{1}, {}}})));
}

TEST(StoreMessageTest, ClientMayNotListRecordsOrOfferMap) {
  for (const Request::Body& body :
       std::vector<Request::Body>{MapOffer{}, DigestRequest{}, FetchRequest{}, SavedMapRequest{}}) {
    const Bytes message = encode_request({.body = body});
    EXPECT_TRUE(decode_permitted_request(message, Requester::kStore));
    EXPECT_FALSE(decode_permitted_request(message, Requester::kClient));
  }
}

}  // namespace
}  // namespace sigedge::store
