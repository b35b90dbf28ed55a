#include <absl/flags/flag.h>
#include <absl/flags/parse.h>
#include <absl/flags/usage.h>
#include <absl/flags/usage_config.h>
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <ctime>

#include "simulator/simulation.h"

ABSL_FLAG(std::uint64_t, seed, 1, "The first seed.");
ABSL_FLAG(std::uint64_t, count, 1, "The number of consecutive seeds.");
ABSL_FLAG(std::string, profile, "",
          "The profile of every seed. By default, each seed selects one.");
ABSL_FLAG(std::string, strict, "", "The name of a stricter check, which some seeds fail.");
ABSL_FLAG(bool, trace, false, "Print every fault, message and datagram.");

namespace sigedge::simulator {
namespace {

std::string crash_message;

void report_crash(int signal_number) {
  std::ignore = write(STDERR_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
}

// An empty `text` leaves `value` unset. Returns false if `text` is not in `names`.
template <typename Enum>
bool parse_enum_flag(std::string_view flag_name, std::string_view text, const auto& names,
                     std::optional<Enum>& value) {
  if (text.empty()) return true;
  const auto* entry = std::ranges::find(names, text);
  if (entry == names.end()) {
    fmt::print(stderr, "--{} is {}, expected one of {}\n", flag_name, text, fmt::join(names, ", "));
    return false;
  }
  value = static_cast<Enum>(entry - names.begin());
  return true;
}

// Standard output depends only on the flags, so that two runs can be compared.
int run_seeds(std::uint64_t first_seed, std::uint64_t seed_count,
              const SimulationOptions& options) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::signal(SIGABRT, report_crash);
  Statistics statistics;
  std::uint64_t failure_count = 0;
  for (std::uint64_t seed = first_seed; seed - first_seed < seed_count; ++seed) {
    crash_message = fmt::format("seed {} aborted\n", seed);
    if (const Result<> result = run_simulation(seed, options, statistics); !result) {
      fmt::print("seed {} violates {}\n", seed, result.error().message);
      ++failure_count;
    }
  }
  for (const auto& [name, count] : statistics.event_counts) fmt::print("{:10} {}\n", count, name);
  fmt::print("simulated_s={} max_takeover_ms={} max_recovery_ms={} traffic_digest={:016x}\n",
             statistics.simulated_time / 1s, statistics.max_takeover_delay / 1ms,
             statistics.max_recovery_time / 1ms, statistics.traffic_digest);
  fmt::print("{} of {} seeds failed\n", failure_count, seed_count);
  fmt::print(stderr, "cpu_s={:.1f}\n", 1.0 * std::clock() / CLOCKS_PER_SEC);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace sigedge::simulator

int main(int argument_count, char** arguments) {
  using namespace sigedge::simulator;
  constexpr const char* kUsage =
      "[--seed N] [--count N] [--profile NAME] [--strict NAME] [--trace]";
  absl::SetProgramUsageMessage(kUsage);
  // By default, --help lists only the flags of a file that is named like the program.
  absl::FlagsUsageConfig usage_config;
  usage_config.contains_help_flags = [](absl::string_view path) {
    return absl::EndsWith(path, "/main.cc");
  };
  absl::SetFlagsUsageConfig(usage_config);
  if (absl::ParseCommandLine(argument_count, arguments).size() != 1) {
    fmt::print(stderr, "usage: {} {}\n", arguments[0], kUsage);
    return 2;
  }
  SimulationOptions options{.is_tracing = absl::GetFlag(FLAGS_trace)};
  if (!parse_enum_flag("profile", absl::GetFlag(FLAGS_profile), kProfileNames, options.profile) ||
      !parse_enum_flag("strict", absl::GetFlag(FLAGS_strict), kStrictCheckNames,
                       options.strict_check)) {
    return 2;
  }
  return run_seeds(absl::GetFlag(FLAGS_seed), absl::GetFlag(FLAGS_count), options);
}
