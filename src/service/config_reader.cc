#include "service/config_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <deque>
#include <filesystem>
#include <map>
#include <set>

#include "base/quote.h"
#include "net/file.h"
#include "net/socket.h"
#include "service/environment.h"

namespace sigedge::service {

struct ConfigDocument;

struct ConfigEntry {
  ConfigDocument& document;
  const toml::node* node;  // Null if the value is absent.
  std::string key_path;    // Such as "event[2].at_s".
  std::uint32_t line;      // Of the value, or of its table if it is absent. 0 for the root.
  bool is_in_milliseconds;
  // The file's string, if it refers to the environment. Errors show it instead of the value.
  const toml::node* reference = nullptr;
  const toml::node* typed_node = nullptr;  // That string's expansion as a TOML value, if it is one.
};

struct ConfigDocument {
  std::filesystem::path directory;
  bool uses_environment = false;
  std::deque<ConfigEntry> entries;
  std::deque<toml::table> expansions;
  std::map<const toml::table*, std::set<std::string, std::less<>>> known_keys;
  std::optional<Error> first_error;
  bool is_first_error_a_missing_key = false;
};

namespace {

// The value of a key with this name never appears in an error.
constexpr std::string_view kSecretKeyName = "secret";

std::string abbreviate_text(std::string_view text) {
  constexpr std::size_t kMaxSize = 200;
  return escape_text(text.substr(0, kMaxSize)) + (text.size() > kMaxSize ? "..." : "");
}

std::string join_key_path(const std::string& table_path, std::string_view key) {
  return (table_path.empty() ? "" : table_path + ".") + abbreviate_text(key);
}

std::string describe_value(const ConfigEntry& entry) {
  const toml::node* const node = entry.reference != nullptr ? entry.reference : entry.node;
  if (node == nullptr) return "missing";
  if (entry.key_path.ends_with(kSecretKeyName)) return "invalid";
  if (const auto* text = node->as_string()) return '"' + abbreviate_text(text->get()) + '"';
  if (const auto* integer = node->as_integer()) return fmt::format("{}", integer->get());
  if (const auto* number = node->as_floating_point()) return fmt::format("{:#}", number->get());
  if (const auto* boolean = node->as_boolean()) return fmt::format("{}", boolean->get());
  if (const auto* array = node->as_array()) return fmt::format("an array of {}", array->size());
  return node->is_table() ? "a table" : "a date or time";
}

// The detail after a colon comes from a parser or resolver, which quotes its input.
std::string remove_quoted_input(std::string_view expected) {
  const std::size_t start = expected.find('"', expected.find(": "));
  if (start == std::string_view::npos) return std::string(expected);
  return fmt::format("{}\"...{}", expected.substr(0, start), expected.substr(expected.rfind('"')));
}

const toml::node* parse_typed_value(ConfigDocument& document, const std::string& text) {
  try {
    const toml::table& table = document.expansions.emplace_back(toml::parse("value = " + text));
    return table.size() == 1 && !table["value"].is_table() ? table.get("value") : nullptr;
  } catch (const toml::parse_error&) {
    return nullptr;
  }
}

// An empty expansion makes the key absent.
void expand_entry(ConfigEntry& entry) {
  const auto* const text = entry.node->as_string();
  if (text == nullptr || text->get().find("${") == std::string::npos) return;
  entry.reference = entry.node;
  const Result<std::string> expanded = expand_environment_variables(text->get());
  if (!expanded) return ConfigValue(entry).reject(expanded.error().message);
  ConfigDocument& document = entry.document;
  entry.typed_node = parse_typed_value(document, *expanded);
  entry.node = expanded->empty()
                   ? nullptr
                   : document.expansions.emplace_back(toml::table{{"", *expanded}}).get("");
}

ConfigValue add_child(const ConfigEntry& parent, const toml::node* node, std::string key_path,
                      bool is_in_milliseconds) {
  ConfigDocument& document = parent.document;
  const bool is_in_file = node != nullptr && parent.reference == nullptr;
  document.entries.push_back({document, node, std::move(key_path),
                              is_in_file ? node->source().begin.line : parent.line,
                              is_in_milliseconds, parent.reference});
  if (is_in_file && document.uses_environment) expand_entry(document.entries.back());
  return ConfigValue(document.entries.back());
}

const toml::node* get_typed_node(const ConfigEntry& entry) {
  return entry.typed_node != nullptr ? entry.typed_node : entry.node;
}

template <typename T>
const auto* get_node_as(const ConfigEntry& entry) {
  const toml::node* node = std::is_same_v<T, std::string> ? entry.node : get_typed_node(entry);
  return node != nullptr ? node->as<T>() : nullptr;
}

std::vector<SocketAddress> resolve_value(const ConfigValue& value, const ConfigEntry& entry) {
  constexpr std::string_view kExpected = R"("HOST:PORT" or "[IPV6]:PORT")";
  const auto* const text = get_node_as<std::string>(entry);
  if (text == nullptr) {
    value.reject(kExpected);
  } else if (auto addresses = net::resolve_addresses(value.read_string())) {
    return *std::move(addresses);
  } else {
    value.reject(fmt::format("a valid address: {}", addresses.error().message));
  }
  return {SocketAddress{}};
}

std::optional<Error> find_unknown_key(ConfigDocument& document) {
  for (const ConfigEntry& entry : document.entries) {
    const toml::table* const table = get_node_as<toml::table>(entry);
    if (table == nullptr) continue;
    const auto& known_keys = document.known_keys[table];
    for (const auto& [key, node] : *table) {
      if (known_keys.contains(key.str())) continue;
      return make_error("line {}: unknown key {}, expected one of: {}", key.source().begin.line,
                        join_key_path(entry.key_path, key.str()), fmt::join(known_keys, ", "));
    }
  }
  return std::nullopt;
}

// A misspelled key is both unknown and missing. After an invalid value, the visitor may have
// skipped valid keys, so none is reported as unknown.
std::optional<Error> select_error(ConfigDocument& document) {
  if (document.first_error && !document.is_first_error_a_missing_key) return document.first_error;
  const std::optional<Error> unknown_key = find_unknown_key(document);
  if (unknown_key && document.first_error) {
    return make_error("{}; {}", document.first_error->message, unknown_key->message);
  }
  return unknown_key ? unknown_key : document.first_error;
}

std::string_view describe_syntax_error(const toml::parse_error& error, std::string_view text) {
  for (std::uint32_t line = 1; line < error.source().begin.line; ++line) {
    text.remove_prefix(text.find('\n') + 1);
  }
  const bool has_secret = text.find(kSecretKeyName) < text.find('\n');
  return has_secret ? "invalid TOML syntax" : error.description();
}

}  // namespace

ConfigValue ConfigValue::operator[](std::string_view key) const {
  const toml::table* const table = get_node_as<toml::table>(*entry_);
  if (table != nullptr) {
    entry_->document.known_keys[table].emplace(key);
  } else if (is_present()) {
    reject("a table");
  }
  return add_child(*entry_, table != nullptr ? table->get(key) : nullptr,
                   join_key_path(entry_->key_path, key), key.ends_with("_ms"));
}

bool ConfigValue::is_present() const { return entry_->node != nullptr; }

bool ConfigValue::is_array() const { return get_node_as<toml::array>(*entry_) != nullptr; }

bool ConfigValue::read_boolean(std::optional<bool> default_value) const {
  if (default_value && !is_present()) return *default_value;
  if (const auto* value = get_node_as<bool>(*entry_)) return value->get();
  reject("true or false");
  return false;
}

std::string ConfigValue::read_string(std::optional<std::string_view> default_value) const {
  if (default_value && !is_present()) return std::string(*default_value);
  const auto* const value = get_node_as<std::string>(*entry_);
  if (value == nullptr || value->get().empty()) {
    reject("a nonempty string");
  } else if (std::any_of(value->get().begin(), value->get().end(), absl::ascii_iscntrl)) {
    reject("a string without control characters");
  } else {
    return value->get();
  }
  return {};
}

std::string ConfigValue::read_name(std::optional<std::string_view> default_value) const {
  constexpr std::size_t kMaxNameSize = 63;
  std::string name = read_string(default_value);
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::strchr("._:-", character) != nullptr;
  };
  if (name.size() > kMaxNameSize || !std::all_of(name.begin(), name.end(), is_allowed)) {
    reject(fmt::format("1 to {} letters, digits and characters of \"._:-\"", kMaxNameSize));
  }
  return name;
}

