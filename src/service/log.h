// Structured logging to standard error, in logfmt:
//
//   log_warning("trunk closed", {{"gateway", address}, {"error", reason}});
//   time=2027-01-08T02:42:14.123Z level=warning message="trunk closed" gateway=192.0.2.1:7500 ...
//
// `message` is a constant; variable text belongs in fields, which are escaped and truncated. Each
// message is rate-limited separately, and its next line reports the suppressed count. Thread-safe.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/result.h"

namespace sigedge::service {

class ConfigValue;

enum class LogLevel : std::uint8_t { kDebug, kInfo, kWarning, kError };

struct LogField {
  // `field_value` is text, a number, an Error, or has a to_string() overload.
  template <typename T>
  LogField(std::string_view field_key, const T& field_value) : key(field_key) {
    if constexpr (std::is_constructible_v<std::string, T>) {
      value = std::string(field_value);
    } else if constexpr (std::is_arithmetic_v<T>) {
      value = fmt::format("{}", field_value);
    } else if constexpr (std::is_same_v<T, Error>) {
      value = field_value.message;
    } else {
      value = to_string(field_value);
    }
  }

  std::string_view key;
  std::string value;
};
using LogFields = std::initializer_list<LogField>;

// The default is kInfo.
void set_log_level(LogLevel level);
// Reads "debug", "info" (the default), "warning" or "error".
LogLevel read_log_level(const ConfigValue& value);

void log_debug(const char* message, LogFields fields = {});
void log_info(const char* message, LogFields fields = {});
void log_warning(const char* message, LogFields fields = {});
void log_error(const char* message, LogFields fields = {});

}  // namespace sigedge::service
