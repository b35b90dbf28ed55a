#include "store/time_files.h"

#include <absl/strings/numbers.h>

#include "service/log.h"

namespace sigedge::store {
namespace {

constexpr const char* kBoundFileName = "time-bound";
constexpr const char* kRecordTimeName = "record_time_s";
constexpr const char* kPastTimeName = "past_time_s";

}  // namespace

TimeFiles::TimeFiles(const std::string& data_directory)
    : correction_path_(std::filesystem::path(data_directory) / "correct-time"),
      files_(data_directory) {}

StoredTime TimeFiles::load_time() {
  std::error_code error;
  is_correction_ = std::filesystem::exists(correction_path_, error);
  StoredTime time{.is_correction = is_correction_};
  control::NamedValues values = files_.read_values(kBoundFileName).value_or(control::NamedValues());
  std::uint32_t record_time_s = 0;
  std::uint32_t past_time_s = 0;
  if (absl::SimpleAtoi(values[kRecordTimeName], &record_time_s) &&
      absl::SimpleAtoi(values[kPastTimeName], &past_time_s)) {
    time.bound = {ClusterTime(record_time_s * 1s), ClusterTime(past_time_s * 1s)};
  }
  return time;
}

void TimeFiles::save_bound(const TimeBound& bound) {
  files_.write_values(kBoundFileName,
                      {{kRecordTimeName, std::to_string(bound.record_time.time_since_epoch() / 1s)},
                       {kPastTimeName, std::to_string(bound.past_time.time_since_epoch() / 1s)}});
}

void TimeFiles::finish_correction() {
  if (!std::exchange(is_correction_, false)) return;
  service::log_info("cluster time is confirmed; deleting correct-time");
  if (std::error_code error; !std::filesystem::remove(correction_path_, error) && error) {
    service::log_error("cannot delete file",
                       {{"path", correction_path_.string()}, {"error", error.message()}});
  }
}

}  // namespace sigedge::store
