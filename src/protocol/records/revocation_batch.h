// The unit in which revocations are signed, stored and sent (journal/1120-revocation-batches.md).
//
//   batch   "sigedge revocations 1", u8 bucket, u32 cutoff, entries in key order, 64 bytes of
//           signature
//   entry   12 bytes of identity hash, u32 certificate tag, u8 size and serial number, u64 version,
//           u64 revoked_until, u32 expiry
//
// Expiry and cutoff are Unix times in seconds. A batch omits what expired up to its cutoff.
#pragma once

#include <memory>
#include <optional>
#include <tuple>

#include "base/result.h"
#include "base/time.h"
#include "crypto/certificate_tag.h"

namespace sigedge {

// Equal for all spellings of an identity. Its first byte selects the bucket.
using IdentityDigest = ByteArray<12>;
IdentityDigest make_identity_digest(std::string_view identity);

// The latest decision about an identity or, if `serial` is not empty, one of its certificates.
struct RevocationEntry {
  IdentityDigest identity{};
  std::string_view serial;  // As in net::CertificateInfo.
  std::uint64_t version = 0;
  // ClusterTime::max() revokes. Any other time restores, except an identity's earlier flows.
  ClusterTime revoked_until = ClusterTime::max();
  std::uint32_t expiry_s = UINT32_MAX;  // Of the certificate, if it is known.
  std::uint32_t certificate_tag = serial.empty() ? 0 : make_certificate_tag(serial);

  [[nodiscard]] auto get_key() const { return std::tie(identity, certificate_tag, serial); }
  [[nodiscard]] auto get_rank() const { return std::tie(version, revoked_until); }
  // The arguments are as in Revocations::is_revoked().
  [[nodiscard]] bool matches_flow(std::optional<ClusterTime> created_at,
                                  std::optional<std::uint32_t> tag) const {
    if (!serial.empty()) return tag == 0U || tag == certificate_tag;
    return revoked_until == ClusterTime::max() || (created_at && *created_at < revoked_until);
  }
};

// Returns how the encoding of an entry with these fields starts.
ByteArray<16> make_entry_prefix(const IdentityDigest& identity, std::uint32_t certificate_tag);

// Sorts `entries`, and keeps the highest rank and the latest expiry of each key.
void join_entries(std::vector<RevocationEntry>& entries);

// Entries of one bucket, which are searched in their encoded form. Immutable.
class RevocationBatch {
 public:
  static constexpr std::size_t kSignatureSize = 64;

  // Returns a batch without its signature. `entries` are joined.
  static std::string encode(std::uint8_t bucket_index, std::span<const RevocationEntry> entries,
                            std::uint32_t cutoff_s = 0);
  // It does not verify the signature. `id` identifies the record that has the batch.
  static Result<std::shared_ptr<const RevocationBatch>> parse(std::string bytes, std::uint64_t id,
                                                              bool has_signature);

  // Appends the entries whose encoding starts with `prefix`. They refer to this batch.
  void append_entries(ByteView prefix, std::vector<RevocationEntry>& entries) const;
  // Whether `other` adds nothing to this batch. This is a partial order.
  [[nodiscard]] bool covers(const RevocationBatch& other) const;

  std::string bytes;
  std::uint64_t id = 0;
  bool has_signature = false;  // Otherwise it was converted from a record of an earlier release.
  std::uint8_t bucket_index = 0;
  std::uint32_t cutoff_s = 0;
  std::uint32_t min_expiry_s = UINT32_MAX;
  std::uint64_t max_version = 0;

 private:
  [[nodiscard]] RevocationEntry read_entry(std::uint32_t offset) const;

  std::vector<std::uint32_t> offsets_;
};

}  // namespace sigedge
