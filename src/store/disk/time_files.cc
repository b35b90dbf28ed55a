#include "store/disk/time_files.h"

#include <absl/strings/numbers.h>

#include "service/log.h"

namespace sigedge::store {
namespace {

constexpr const char* kFileName = "time-bound";
constexpr const char* kRecordTimeName = "record_time_s";
constexpr const char* kPastTimeName = "past_time_s";
constexpr const char* kGenerationName = "generation";
constexpr std::string_view kSignaturePrefix = "signature/";

}  // namespace

TimeFiles::TimeFiles(const std::string& data_directory)
    : correction_path_(std::filesystem::path(data_directory) / "correct-time"),
      files_(data_directory) {}

StoredTime TimeFiles::load_time() {
  std::error_code error;
  is_correction_ = std::filesystem::exists(correction_path_, error);
  control::NamedValues values = files_.read_values(kFileName).value_or(control::NamedValues());
  const auto read_number = [&](const char* name) {
    std::uint32_t number = 0;
    return absl::SimpleAtoi(values[name], &number) ? number : 0;
  };
  StoredTime time{.record_time = ClusterTime(read_number(kRecordTimeName) * 1s),
                  .past_time = ClusterTime(read_number(kPastTimeName) * 1s),
                  .generation = read_number(kGenerationName),
                  .is_correction = is_correction_};
  for (const auto& [name, value] : values) {
    if (name.starts_with(kSignaturePrefix))
      time.signatures.push_back(
          {name.substr(kSignaturePrefix.size()), copy_bytes(to_byte_view(value))});
  }
  return time;
}

void TimeFiles::save_time(const StoredTime& time) {
  control::NamedValues values{
      {kRecordTimeName, std::to_string(time.record_time.time_since_epoch() / 1s)},
      {kPastTimeName, std::to_string(time.past_time.time_since_epoch() / 1s)},
      {kGenerationName, std::to_string(time.generation)}};
  for (const StoreSignature& signature : time.signatures)
    values[std::string(kSignaturePrefix) + signature.store_name] = to_string_view(signature.value);
  files_.write_values(kFileName, std::move(values), [this, is_correction = time.is_correction] {
    if (is_correction || !is_correction_.exchange(false)) return;
    service::log_info("cluster time is confirmed; deleting correct-time");
    if (std::error_code error; !std::filesystem::remove(correction_path_, error) && error) {
      service::log_error("cannot delete file",
                         {{"path", correction_path_.string()}, {"error", error.message()}});
    }
  });
}

}  // namespace sigedge::store
