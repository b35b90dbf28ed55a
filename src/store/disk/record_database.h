// The on-disk format, in the subdirectory "records" of a store's data directory.
//
// Each segment is a RocksDB column family that maps a flow ID to its expiry time and sealed
// content. Flow IDs start with their creation slot, so a segment's files barely overlap and are
// never compacted, and expiry deletes whole files. The default column family has the format
// version, the partition map and the digest of each home's records in each bucket.
#pragma once

#include <filesystem>
#include <functional>

#include "store/disk/storage.h"
#include "store/replica/shared_value.h"

namespace rocksdb {
class ColumnFamilyHandle;
class DB;
class Status;
}  // namespace rocksdb

namespace sigedge::store {

struct DatabaseError {
  enum class Kind : std::uint8_t { kOther, kIoError, kDiskFull, kNoDescriptors, kCorrupt };

  Kind kind = Kind::kOther;
  std::string message;
};
template <typename T = void>
using DatabaseResult = Result<T, DatabaseError>;

std::filesystem::path get_database_path(const std::string& data_directory);

// Blocking access to the database. Any number of threads may read while one writes.
class RecordDatabase {
 public:
  enum class Access : std::uint8_t { kReadOnly, kReadWrite };

  // kReadWrite creates a missing database, and fails if another process has it open.
  static DatabaseResult<std::unique_ptr<RecordDatabase>> open(const std::string& data_directory,
                                                              Access access);
  ~RecordDatabase();

  // Also checks that the digests count as many records as the files hold. Call it before writing.
  [[nodiscard]] DatabaseResult<StoredState> load_state() const;
  [[nodiscard]] DatabaseResult<std::vector<std::optional<SealedRecord>>> read_records(
      std::span<const FlowId> flow_ids) const;
  // Visits the records from `first` on, in order, until `visit_record` returns false.
  DatabaseResult<> scan_records(const FlowId& first,
                                const std::function<bool(SealedRecord&)>& visit_record) const;
  // Counts records and digests.
  [[nodiscard]] std::uint64_t estimate_entry_count() const;
  // After an error, the database must be opened again before the next write.
  DatabaseResult<> write_commit(const Commit& commit);

 private:
  using Segments = std::array<std::shared_ptr<rocksdb::ColumnFamilyHandle>, kSegmentCount>;

  explicit RecordDatabase(rocksdb::DB* database);
  rocksdb::Status check_format(Access access);
  rocksdb::Status check_record_counts(const StoredState& state) const;
  rocksdb::Status create_segment(SegmentId segment);
  rocksdb::Status delete_segment(SegmentId segment);
  rocksdb::Status delete_digests(SegmentId segment);
  rocksdb::Status write_batch(const Commit& commit);
  void set_segment(SegmentId segment, rocksdb::ColumnFamilyHandle* handle);

  std::unique_ptr<rocksdb::DB> database_;
  SharedValue<Segments> segments_;
};

}  // namespace sigedge::store
