#pragma once

#include <set>

#include "control/revocation_records.h"
#include "control/signed_values.h"
#include "control/value_file.h"

namespace sigedge::control {

// A record's name is its etcd key without the shared prefix.
inline constexpr std::string_view kRevocationPrefix = "revocation/";  // Then a phone's identity.
inline constexpr std::string_view kExclusionPrefix = "exclusion/";    // Then a node's name.
inline constexpr std::string_view kStoreListName = "stores";

// The gauge with get_digest() of the records that a node has applied and saved.
inline constexpr std::string_view kRecordDigestMetric = "sigedge_admin_records_digest";

// The newest version of each record that the administrator has signed. Records are never deleted,
// so copies from etcd, disks and other nodes can be merged in any order. It performs no I/O.
class AdminRecords {
 public:
  explicit AdminRecords(const std::optional<PublicKey>& admin_public_key)
      : verifier_{admin_public_key} {}

  // Returns whether `value` was newer. A `name` of any other kind is skipped.
  Result<bool> merge_value(std::string_view name, std::string_view value);

  [[nodiscard]] const NamedValues& get_values() const { return values_; }
  // Equal for equal sets of records. It has 48 bits, so that a metric represents it exactly.
  [[nodiscard]] std::uint64_t get_digest() const;

  [[nodiscard]] const RevocationRecords& get_revocation_records() const {
    return revocation_records_;
  }
  [[nodiscard]] Revocations make_revocations() const;
  [[nodiscard]] const std::set<std::string>& get_excluded_names() const { return excluded_names_; }
  [[nodiscard]] const std::optional<StoreList>& get_store_list() const { return store_list_; }

 private:
  // Stores `value` if it supersedes the known one, whose version is `known_version`.
  bool replace_value(std::string_view name, std::string_view value, std::uint64_t version,
                     std::uint64_t known_version);

  ValueVerifier verifier_;
  NamedValues values_;
  std::uint64_t hash_sum_ = 0;
  std::uint64_t revocation_hash_sum_ = 0;
  RevocationRecords revocation_records_;
  std::set<std::string> excluded_names_;
  std::optional<StoreList> store_list_;
};

}  // namespace sigedge::control
