#include "listener/tls_records.h"

#include <gtest/gtest.h>

#include "base/byte_io.h"

namespace sigedge::listener {
namespace {

constexpr std::uint64_t kRecordLimit = std::uint64_t{1} << 24;

// Returns a TLS 1.3 record under the key of a default TrafficState.
Bytes seal_record(std::uint64_t sequence_number, ByteView inner_plaintext,
                  std::uint16_t record_version = 0x0303) {
  Bytes record = {23};
  ByteWriter writer(record);
  writer.write_u16(record_version);
  writer.write_u16(inner_plaintext.size() + kAeadTagSize);
  const Bytes header = record;
  seal_aead({}, sequence_number, header, inner_plaintext,
            writer.reserve_bytes(inner_plaintext.size() + kAeadTagSize));
  return record;
}

bool is_record_accepted(ByteView record) {
  TlsRecords::PlaintextBuffer buffer;
  const auto result = TlsRecords(TlsVersion::kTls13, {}, {}).read_record(record, buffer);
  return result && result->size == record.size();
}

TEST(TlsRecordsTest, Tls13UpdatesItsKeyAtTheUsageLimit) {
  const TrafficState state{.sequence_number = kRecordLimit - 1};
  TlsRecords writer(TlsVersion::kTls13, {}, state);
  TlsRecords reader(TlsVersion::kTls13, state, {});
  std::vector<std::string> plaintexts;
  for (const std::string_view text : {"a", "b", "c"}) {
    writer.write_plaintext(to_byte_view(text), [&](ByteView record) {
      TlsRecords::PlaintextBuffer buffer;
      plaintexts.emplace_back(to_string_view(reader.read_record(record, buffer)->plaintext));
    });
    EXPECT_FALSE(writer.is_key_exhausted());
  }
  EXPECT_EQ(plaintexts, (std::vector<std::string>{"a", "", "b", "c"}));
}

TEST(TlsRecordsTest, Tls12ReportsTheUsageLimit) {
  TlsRecords writer(TlsVersion::kTls12, {}, {.sequence_number = kRecordLimit - 1});
  EXPECT_FALSE(writer.is_key_exhausted());
  writer.write_plaintext(to_byte_view("a"), [](ByteView /*record*/) {});
  EXPECT_TRUE(writer.is_key_exhausted());
}

TEST(TlsRecordsTest, PaddingCountsTowardTheSizeLimit) {
  Bytes inner_plaintext = {'a', 23};
  inner_plaintext.resize(kMaxTlsPlaintextSize + 1);
  EXPECT_TRUE(is_record_accepted(seal_record(0, inner_plaintext)));
  inner_plaintext.push_back(0);
  EXPECT_FALSE(is_record_accepted(seal_record(0, inner_plaintext)));
}

TEST(TlsRecordsTest, RejectsOnlyPaddingOrAnotherSequenceNumber) {
  EXPECT_FALSE(is_record_accepted(seal_record(0, Bytes(8))));
  EXPECT_FALSE(is_record_accepted(seal_record(1, Bytes{'a', 23})));
}

TEST(TlsRecordsTest, Tls13IgnoresTheLegacyRecordVersion) {
  EXPECT_TRUE(is_record_accepted(seal_record(0, Bytes{'a', 23}, 0x0301)));
}

}  // namespace
}  // namespace sigedge::listener
