#include "control/revocations/admin_records.h"

#include <algorithm>

#include "base/byte_io.h"
#include "control/revocations/legacy_records.h"

namespace sigedge::control {
namespace {

std::uint64_t make_record_id(std::string_view name, std::string_view value) {
  const Digest digest = compute_sha256({compute_sha256({to_byte_view(name)}), to_byte_view(value)});
  return ByteReader(digest).read_u64();
}

}  // namespace

std::string make_store_list_name(CellId cell_id) {
  if (cell_id == CellId{}) return std::string(kStoreListPrefix);
  return fmt::format("{}/{}", kStoreListPrefix, static_cast<int>(cell_id));
}

Result<bool> AdminRecords::merge_value(std::string_view name, std::string_view value) {
  // An exclusion cannot be undone, so an unverified one never counts.
  const bool is_exclusion = name.starts_with(kExclusionPrefix) && verifier_.requires_signatures();
  const bool has_revocations = name.empty() || name.starts_with(kLegacyRevocationPrefix);
  const bool is_store_list = name.starts_with(kStoreListPrefix);
  if (!is_exclusion && !has_revocations && !is_store_list && name != kRevocationVersionName)
    return false;
  const std::uint64_t id = make_record_id(name, value);
  if (records_.contains(id)) return false;
  if (has_revocations) return merge_revocations(id, name, value);
  const Result<std::string> object = verifier_.verify_admin_value(name, value);
  if (!object) return object.error();

  if (is_exclusion) {
    excluded_names_.emplace(name.substr(kExclusionPrefix.size()));
    return add_record(id, {std::string(name)}, value);
  }
  if (is_store_list) {
    Result<StoreList> list = decode_store_list_record(*object);
    if (!list) return list.error();
    if (!add_record(id, {std::string(name), list->version}, value)) return false;
    if (name == store_list_name_) store_list_ = *std::move(list);
    return true;
  }
  const Result<RevocationRecord> record = decode_revocation_record(*object);
  if (!record) return record.error();
  if (!add_record(id, {std::string(name), record->version}, value)) return false;
  announced_ = *record;
  return true;
}

Result<bool> AdminRecords::merge_revocations(std::uint64_t id, std::string_view name,
                                             std::string_view value) {
  Record record{std::string(name)};
  Result<std::string> bytes =
      name.empty() ? std::string(value) : convert_legacy_record(name, value, record.version);
  if (!bytes) return bytes.error();
  const auto batch = RevocationBatch::parse(*std::move(bytes), id, name.empty());
  if (!batch) return batch.error();
  record.batch = *batch;

  // A converted record covers none, because nodes of its release keep them all.
  const auto covers = [](const auto& left, const auto& right) {
    return left->has_signature && left->covers(*right);
  };
  const Revocations::Bucket& bucket = revocations_.buckets[record.batch->bucket_index];
  if (std::ranges::any_of(bucket, [&](const auto& known) { return covers(known, *batch); }))
    return false;
  if (name.empty()) {
    if (Result<> verified = verifier_.verify_admin_bytes(value); !verified) return verified.error();
    for (const auto& known : Revocations::Bucket(bucket)) {
      if (covers(*batch, known)) remove_record(known->id);
    }
  } else if (const auto verified = verifier_.verify_admin_value(name, value); !verified) {
    return verified.error();
  }
  return add_record(id, record, value);
}

bool AdminRecords::add_record(std::uint64_t id, const Record& record, std::string_view value) {
  if (const auto known = values_.find(record.name); known != values_.end()) {
    // The order is total, so that all nodes choose the same value.
    const std::string_view known_value = known->second;
    const std::uint64_t known_id = make_record_id(record.name, known_value);
    if (std::tuple(has_signature(value), record.version, value) <
        std::tuple(has_signature(known_value), records_.at(known_id).version, known_value)) {
      return false;
    }
    remove_record(known_id);
  }
  if (!record.name.empty()) values_.emplace(record.name, value);
  records_.emplace(id, record);
  id_sum_ += id;
  if (record.batch) {
    revocations_.buckets[record.batch->bucket_index].push_back(record.batch);
    revocations_.digest += id;
    merged_version_ = std::max({merged_version_, record.version, record.batch->max_version});
  }
  return true;
}

void AdminRecords::remove_record(std::uint64_t id) {
  const Record record = std::move(records_.extract(id).mapped());
  values_.erase(record.name);
  id_sum_ -= id;
  if (record.batch) {
    std::erase(revocations_.buckets[record.batch->bucket_index], record.batch);
    revocations_.digest -= id;
  }
}

std::string_view AdminRecords::get_value(const Record& record) const {
  return record.name.empty() ? record.batch->bytes : values_.at(record.name);
}

std::vector<std::string> make_revocation_batches(const Revocations& revocations,
                                                 std::vector<RevocationEntry> changes,
                                                 std::uint32_t now_s) {
  constexpr std::size_t kMaxPrunedBucketCount = 8;  // It bounds the cost of a small change.
  join_entries(changes);
  std::vector<std::string> batches;
  std::size_t pruned_count = 0;
  auto change = changes.begin();
  for (std::size_t index = 0; index < revocations.buckets.size(); ++index) {
    const Revocations::Bucket& bucket = revocations.buckets[index];
    const auto has_change = [&] { return change != changes.end() && change->identity[0] == index; };
    const auto needs_rewrite = [&](const auto& batch) {
      return bucket.size() > 1 || !batch->has_signature ||
             (batch->min_expiry_s <= now_s && pruned_count++ < kMaxPrunedBucketCount);
    };
    if (!has_change() && std::ranges::none_of(bucket, needs_rewrite)) continue;

    std::vector<RevocationEntry> entries;
    std::uint32_t cutoff_s = 0;
    for (const auto& batch : bucket) {
      batch->append_entries({}, entries);
      cutoff_s = std::max(cutoff_s, batch->cutoff_s);
    }
    for (const RevocationEntry& entry : entries) {
      if (entry.expiry_s <= now_s) cutoff_s = std::max(cutoff_s, entry.expiry_s);
    }
    std::erase_if(entries, [&](const auto& entry) { return entry.expiry_s <= cutoff_s; });
    // A change takes effect even if a wrong clock has set the cutoff.
    for (; has_change(); ++change) {
      entries.push_back(*change);
      entries.back().expiry_s = std::max(change->expiry_s, cutoff_s + 1);
    }
    join_entries(entries);
    batches.push_back(RevocationBatch::encode(index, entries, cutoff_s));
  }
  return batches;
}

}  // namespace sigedge::control
