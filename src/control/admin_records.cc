#include "control/admin_records.h"

#include <algorithm>
#include <tuple>

#include "base/byte_io.h"

namespace sigedge::control {
namespace {

std::uint64_t hash_named_value(std::string_view name, std::string_view value) {
  const Digest digest = compute_sha256({compute_sha256({to_byte_view(name)}), to_byte_view(value)});
  return ByteReader(digest).read_u64();
}

}  // namespace

Result<bool> AdminRecords::merge_value(std::string_view name, std::string_view value) {
  // An exclusion cannot be undone, so an unverified one never counts.
  const bool is_exclusion = name.starts_with(kExclusionPrefix) && verifier_.requires_signatures();
  if (!is_exclusion && !name.starts_with(kRevocationPrefix) && name != kStoreListName) return false;
  if (const auto known = values_.find(name); known != values_.end() && known->second == value) {
    return false;
  }
  const Result<std::string> object = verifier_.verify_admin_value(name, value);
  if (!object) return object.error();

  if (is_exclusion) {
    excluded_names_.emplace(name.substr(kExclusionPrefix.size()));
    return replace_value(name, value, 0, 0);
  }
  if (name == kStoreListName) {
    Result<StoreList> record = decode_store_list_record(*object);
    if (!record) return record.error();
    if (!replace_value(name, value, record->version, store_list_ ? store_list_->version : 0))
      return false;
    store_list_ = *std::move(record);
    return true;
  }
  Result<RevocationRecord> record = decode_revocation_record(*object);
  if (!record) return record.error();
  RevocationRecord& known = revocation_records_[std::string(name.substr(kRevocationPrefix.size()))];
  if (!replace_value(name, value, record->version, known.version)) return false;
  known = *std::move(record);
  return true;
}

bool AdminRecords::replace_value(std::string_view name, std::string_view value,
                                 std::uint64_t version, std::uint64_t known_version) {
  const auto [known, is_new] = values_.try_emplace(std::string(name));
  std::uint64_t hash_difference = hash_named_value(name, value);
  if (!is_new) {
    // The order is total, so that all nodes choose the same value.
    const std::string_view known_value = known->second;
    if (std::tuple(has_signature(value), version, value) <
        std::tuple(has_signature(known_value), known_version, known_value)) {
      return false;
    }
    hash_difference -= hash_named_value(name, known_value);
  }
  hash_sum_ += hash_difference;
  if (name.starts_with(kRevocationPrefix)) revocation_hash_sum_ += hash_difference;
  known->second = value;
  return true;
}

std::uint64_t AdminRecords::get_digest() const { return hash_sum_ >> 16; }

Revocations AdminRecords::make_revocations() const {
  Revocations revocations = combine_revocation_records(revocation_records_);
  if (!revocation_records_.empty()) revocations.digest = revocation_hash_sum_;
  return revocations;
}

}  // namespace sigedge::control