std::string ConfigValue::read_path(std::optional<std::string_view> default_value) const {
  const std::string path = read_string(default_value);
  return path.empty() ? path : (entry_->document.directory / path).string();
}

std::string ConfigValue::read_secret_path(std::optional<std::string_view> default_value) const {
  std::string path = read_path(default_value);
  std::error_code error;
  if (entry_->reference != nullptr && is_present() && !std::filesystem::exists(path, error)) {
    reject("the path of an existing file, not its content");
  }
  return path;
}

std::int64_t ConfigValue::read_int64(std::int64_t minimum, std::int64_t maximum) const {
  const auto* const value = get_node_as<std::int64_t>(*entry_);
  if (value != nullptr && value->get() >= minimum && value->get() <= maximum) return value->get();
  reject(fmt::format("an integer from {} to {}", minimum, maximum));
  return minimum;
}

double ConfigValue::read_number(double minimum, double maximum,
                                std::optional<double> default_value) const {
  if (default_value && !is_present()) return *default_value;
  const std::optional<double> value =
      is_present() ? get_typed_node(*entry_)->value<double>() : std::nullopt;
  if (value && std::isfinite(*value) && *value >= minimum && *value <= maximum) return *value;
  reject(fmt::format("a number from {} to {}", minimum, maximum));
  return minimum;
}

