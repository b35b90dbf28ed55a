#include "store/disk/disk_storage.h"

#include "service/log.h"

namespace sigedge::store {
namespace {

// A scrub takes at most half of the records' default lifetime.
constexpr Duration kMaxScrubDuration = 3h;
constexpr std::uint64_t kMinScrubbedRecordsPerSecond = 1024;
constexpr std::uintmax_t kMaxReserveDivisor = 20;

std::filesystem::path get_quarantine_path(const std::string& data_directory) {
  return std::filesystem::path(data_directory) / "quarantine";
}

// As check_free_space(), but first deletes a quarantined database if its space is needed.
Result<std::uint64_t> reclaim_free_space(const DiskOptions& options) {
  if (auto free_byte_count = check_free_space(options)) return free_byte_count;
  std::error_code error;
  if (std::filesystem::remove_all(get_quarantine_path(options.data_directory), error) > 0 &&
      !error) {
    service::log_warning("deleted the quarantined database to free disk space");
  }
  return check_free_space(options);
}

}  // namespace

DiskStorage::DiskStorage(DiskOptions options, std::unique_ptr<RecordDatabase> database,
                         std::function<void(bool, Duration)> on_commit)
    : options_(std::move(options)),
      database_(std::move(database)),
      on_commit_(std::move(on_commit)) {
  scrub_thread_.run_and_wait([this] {
    scrub_timer_.emplace(scrub_thread_.get_loop(), [this] { scrub_records(); }).start_periodic(1s);
  });
}

DiskStorage::~DiskStorage() { scrub_thread_.stop(); }

Result<std::vector<std::optional<SealedRecord>>> DiskStorage::read_records(
    std::span<const FlowId> flow_ids) const {
  auto records = database_->read_records(flow_ids);
  if (records) return *std::move(records);
  return report_read_error(records.error(),
                           [this, ids = std::vector(flow_ids.begin(), flow_ids.end())] {
                             const auto repeated = database_->read_records(ids);
                             return repeated ? DatabaseResult<>() : repeated.error();
                           });
}

std::vector<std::optional<SealedRecord>> DiskStorage::read_resident_records(
    std::span<const FlowId> flow_ids) const {
  return recent_records_.find_records(flow_ids);
}

Result<std::vector<SealedRecord>> DiskStorage::scan_bucket(const FlowId& first,
                                                           std::size_t max_count) const {
  std::vector<SealedRecord> records;
  const DatabaseResult<> scanned = database_->scan_records(first, [&](SealedRecord& record) {
    if (get_bucket(record.flow_id) != get_bucket(first)) return false;
    records.push_back(std::move(record));
    return records.size() < max_count;
  });
  if (!scanned) return report_read_error(scanned.error(), make_scan(first, max_count));
  return records;
}

void DiskStorage::start_commit(std::shared_ptr<const Commit> commit) {
  commit_thread_.get_loop().post([this, commit = std::move(commit)] {
    const MonotonicTime started_at = net::read_monotonic_time();
    const bool is_durable = run_commit(*commit);
    if (is_durable) recent_records_.add_commit(commit);
    on_commit_(is_durable, net::read_monotonic_time() - started_at);
  });
}

bool DiskStorage::run_commit(const Commit& commit) {
  if (get_fault()) return false;
  const Result<std::uint64_t> free_byte_count = reclaim_free_space(options_);
  free_byte_count_ = free_byte_count ? *free_byte_count : 0;
  if (!free_byte_count && !commit.is_maintenance()) {
    service::log_warning("store refuses writes", {{"error", free_byte_count.error()}});
    return false;
  }
  const DatabaseResult<> written = database_->write_commit(commit);
  if (written) return true;
  service::log_error("commit failed", {{"error", written.error().message}});
  fault_.set_value(written.error());
  return false;
}

void DiskStorage::scrub_records() {
  repeat_failed_read();
  const std::uint64_t max_count = std::max(
      kMinScrubbedRecordsPerSecond, database_->estimate_entry_count() / (kMaxScrubDuration / 1s));
  std::size_t record_count = 0;
  const FlowId first = std::exchange(scrub_position_, {});
  const DatabaseResult<> scanned = database_->scan_records(first, [&](const SealedRecord& record) {
    if (++record_count <= max_count) return true;
    scrub_position_ = record.flow_id;
    return false;
  });
  if (!scanned) report_read_error(scanned.error(), make_scan(first, record_count + 1));
}

void DiskStorage::repeat_failed_read() {
  const std::shared_ptr<const Read> read = failed_read_.get_value();
  if (!*read) return;
  const DatabaseResult<> result = (*read)();
  if (result) {
    failed_read_.set_value({});
    failed_repeat_count_ = 0;
  } else if (result.error().kind != DatabaseError::Kind::kNoDescriptors) {
    ++failed_repeat_count_;
  }
}

Error DiskStorage::report_read_error(const DatabaseError& error, Read repeat_read) const {
  if (error.kind == DatabaseError::Kind::kCorrupt) {
    fault_.set_value(error);
  } else if (!*failed_read_.get_value()) {
    service::log_error("read failed", {{"error", error.message}});
    failed_read_.set_value(std::move(repeat_read));
  }
  return {error.message};
}

DiskStorage::Read DiskStorage::make_scan(const FlowId& first, std::size_t max_count) const {
  return [=, this] {
    std::size_t count = 0;
    return database_->scan_records(first, [&](const SealedRecord&) { return ++count < max_count; });
  };
}

Result<std::uint64_t> check_free_space(const DiskOptions& options) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(options.data_directory, error);
  if (error) return make_error("cannot examine {}: {}", options.data_directory, error.message());
  const std::uintmax_t reserve =
      std::min(options.min_free_bytes, space.capacity / kMaxReserveDivisor);
  if (space.available > reserve) return space.available - reserve;
  return make_error("data_directory {} has {} free bytes, expected more than {}",
                    options.data_directory, space.available, reserve);
}

Result<> quarantine_database(const std::string& data_directory) {
  const std::filesystem::path path = get_database_path(data_directory);
  const std::filesystem::path quarantine_path = get_quarantine_path(data_directory);
  std::error_code error;
  std::filesystem::remove_all(quarantine_path, error);
  if (!error) std::filesystem::rename(path, quarantine_path, error);
  if (!error) return {};
  return make_error("cannot move {} to {}: {}", path.string(), quarantine_path.string(),
                    error.message());
}

}  // namespace sigedge::store
