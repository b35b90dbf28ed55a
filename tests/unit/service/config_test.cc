#include <sys/stat.h>

#include "service/key_ring_file.h"
#include "service/node_config.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace sigedge::service {
namespace {

struct ExampleConfig {
  std::string name;
  std::uint64_t count = 3;
  std::string path;
  Duration timeout = 1s;
  LogLevel level = LogLevel::kInfo;
  std::vector<SocketAddress> peers;
  std::vector<Duration> event_times;
  std::vector<double> weights;
};

Result<ExampleConfig> parse_example(std::string_view text) {
  ExampleConfig config;
  const Result<> result = read_config_text(text, "/etc/a.toml", [&](const ConfigValue& root) {
    config.name = root["name"].read_name();
    config.count = root["count"].read_integer<std::uint64_t>(1, 10, config.count);
    config.path = root["path"].read_path("");
    config.level = read_log_level(root["level"]);
    config.timeout = root["store"]["timeout_ms"].read_duration(1ms, 2s, config.timeout);
    config.peers = root["store"]["peers"].read_addresses(0);
    for (const ConfigValue& event : root["event"].read_array()) {
      config.event_times.push_back(event["at_s"].read_duration(0s, 1min));
    }
    for (const ConfigValue& pair : root["sizes"].read_array()) {
      config.weights.push_back(pair.read_array(2, 2)[1].read_number(0, 100));
    }
  });
  if (!result) return result.error();
  return config;
}

TEST(ConfigReaderTest, ReadsTypedValuesAndDefaults) {
  const auto config = parse_example(R"(
      name = "proxy:0"
      path = "keys/a.pem"
      sizes = [[500, 60], [1100, 0.5]]
      store = {timeout_ms = 1.5, peers = "[::1]:80"}
      [[event]]
      at_s = 0.25
      [[event]]
      at_s = 2)");
  ASSERT_THAT(config, Succeeds());
  EXPECT_EQ(config->name, "proxy:0");
  EXPECT_EQ(config->count, 3);
  EXPECT_EQ(config->path, "/etc/keys/a.pem");
  EXPECT_EQ(config->timeout, 1500us);
  EXPECT_THAT(config->peers, testing::ElementsAre(*parse_socket_address("[::1]:80")));
  EXPECT_THAT(config->event_times, testing::ElementsAre(250ms, 2s));
  EXPECT_THAT(config->weights, testing::ElementsAre(60, 0.5));
}

TEST(ConfigReaderTest, ErrorNamesFileLineKeyValueAndExpectedValue) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"count = 11",
       "cannot load /etc/a.toml: line 2: count is 11, expected an integer from 1 to 10"},
      {"count = -1", "count is -1, expected"},
      {"count = 2.0", "count is 2.0, expected an integer"},
      {"count = '2'", R"(count is "2", expected an integer)"},
      {"count = ", "line 2, column"},
      {"Count = 2", "line 2: unknown key Count, expected one of: count, event,"},
      {R"(path = "a\nb")", R"(path is "a\nb", expected a string without control characters)"},
      {"level = 'INFO'", R"(level is "INFO", expected one of "debug", "info")"},
      {"store = 1", "store is 1, expected a table"},
      {"store.timeout_ms = nan", "store.timeout_ms is nan, expected a number from 1 to 2000"},
      {"store.timeout_s = 1", "unknown key store.timeout_s, expected one of: peers, timeout_ms"},
      {"store.peers = ['127.0.0.1']", R"(store.peers[0] is "127.0.0.1", expected)"},
      {"sizes = [[1]]", "sizes[0] is an array of 1, expected an array of 2"},
      {"[event]", "event is a table, expected an array"},
      {"[[event]]\nat = 1",
       "line 2: event[0].at_s is missing, expected a number from 0 to 60; "
       "line 3: unknown key event[0].at"}};
  for (const auto& [text, expected_error] : cases) {
    EXPECT_THAT(parse_example("name = 'a'\n" + text), FailsWith(expected_error));
  }
  EXPECT_THAT(parse_example(""), FailsWith("a.toml: name is missing"));
  EXPECT_THAT(parse_example("name = 'a/b'"), FailsWith("letters, digits"));
}

TEST(ConfigReaderTest, AcceptsByteOrderMarkAndCrlfButNotUtf16) {
  const test::TemporaryDirectory directory;
  const auto read = [&](std::string_view text) {
    return read_config_file(directory.write_file("a.toml", text),
                            [](const ConfigValue& root) { EXPECT_TRUE(root["x"].read_boolean()); });
  };
  EXPECT_THAT(read("\xef\xbb\xbfx = true\r\n"), Succeeds());
  EXPECT_THAT(read("\xff\xfex"), FailsWith("encoding is UTF-16, expected UTF-8"));
}

TEST(KeyRingFileTest, WritesPrivateFileAndReplacesItOnlyOnRequest) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path("keys.toml");
  KeyRingFile contents{{generate_cluster_key(1), generate_cluster_key(2)}, 1};
  ASSERT_THAT(write_key_ring_file(path, contents, net::IfExists::kFail), Succeeds());
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});

  contents.active_key_id = 2;
  EXPECT_THAT(write_key_ring_file(path, contents, net::IfExists::kFail), FailsWith("File exists"));
  EXPECT_EQ((*load_key_ring(path))->get_active_key_id(), 1);
  ASSERT_THAT(write_key_ring_file(path, contents, net::IfExists::kReplace), Succeeds());
  EXPECT_EQ((*load_key_ring(path))->compute_tag(KeyPurpose::kFlowId, {}),
            KeyRing::create(contents.keys, 2)->compute_tag(KeyPurpose::kFlowId, {}));
}

TEST(KeyRingFileTest, ReplacementKeepsTheOwner) {
  const test::TemporaryDirectory directory;
  const std::string path = directory.write_file("keys.toml", "");
  if (chown(path.c_str(), 1234, 5678) != 0) GTEST_SKIP() << "changing an owner requires root";
  ASSERT_THAT(write_key_ring_file(path, {{generate_cluster_key(1)}, 1}, net::IfExists::kReplace),
              Succeeds());
  struct stat status {};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  EXPECT_EQ(status.st_uid, 1234);
  EXPECT_EQ(status.st_gid, 5678);
}

TEST(KeyRingFileTest, ErrorOmitsTheSecret) {
  const test::TemporaryDirectory directory;
  directory.run_command("install -m 600 /dev/null keys.toml");
  for (const std::string secret : {"'777777'", "777777", "777777777777777777777777777777"}) {
    const auto ring = load_key_ring(directory.write_file(
        "keys.toml", "active_key_id = 1\n[[key]]\nid = 1\nsecret = " + secret));
    EXPECT_THAT(ring, FailsWith("line 4"));
    EXPECT_THAT(ring, testing::Not(FailsWith("777777")));
  }
}

}  // namespace
}  // namespace sigedge::service