Duration ConfigValue::read_duration(Duration minimum, Duration maximum,
                                    std::optional<Duration> default_value) const {
  if (default_value && !is_present()) return *default_value;
  const std::chrono::duration<double, std::micro> unit = entry_->is_in_milliseconds ? 1ms : 1s;
  return std::chrono::round<Duration>(unit * read_number(minimum / unit, maximum / unit));
}

SocketAddress ConfigValue::read_address(std::optional<SocketAddress> default_value) const {
  if (default_value && !is_present()) return *default_value;
  return resolve_value(*this, *entry_).front();
}

std::vector<SocketAddress> ConfigValue::read_addresses(std::size_t min_size) const {
  if (is_present() && !is_array()) return resolve_value(*this, *entry_);
  std::vector<SocketAddress> addresses;
  for (const ConfigValue& element : read_array(min_size)) {
    const std::vector<SocketAddress> resolved = resolve_value(element, *element.entry_);
    addresses.insert(addresses.end(), resolved.begin(), resolved.end());
  }
  return addresses;
}

std::size_t ConfigValue::read_choice_index(const std::vector<std::string_view>& names) const {
  if (const auto* value = get_node_as<std::string>(*entry_)) {
    const auto name = std::find(names.begin(), names.end(), value->get());
    if (name != names.end()) return name - names.begin();
  }
  reject(fmt::format("one of \"{}\"", fmt::join(names, "\", \"")));
  return 0;
}

std::vector<ConfigValue> ConfigValue::read_array(std::size_t min_size, std::size_t max_size) const {
  if (min_size == 0 && !is_present()) return {};
  const toml::array* array = get_node_as<toml::array>(*entry_);
  if (array == nullptr || array->size() < min_size || array->size() > max_size) {
    if (min_size == max_size) {
      reject(fmt::format("an array of {}", min_size));
    } else if (max_size != std::numeric_limits<std::size_t>::max()) {
      reject(fmt::format("an array of {} to {}", min_size, max_size));
    } else {
      reject(min_size == 0 ? "an array" : fmt::format("an array of at least {}", min_size));
    }
    array = nullptr;
  }
  const std::size_t size = array != nullptr ? array->size() : min_size;
  std::vector<ConfigValue> elements;
  elements.reserve(size);
  for (std::size_t index = 0; index < size; ++index) {
    elements.push_back(add_child(*entry_, array != nullptr ? array->get(index) : nullptr,
                                 fmt::format("{}[{}]", entry_->key_path, index),
                                 entry_->is_in_milliseconds));
  }
  return elements;
}

void ConfigValue::reject(std::string_view expected) const {
  ConfigDocument& document = entry_->document;
  if (document.first_error) return;
  const std::string location = entry_->line == 0 ? "" : fmt::format("line {}: ", entry_->line);
  document.first_error =
      make_error("{}{} is {}, expected {}", location, entry_->key_path, describe_value(*entry_),
                 entry_->reference != nullptr ? remove_quoted_input(expected) : expected);
  document.is_first_error_a_missing_key = !is_present();
}

Result<> read_config_text(std::string_view text, const std::string& path,
                          const ConfigVisitor& visitor, bool uses_environment) {
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error("cannot load {}: line {}, column {}: {}", path, error.source().begin.line,
                      error.source().begin.column, describe_syntax_error(error, text));
  }
  std::error_code ignored_error;
  ConfigDocument document{std::filesystem::absolute(path, ignored_error).parent_path(),
                          uses_environment};
  document.entries.push_back({document, &root, "", 0, false});
  visitor(ConfigValue(document.entries.front()));
  if (const std::optional<Error> error = select_error(document)) {
    return make_error("cannot load {}: {}", path, error->message);
  }
  return {};
}

Result<> read_config_file(const std::string& path, const ConfigVisitor& visitor) {
  const Result<std::string> text = net::read_text_file(path);
  if (!text) return text.error();
  return read_config_text(*text, path, visitor, /*uses_environment=*/true);
}

}  // namespace sigedge::service
