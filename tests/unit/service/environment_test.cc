#include <gmock/gmock.h>

#include <cstdlib>

#include "service/config_reader.h"

namespace sigedge::service {
namespace {

using testing::HasSubstr;
using testing::Not;

class EnvironmentTest : public testing::Test {
 protected:
  ~EnvironmentTest() override { set_variable(nullptr); }

  // NOLINTBEGIN(concurrency-mt-unsafe)
  static void set_variable(const char* value) {
    value != nullptr ? setenv("SIGEDGE_X", value, 1) : unsetenv("SIGEDGE_X");
  }
  // NOLINTEND(concurrency-mt-unsafe)

  // Returns the error, or the empty string.
  static std::string read_value(std::string_view text, const ConfigVisitor& visitor) {
    const Result<> result = read_config_text(
        fmt::format("\nkey = {}", text), "a.toml",
        [&](const ConfigValue& root) { visitor(root["key"]); }, /*uses_environment=*/true);
    return result ? "" : result.error().message;
  }
  static std::string read_string(std::string_view text) {
    std::string value;
    const std::string error =
        read_value(text, [&](const ConfigValue& key) { value = key.read_string("absent"); });
    return error.empty() ? value : error;
  }
};

TEST_F(EnvironmentTest, ExpandsReferencesOnceAndKeepsOtherText) {
  set_variable("a\"${HOME}$");
  EXPECT_EQ(read_string("'<${SIGEDGE_X}${SIGEDGE_X:-b}>'"), "<a\"${HOME}$a\"${HOME}$>");
  EXPECT_EQ(read_string("'$SIGEDGE_X $$ $${SIGEDGE_X} }'"), "$SIGEDGE_X $$ ${SIGEDGE_X} }");
  set_variable("10");
  EXPECT_EQ(read_string("'${SIGEDGE_X}'"), "10");
}

TEST_F(EnvironmentTest, UnsetOrEmptyVariableNeedsADefault) {
  for (const char* value : {"", static_cast<const char*>(nullptr)}) {
    set_variable(value);
    EXPECT_EQ(read_string("'${SIGEDGE_X:-[::1]:80}'"), "[::1]:80");
    EXPECT_EQ(read_string("'${SIGEDGE_X:-}'"), "absent");
    EXPECT_EQ(read_string("'a${SIGEDGE_X}'"),
              fmt::format("cannot load a.toml: line 2: key is \"a${{SIGEDGE_X}}\", expected a "
                          "value in the environment variable SIGEDGE_X, which is {}",
                          value == nullptr ? "not set" : "empty"));
  }
}

TEST_F(EnvironmentTest, RejectsAMalformedReference) {
  for (const char* text : {"'${'", "'${}'", "'${A B}'", "'${A-b}'", "'${A:-${B}}'", "'${A'"}) {
    EXPECT_THAT(read_string(text), HasSubstr("expected ${NAME} or ${NAME:-DEFAULT}")) << text;
  }
}

TEST_F(EnvironmentTest, ReadsOtherTypesAsToml) {
  const auto check_value = [](const char* value, const ConfigVisitor& visitor) {
    set_variable(value);
    EXPECT_EQ(read_value("'${SIGEDGE_X}'", visitor), "") << value;
  };
  check_value("4", [](const ConfigValue& key) { EXPECT_EQ(key.read_integer(1, 9), 4); });
  check_value("0.5", [](const ConfigValue& key) { EXPECT_EQ(key.read_duration(0s, 1s), 500ms); });
  check_value("true", [](const ConfigValue& key) { EXPECT_TRUE(key.read_boolean()); });
  check_value("[::1]:1", [](const ConfigValue& key) { EXPECT_EQ(key.read_addresses().size(), 1); });
  check_value(R"(["[::1]:1", "127.0.0.1:2"])",
              [](const ConfigValue& key) { EXPECT_EQ(key.read_addresses().size(), 2); });
}

TEST_F(EnvironmentTest, ErrorShowsTheReferenceAndNotTheValue) {
  const std::vector<ConfigVisitor> visitors = {
      [](const ConfigValue& key) { std::ignore = key.read_integer(1, 9); },
      [](const ConfigValue& key) { std::ignore = key.read_name(); },
      [](const ConfigValue& key) { std::ignore = key.read_secret_path(); },
      [](const ConfigValue& key) { std::ignore = key.read_addresses(); },
      [](const ConfigValue& key) { std::ignore = key.read_array(1)[0].read_boolean(); },
      [](const ConfigValue& key) { std::ignore = key["member"].read_string(); }};
  for (const char* value : {"hunter2!", "['hunter2']", "1\nhunter2 = 1", "{hunter2 = 1}"}) {
    set_variable(value);
    for (const ConfigVisitor& visitor : visitors) {
      EXPECT_THAT(read_value("'${SIGEDGE_X}'", visitor),
                  AllOf(HasSubstr("line 2: key"), HasSubstr(" is \"${SIGEDGE_X}\", expected"),
                        Not(HasSubstr("hunter2"))));
    }
  }
}

}  // namespace
}  // namespace sigedge::service
