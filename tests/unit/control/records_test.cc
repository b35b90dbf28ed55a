#include "control/etcd/records.h"

#include <gmock/gmock.h>

namespace sigedge::control {
namespace {

TEST(RevocationRecordTest, RejectsTimeThatIsNoIntegerInRange) {
  const auto decode_with_time = [](std::string_view text) {
    return decode_revocation_record(fmt::format(R"({{"version":1,"revoked_until_us":{}}})", text));
  };
  EXPECT_EQ(decode_with_time("9223372036854775807")->revoked_until, ClusterTime::max());
  for (const char* text : {"9223372036854775808", "18600000000000000600000", "1.5", "true"}) {
    const Result<RevocationRecord> record = decode_with_time(text);
    ASSERT_FALSE(record) << text;
    EXPECT_THAT(record.error().message, testing::HasSubstr("revoked_until_us is"));
  }
}

}  // namespace
}  // namespace sigedge::control
