#pragma once

#include <algorithm>
#include <set>

#include "control/etcd/records.h"
#include "control/etcd/value_file.h"
#include "protocol/records/revocation_batch.h"
#include "protocol/routing/cell_map.h"

namespace sigedge::control {

// A record's name is its etcd key without the shared prefix. A revocation batch is not in etcd, and
// has an empty name.
inline constexpr std::string_view kExclusionPrefix = "exclusion/";  // Then a node's name.
// Every cell has every cell's list of stores, so that the digests of their records can be equal.
inline constexpr std::string_view kStoreListPrefix = "stores";
// Returns "stores" for cell 0, and "stores/ID" for the others.
std::string make_store_list_name(CellId cell_id);
// The version of the latest revocation, and how many buckets had a batch then. Neither decreases,
// so they reveal a loss on every disk.
inline constexpr std::string_view kRevocationVersionName = "revocation-version";

// The gauge with get_digest() of the records that a node has applied and saved.
inline constexpr std::string_view kRecordDigestMetric = "sigedge_admin_records_digest";

// The records that the administrator has signed, less those that another one supersedes. The result
// of merging copies does not depend on their order. It performs no I/O.
class AdminRecords {
 public:
  struct Record {
    std::string name;
    std::uint64_t version = 0;
    std::shared_ptr<const RevocationBatch> batch;  // Null unless it has revocations.
  };

  explicit AdminRecords(const std::optional<PublicKey>& admin_public_key, CellId cell_id = {})
      : verifier_{admin_public_key}, store_list_name_(make_store_list_name(cell_id)) {}

  // Returns whether `value` was new. A `name` of an unknown kind is skipped.
  Result<bool> merge_value(std::string_view name, std::string_view value);

  // By ID, which is a hash of the name and the value.
  [[nodiscard]] const std::map<std::uint64_t, Record>& get_records() const { return records_; }
  [[nodiscard]] std::string_view get_value(const Record& record) const;
  // The records that have a name.
  [[nodiscard]] const NamedValues& get_values() const { return values_; }
  [[nodiscard]] bool has_batches() const { return records_.size() > values_.size(); }
  // Equal for equal sets of records. It has 48 bits, so that a metric represents it exactly.
  [[nodiscard]] std::uint64_t get_digest() const { return id_sum_ >> 16; }

  [[nodiscard]] const Revocations& get_revocations() const { return revocations_; }
  // The highest that any record has or names.
  [[nodiscard]] std::uint64_t get_revocation_version() const {
    return std::max(merged_version_, announced_.version);
  }
  [[nodiscard]] bool lacks_announced_revocation() const {
    return merged_version_ < announced_.version || count_buckets() < announced_.bucket_count;
  }
  // Counts those that have a batch.
  [[nodiscard]] std::uint32_t count_buckets() const {
    return std::ranges::count_if(revocations_.buckets, std::not_fn(&Revocations::Bucket::empty));
  }
  [[nodiscard]] const std::set<std::string>& get_excluded_names() const { return excluded_names_; }
  [[nodiscard]] bool is_excluded(std::string_view name) const {
    return net::matches_any_node_name(excluded_names_, name);
  }
  // These two are those of `cell_id`.
  [[nodiscard]] const std::string& get_store_list_name() const { return store_list_name_; }
  [[nodiscard]] const std::optional<StoreList>& get_store_list() const { return store_list_; }

 private:
  Result<bool> merge_revocations(std::uint64_t id, std::string_view name, std::string_view value);
  // Adds `record`, unless the one with its name supersedes it.
  bool add_record(std::uint64_t id, const Record& record, std::string_view value);
  void remove_record(std::uint64_t id);

  ValueVerifier verifier_;
  std::string store_list_name_;
  std::map<std::uint64_t, Record> records_;
  NamedValues values_;
  std::uint64_t id_sum_ = 0;
  Revocations revocations_;
  std::uint64_t merged_version_ = 0;
  RevocationRecord announced_;
  std::set<std::string> excluded_names_;
  std::optional<StoreList> store_list_;
};

// Returns the batches without signatures that add `changes` to `revocations`. They also replace
// every batch that has a sibling or no signature, and some with entries that expired by `now_s`.
std::vector<std::string> make_revocation_batches(const Revocations& revocations,
                                                 std::vector<RevocationEntry> changes,
                                                 std::uint32_t now_s);

}  // namespace sigedge::control
