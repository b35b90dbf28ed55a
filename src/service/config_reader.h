// A strict, typed reader of TOML files:
//
//   Result<> result = read_config_file(path, [&](const ConfigValue& root) {
//     config.worker_count = root["workers"].read_integer<std::size_t>(1, 64, config.worker_count);
//     config.timeout = root["store"]["timeout_ms"].read_duration(1ms, 10s, config.timeout);
//     for (const ConfigValue& event : root["event"].read_array()) read_event(event);
//   });
#pragma once

#include <algorithm>
#include <concepts>
#include <functional>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/socket_address.h"
#include "base/time.h"

namespace sigedge::service {

struct ConfigEntry;

// A table, array or scalar, which may be absent. It is valid during read_config_file().
//
// A key is required unless the read has a `default_value`. Ranges are inclusive. A failed read
// records the file's error and returns a placeholder within the range, so callers check nothing.
class ConfigValue {
 public:
  explicit ConfigValue(const ConfigEntry& entry) : entry_(&entry) {}

  // Returns a member of this table, and marks `key` as known. An absent table is empty.
  ConfigValue operator[](std::string_view key) const;

  [[nodiscard]] bool is_present() const;
  [[nodiscard]] bool is_array() const;

  [[nodiscard]] bool read_boolean(std::optional<bool> default_value = {}) const;
  // Rejects an empty string and control characters.
  [[nodiscard]] std::string read_string(std::optional<std::string_view> default_value = {}) const;
  // A node or zone name: 1 to 63 letters, digits and characters of "._:-".
  [[nodiscard]] std::string read_name(std::optional<std::string_view> default_value = {}) const;
  // Resolves a relative path, including a nonempty `default_value`, against the file's directory.
  [[nodiscard]] std::string read_path(std::optional<std::string_view> default_value = {}) const;
  // The same for a file with a secret. A variable may hold the secret itself by mistake, which a
  // later error about the file would print.
  [[nodiscard]] std::string read_secret_path(
      std::optional<std::string_view> default_value = {}) const;

  template <std::integral T>
  [[nodiscard]] T read_integer(T minimum, T maximum,
                               std::optional<std::type_identity_t<T>> default_value = {}) const {
    if (default_value && !is_present()) return *default_value;
    constexpr std::int64_t kLimit = std::numeric_limits<std::int64_t>::max();
    return static_cast<T>(
        read_int64(static_cast<std::int64_t>(minimum),
                   std::cmp_less(maximum, kLimit) ? static_cast<std::int64_t>(maximum) : kLimit));
  }
  // Accepts an integer or a finite float.
  [[nodiscard]] double read_number(double minimum, double maximum,
                                   std::optional<double> default_value = {}) const;
  // A possibly fractional number of milliseconds if the key ends in "_ms", and otherwise of
  // seconds. An array element has the unit of its array.
  [[nodiscard]] Duration read_duration(Duration minimum, Duration maximum,
                                       std::optional<Duration> default_value = {}) const;

  // "HOST:PORT". A host name is resolved now, to its first address.
  [[nodiscard]] SocketAddress read_address(std::optional<SocketAddress> default_value = {}) const;
  // One "HOST:PORT" or an array of them. Returns every address of each host.
  [[nodiscard]] std::vector<SocketAddress> read_addresses(std::size_t min_size = 1) const;

  template <typename T>
  [[nodiscard]] T read_enum(const std::vector<std::pair<std::string_view, T>>& choices,
                            std::optional<std::type_identity_t<T>> default_value = {}) const {
    if (default_value && !is_present()) return *default_value;
    std::vector<std::string_view> names(choices.size());
    std::transform(choices.begin(), choices.end(), names.begin(),
                   [](const auto& choice) { return choice.first; });
    return choices[read_choice_index(names)].second;
  }

  // Returns the elements of an array or an array of tables: always `min_size` to `max_size` values.
  // The key is required if `min_size` is positive.
  [[nodiscard]] std::vector<ConfigValue> read_array(
      std::size_t min_size = 0,
      std::size_t max_size = std::numeric_limits<std::size_t>::max()) const;

  // Records the error "line N: KEY is VALUE, expected `expected`", for the caller's own checks.
  void reject(std::string_view expected) const;

 private:
  [[nodiscard]] std::int64_t read_int64(std::int64_t minimum, std::int64_t maximum) const;
  [[nodiscard]] std::size_t read_choice_index(const std::vector<std::string_view>& names) const;

  const ConfigEntry* entry_;
};

using ConfigVisitor = std::function<void(const ConfigValue& root)>;

// Parses the file and invokes `visitor`. Returns the first error; a key that `visitor` did not look
// up is an error. Strings may refer to the environment (service/environment.h). A read of another
// type parses the expansion as TOML.
Result<> read_config_file(const std::string& path, const ConfigVisitor& visitor);
// The same for `text`, as if it were the contents of `path`.
Result<> read_config_text(std::string_view text, const std::string& path,
                          const ConfigVisitor& visitor, bool uses_environment = false);

}  // namespace sigedge::service
