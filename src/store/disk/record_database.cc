#include "store/disk/record_database.h"

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>

#include "protocol/limits.h"
#include "service/log.h"

namespace sigedge::store {
namespace {

constexpr std::string_view kDiskFormatVersion = "1";
constexpr std::string_view kFormatKey = "format";
constexpr std::string_view kMapKey = "map";
// It also bounds the log, which a restart replays. A smaller one adds files that reads search.
constexpr std::size_t kWriteBufferSize = std::size_t{32} << 20;
constexpr std::size_t kDigestKeySize = 4;
constexpr std::uint32_t kBucketCount = kSegmentCount * kBucketsPerSegment;
constexpr std::size_t kSlotAndShardSize = 3;  // The prefix of a flow ID.

rocksdb::Slice to_slice(ByteView bytes) { return to_string_view(bytes); }
ByteView from_slice(const rocksdb::Slice& slice) { return to_byte_view(slice.ToStringView()); }
std::string make_segment_name(SegmentId segment) { return fmt::format("segment-{}", segment); }

// These keys start with a byte of at most 16, and so precede kFormatKey and kMapKey.
ByteArray<kDigestKeySize> make_digest_key(CellId home, BucketId bucket) {
  ByteArray<kDigestKeySize> key;
  ByteWriter(key).write_u32(static_cast<std::uint32_t>(home) * kBucketCount + bucket);
  return key;
}

SealedRecord decode_stored_record(const FlowId& flow_id, const rocksdb::Slice& value) {
  ByteReader reader(from_slice(value));
  return {flow_id, reader.read_time(), copy_bytes(reader.read_remaining())};
}

// RocksDB has no status code for this, and can wrap it in a corruption, but keeps the text of
// errno.
bool has_error_number(const rocksdb::Status& status, int error_number) {
  return status.ToString().find(std::generic_category().message(error_number)) != std::string::npos;
}

// A failed system call proves no damage, unless it shows that a file is missing.
bool has_wrapped_io_error(const rocksdb::Status& status) {
  return status.IsCorruption() && status.ToString().find("IO error: ") != std::string::npos &&
         !has_error_number(status, ENOENT);
}

DatabaseError::Kind classify_status(const rocksdb::Status& status) {
  using enum DatabaseError::Kind;
  if (has_error_number(status, EMFILE)) return kNoDescriptors;
  if (has_error_number(status, EIO)) return kIoError;
  if (has_wrapped_io_error(status)) return kOther;
  if (status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound()) return kCorrupt;
  return status.IsNoSpace() ? kDiskFull : kOther;
}

DatabaseError make_database_error(std::string_view operation, const rocksdb::Status& status) {
  return {classify_status(status), fmt::format("cannot {}: {}", operation, status.ToString())};
}

// RocksDB's own logger writes into the data directory, and aborts the process when that is full.
class DatabaseLogger final : public rocksdb::Logger {
 public:
  DatabaseLogger() : Logger(rocksdb::WARN_LEVEL) {}

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 512> text{};
    if (std::vsnprintf(text.data(), text.size(), format, arguments) < 0) return;
    service::log_warning("RocksDB reports a problem", {{"text", text.data()}});
  }
};

rocksdb::WriteOptions make_synced_write_options() {
  rocksdb::WriteOptions options;
  options.sync = true;
  return options;
}

rocksdb::DBOptions make_database_options() {
  rocksdb::DBOptions options;
  options.create_if_missing = true;
  options.max_total_wal_size = kWriteBufferSize;
  options.allow_fallocate = false;
  // Writing a flushed file out in steps keeps it from delaying the log's syncs.
  options.bytes_per_sync = std::size_t{1} << 20;
  options.avoid_unnecessary_blocking_io = true;
  options.info_log = std::make_shared<DatabaseLogger>();
  options.max_manifest_file_size = std::size_t{4} << 20;
  return options;
}

rocksdb::ColumnFamilyOptions make_family_options(bool is_segment) {
  rocksdb::BlockBasedTableOptions table;
  // A proxy reads a record once, so a cache above the kernel's would rarely hit.
  table.no_block_cache = true;
  table.block_align = true;  // A read then needs one page instead of two.
  table.index_block_restart_interval = 8;
  table.checksum = rocksdb::kXXH3;
  rocksdb::ColumnFamilyOptions options;
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = kWriteBufferSize;
  options.max_write_buffer_number = 4;
  // Only digests are compacted, and only the files with the latest slots are rewritten.
  options.target_file_size_base = std::size_t{1} << 20;
  if (is_segment) {
    // An insertion searches the skip list from the previous key with its prefix. A family with
    // range deletions must not do this, because RocksDB 7.8 shares the hints between their lists.
    options.memtable_insert_with_hint_prefix_extractor.reset(
        rocksdb::NewFixedPrefixTransform(kSlotAndShardSize));
    table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    options.disable_auto_compactions = true;
    options.memtable_whole_key_filtering = true;
    options.memtable_prefix_bloom_size_ratio = 0.01;
  }
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

}  // namespace

std::filesystem::path get_database_path(const std::string& data_directory) {
  return std::filesystem::path(data_directory) / "records";
}

RecordDatabase::RecordDatabase(rocksdb::DB* database) : database_(database) {}
RecordDatabase::~RecordDatabase() = default;

DatabaseResult<std::unique_ptr<RecordDatabase>> RecordDatabase::open(
    const std::string& data_directory, Access access) {
  const std::string path = get_database_path(data_directory);
  std::error_code error;
  if (access == Access::kReadWrite) std::filesystem::create_directories(path, error);
  if (error) {
    const bool is_full = error == std::errc::no_space_on_device;
    return DatabaseError{is_full ? DatabaseError::Kind::kDiskFull : DatabaseError::Kind::kOther,
                         fmt::format("cannot create {}: {}", path, error.message())};
  }
  const rocksdb::DBOptions options = make_database_options();
  std::vector<std::string> names;
  // Open() reports the same error, after it has checked that no other process holds the lock.
  if (const auto listed = rocksdb::DB::ListColumnFamilies(options, path, &names); !listed.ok()) {
    if (has_error_number(listed, EMFILE) || has_error_number(listed, EIO))
      return make_database_error("open " + path, listed);
    names = {rocksdb::kDefaultColumnFamilyName};
  }
  std::vector<rocksdb::ColumnFamilyDescriptor> families;
  families.reserve(names.size());
  for (const std::string& name : names) {
    families.emplace_back(name, make_family_options(name != rocksdb::kDefaultColumnFamilyName));
  }

  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  rocksdb::DB* opened = nullptr;
  rocksdb::Status status =
      access == Access::kReadOnly
          ? rocksdb::DB::OpenForReadOnly(options, path, families, &handles, &opened)
          : rocksdb::DB::Open(options, path, families, &handles, &opened);
  if (!status.ok()) return make_database_error("open " + path, status);

  std::unique_ptr<RecordDatabase> database(new RecordDatabase(opened));
  Segments segments;
  for (rocksdb::ColumnFamilyHandle* handle : handles) {
    const std::shared_ptr<rocksdb::ColumnFamilyHandle> owned_handle(handle);
    for (SegmentId segment = 0; segment < kSegmentCount; ++segment) {
      if (handle->GetName() == make_segment_name(segment)) segments[segment] = owned_handle;
    }
  }
  database->segments_.set_value(std::move(segments));
  status = database->check_format(access);
  if (!status.ok()) return make_database_error("open " + path, status);
  return database;
}

DatabaseResult<StoredState> RecordDatabase::load_state() const {
  const std::shared_ptr<const Segments> segments = segments_.get_value();
  StoredState state;
  const std::unique_ptr<rocksdb::Iterator> entry(database_->NewIterator({}));
  for (entry->SeekToFirst(); entry->Valid(); entry->Next()) {
    ByteReader value(from_slice(entry->value()));
    if (entry->key() == kMapKey) {
      Result<PartitionMap> map = decode_partition_map(value.read_remaining());
      if (!map) return DatabaseError{.message = map.error().message};
      state.map = std::make_shared<const PartitionMap>(*std::move(map));
    } else if (entry->key() != kFormatKey) {
      const std::uint32_t number = ByteReader(from_slice(entry->key())).read_u32();
      const HomeBucket key{static_cast<CellId>(number / kBucketCount), number % kBucketCount};
      // A crash in delete_segment() leaves digests without a segment.
      if (!(*segments)[key.bucket / kBucketsPerSegment]) continue;
      state.digests.emplace_hint(
          state.digests.end(), key,
          RangeDigest{value.read_u64(), value.read_u64(), value.read_time()});
    }
  }
  const rocksdb::Status status =
      entry->status().ok() ? check_record_counts(state) : entry->status();
  if (!status.ok()) return make_database_error("load " + database_->GetName(), status);
  return state;
}

DatabaseResult<std::vector<std::optional<SealedRecord>>> RecordDatabase::read_records(
    std::span<const FlowId> flow_ids) const {
  const std::shared_ptr<const Segments> segments = segments_.get_value();
  const rocksdb::ReadOptions options;
  std::vector<std::optional<SealedRecord>> records(flow_ids.size());
  for (std::size_t index = 0; index < flow_ids.size(); ++index) {
    const FlowId& flow_id = flow_ids[index];
    const auto& segment = (*segments)[get_segment(flow_id)];
    if (!segment) continue;
    rocksdb::PinnableSlice value;
    const auto status = database_->Get(options, segment.get(), to_slice(flow_id.bytes), &value);
    if (status.IsNotFound()) continue;
    if (!status.ok()) return make_database_error("read a record", status);
    records[index] = decode_stored_record(flow_id, value);
  }
  return records;
}

DatabaseResult<> RecordDatabase::scan_records(
    const FlowId& first, const std::function<bool(SealedRecord&)>& visit_record) const {
  const std::shared_ptr<const Segments> segments = segments_.get_value();
  for (const auto& segment : std::span(*segments).subspan(get_segment(first))) {
    if (!segment) continue;
    const std::unique_ptr<rocksdb::Iterator> entry(database_->NewIterator({}, segment.get()));
    for (entry->Seek(to_slice(first.bytes)); entry->Valid(); entry->Next()) {
      const FlowId flow_id{copy_prefix<FlowId::kSize>(from_slice(entry->key()))};
      SealedRecord record = decode_stored_record(flow_id, entry->value());
      if (!visit_record(record)) return {};
    }
    if (!entry->status().ok()) return make_database_error("scan records", entry->status());
  }
  return {};
}

std::uint64_t RecordDatabase::estimate_entry_count() const {
  std::uint64_t count = 0;
  database_->GetAggregatedIntProperty(rocksdb::DB::Properties::kEstimateNumKeys, &count);
  return count;
}

DatabaseResult<> RecordDatabase::write_commit(const Commit& commit) {
  const rocksdb::Status status =
      commit.expired_segment ? delete_segment(*commit.expired_segment) : write_batch(commit);
  if (!status.ok()) return make_database_error("write to " + database_->GetName(), status);
  return {};
}

rocksdb::Status RecordDatabase::check_format(Access access) {
  std::string version;
  rocksdb::Status status = database_->Get({}, kFormatKey, &version);
  if (status.IsNotFound()) {
    if (access == Access::kReadOnly) return rocksdb::Status::OK();
    return database_->Put(make_synced_write_options(), kFormatKey, kDiskFormatVersion);
  }
  if (!status.ok() || version == kDiskFormatVersion) return status;
  return rocksdb::Status::NotSupported(
      fmt::format("disk format version is {}, expected {}", version, kDiskFormatVersion));
}

// RocksDB accepts a truncated manifest. A digest that outlived its records would hide their loss
// from every sync.
rocksdb::Status RecordDatabase::check_record_counts(const StoredState& state) const {
  std::array<std::uint64_t, kSegmentCount> expected_counts{};
  for (const auto& [key, digest] : state.digests) {
    expected_counts[key.bucket / kBucketsPerSegment] += digest.record_count;
  }
  const std::shared_ptr<const Segments> segments = segments_.get_value();
  for (SegmentId segment = 0; segment < kSegmentCount; ++segment) {
    if (!(*segments)[segment]) continue;
    rocksdb::TablePropertiesCollection files;
    auto status = database_->GetPropertiesOfAllTables((*segments)[segment].get(), &files);
    if (!status.ok()) return status;
    std::uint64_t record_count = 0;
    for (const auto& [name, properties] : files) record_count += properties->num_entries;
    if (record_count != expected_counts[segment]) {
      return rocksdb::Status::Corruption(fmt::format("segment {} has {} records, expected {}",
                                                     segment, record_count,
                                                     expected_counts[segment]));
    }
  }
  return rocksdb::Status::OK();
}

rocksdb::Status RecordDatabase::create_segment(SegmentId segment) {
  rocksdb::Status status = delete_digests(segment);
  if (!status.ok()) return status;
  rocksdb::ColumnFamilyHandle* handle = nullptr;
  status =
      database_->CreateColumnFamily(make_family_options(true), make_segment_name(segment), &handle);
  set_segment(segment, handle);
  return status;
}

rocksdb::Status RecordDatabase::delete_segment(SegmentId segment) {
  rocksdb::Status status = database_->DropColumnFamily((*segments_.get_value())[segment].get());
  if (!status.ok()) return status;
  set_segment(segment, nullptr);
  return delete_digests(segment);
}

rocksdb::Status RecordDatabase::delete_digests(SegmentId segment) {
  rocksdb::WriteBatch batch;
  for (std::size_t index = 0; index < kMaxCellCount; ++index) {
    const auto home = static_cast<CellId>(index);
    batch.DeleteRange(to_slice(make_digest_key(home, segment * kBucketsPerSegment)),
                      to_slice(make_digest_key(home, (segment + 1) * kBucketsPerSegment)));
  }
  return database_->Write(make_synced_write_options(), &batch);
}

rocksdb::Status RecordDatabase::write_batch(const Commit& commit) {
  rocksdb::WriteBatch batch;
  std::shared_ptr<const Segments> segments = segments_.get_value();
  ByteArray<kMaxRecordSize> buffer;
  for (const SealedRecord& record : commit.records) {
    const SegmentId segment = get_segment(record.flow_id);
    if (!(*segments)[segment]) {
      if (rocksdb::Status status = create_segment(segment); !status.ok()) return status;
      segments = segments_.get_value();
    }
    ByteWriter value(buffer);
    value.write_time(record.expires_at);
    value.write_bytes(record.content);
    batch.Put((*segments)[segment].get(), to_slice(record.flow_id.bytes),
              to_slice(value.get_written()));
  }
  for (const auto& [key, digest] : commit.digests) {
    ByteWriter value(buffer);
    value.write_u64(digest.record_count);
    value.write_u64(digest.hash_sum);
    value.write_time(digest.max_expires_at);
    batch.Put(to_slice(make_digest_key(key.home, key.bucket)), to_slice(value.get_written()));
  }
  if (commit.map) batch.Put(kMapKey, to_slice(encode_partition_map(*commit.map)));
  return database_->Write(make_synced_write_options(), &batch);
}

void RecordDatabase::set_segment(SegmentId segment, rocksdb::ColumnFamilyHandle* handle) {
  Segments segments = *segments_.get_value();
  segments[segment].reset(handle);
  segments_.set_value(std::move(segments));
}

}  // namespace sigedge::store
