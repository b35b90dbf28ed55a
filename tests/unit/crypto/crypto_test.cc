#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "crypto/aead.h"
#include "crypto/key_ring.h"

namespace sigedge {
namespace {

ClusterKey make_cluster_key(KeyId key_id) { return {key_id, SecretKey(Bytes(32, key_id))}; }

// Test case 2 of the GCM specification: the key, the nonce and the plaintext are all zero.
TEST(AeadTest, MatchesPublishedVector) {
  Bytes sealed(32);
  seal_aead(AeadKey(), 0, {}, Bytes(16), sealed);
  EXPECT_EQ(encode_hex(sealed), "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf");
}

RC_GTEST_PROP(AeadTest, OpensOnlyUnalteredInput,
              (const ByteArray<28>& key_bytes, std::uint64_t sequence_number, const Bytes& header,
               const Bytes& plaintext)) {
  const AeadKey key(key_bytes);
  Bytes sealed(plaintext.size() + kAeadTagSize);
  Bytes opened(plaintext.size());
  seal_aead(key, sequence_number, header, plaintext, sealed);
  RC_ASSERT(open_aead(key, sequence_number, header, sealed, opened));
  RC_ASSERT(opened == plaintext);

  RC_ASSERT(!open_aead(key, sequence_number + 1, header, sealed, opened));
  RC_ASSERT(!open_aead(key, sequence_number, Bytes(header.size() + 1), sealed, opened));
  sealed[*rc::gen::inRange<std::size_t>(0, sealed.size())] ^= 1;
  RC_ASSERT(!open_aead(key, sequence_number, header, sealed, opened));
}

// Test case 2 of RFC 4231. HMAC pads a short key with zeros.
TEST(HashTest, HmacMatchesPublishedVector) {
  const SecretKey key(ByteArray<32>{'J', 'e', 'f', 'e'});
  EXPECT_EQ(encode_hex(compute_hmac(
                key, {to_byte_view("what do ya "), to_byte_view("want for nothing?")})),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
}

TEST(KeyRingTest, VerifiesTagsOfInactiveKeyUntilItIsRemoved) {
  const std::array keys = {make_cluster_key(1), make_cluster_key(2)};
  const ByteView data = to_byte_view("data");
  const Digest tag = KeyRing::create(keys, 1)->compute_tag(KeyPurpose::kSipToken, {data});

  EXPECT_TRUE(KeyRing::create(keys, 2)->verify_tag(KeyPurpose::kSipToken, {data}, tag));
  EXPECT_FALSE(KeyRing::create(keys, 2)->verify_tag(KeyPurpose::kFlowId, {data}, tag));
  EXPECT_FALSE(
      KeyRing::create(std::span(keys).last(1), 2)->verify_tag(KeyPurpose::kSipToken, {data}, tag));
}

TEST(KeyRingTest, RejectsDuplicateAndMissingKeyIds) {
  EXPECT_FALSE(KeyRing::create(std::array{make_cluster_key(1), make_cluster_key(1)}, 1));
  EXPECT_FALSE(KeyRing::create(std::array{make_cluster_key(1)}, 2));
  EXPECT_FALSE(KeyRing::create({}, 0));
}

}  // namespace
}  // namespace sigedge
