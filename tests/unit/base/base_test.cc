#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/byte_io.h"
#include "base/rate_limiter.h"
#include "base/socket_address.h"

namespace sigedge {
namespace {

TEST(ByteReaderTest, StaysFailedAfterReadPastEnd) {
  const Bytes input = {1, 2, 3};
  ByteReader reader(input);
  EXPECT_EQ(reader.read_u16(), 0x0102);
  EXPECT_EQ(reader.read_u16(), 0);
  EXPECT_EQ(reader.read_u8(), 0);
  EXPECT_FALSE(reader.is_valid());
}

TEST(ByteReaderTest, RejectsTimeThatCouldOverflow) {
  const Bytes input(8, 0x7f);
  ByteReader reader(input);
  reader.read_time();
  EXPECT_FALSE(reader.is_valid());
}

RC_GTEST_PROP(HexTest, RoundTrips, (const Bytes& bytes)) {
  RC_ASSERT(decode_hex(encode_hex(bytes)).value() == bytes);
}

RC_GTEST_PROP(SocketAddressTest, RoundTrips, (const ByteArray<16>& ip, std::uint16_t port)) {
  for (const SocketAddress address :
       {SocketAddress{{ip}, port}, SocketAddress{IpAddress::from_ipv4(copy_prefix<4>(ip)), port}}) {
    RC_ASSERT(*parse_socket_address(to_string(address)) == address);
  }
}

TEST(SocketAddressTest, RejectsMalformedText) {
  for (const char* text : {"", "192.0.2.1", "192.0.2.1:", "192.0.2.1:65536", "192.0.2.1:5x",
                           "::1:5060", "[192.0.2.1]:5060", "example.com:5060"}) {
    EXPECT_FALSE(parse_socket_address(text)) << text;
  }
}

TEST(RateLimiterTest, AdmitsBurstAndThenRate) {
  constexpr RateLimit kLimit{.rate_per_s = 10, .burst = 3};
  const MonotonicTime start(1h);
  RateLimiter limiter;
  EXPECT_TRUE(limiter.try_acquire(start, kLimit, 3));
  EXPECT_FALSE(limiter.try_acquire(start + 99ms, kLimit));
  EXPECT_TRUE(limiter.try_acquire(start + 100ms, kLimit));
  EXPECT_FALSE(limiter.try_acquire(start + 1h, kLimit, 4));
}

}  // namespace
}  // namespace sigedge
