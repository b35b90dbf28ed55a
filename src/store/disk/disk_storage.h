#pragma once

#include <atomic>

#include "net/loop_thread.h"
#include "store/disk/disk_options.h"
#include "store/disk/recent_records.h"
#include "store/disk/record_database.h"

namespace sigedge::store {

// The Storage of a store process: a RecordDatabase with a thread that commits, and one that reads
// it continually to find damage before a client does. Thread-safe.
class DiskStorage final : public Storage {
 public:
  // `on_commit` runs on the commit thread.
  DiskStorage(DiskOptions options, std::unique_ptr<RecordDatabase> database,
              std::function<void(bool is_durable, Duration elapsed)> on_commit);
  ~DiskStorage() override;

  [[nodiscard]] Result<std::vector<std::optional<SealedRecord>>> read_records(
      std::span<const FlowId> flow_ids) const override;
  // As read_records(), but never waits for the disk. An element is empty unless it is in memory.
  [[nodiscard]] std::vector<std::optional<SealedRecord>> read_resident_records(
      std::span<const FlowId> flow_ids) const;
  [[nodiscard]] Result<std::vector<SealedRecord>> scan_bucket(const FlowId& first,
                                                              std::size_t max_count) const override;
  [[nodiscard]] bool has_read_error() const override { return failed_repeat_count_ > 0; }
  [[nodiscard]] std::uint64_t get_free_byte_count() const override { return free_byte_count_; }
  void start_commit(std::shared_ptr<const Commit> commit) override;

  // Returns the error after which the database must be opened again. Until then every commit fails,
  // and reads continue.
  [[nodiscard]] std::optional<DatabaseError> get_fault() const { return *fault_.get_value(); }
  // A read with an I/O error is repeated every second. Returns the failures in succession.
  [[nodiscard]] int get_failed_repeat_count() const { return failed_repeat_count_; }

 private:
  using Read = std::function<DatabaseResult<>()>;

  bool run_commit(const Commit& commit);
  void scrub_records();
  void repeat_failed_read();
  // `repeat_read` makes the failed read again.
  Error report_read_error(const DatabaseError& error, Read repeat_read) const;
  [[nodiscard]] Read make_scan(const FlowId& first, std::size_t max_count) const;

  DiskOptions options_;
  std::unique_ptr<RecordDatabase> database_;
  std::function<void(bool, Duration)> on_commit_;
  mutable SharedValue<std::optional<DatabaseError>> fault_;
  mutable SharedValue<Read> failed_read_;  // Empty unless a read has had an I/O error.
  std::atomic<int> failed_repeat_count_ = 0;
  std::atomic<std::uint64_t> free_byte_count_ = UINT64_MAX;
  RecentRecords recent_records_;
  FlowId scrub_position_;
  net::LoopThread commit_thread_{"store-commit"};
  net::LoopThread scrub_thread_{"store-scrub"};
  std::optional<net::Timer> scrub_timer_;
};

// Fails if the free space of the data directory is below the reserve, and else returns the excess.
Result<std::uint64_t> check_free_space(const DiskOptions& options);

// Moves the closed database to the subdirectory "quarantine", replacing an earlier one.
Result<> quarantine_database(const std::string& data_directory);

}  // namespace sigedge::store
