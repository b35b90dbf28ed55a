#include "service/log.h"

#include <absl/strings/escaping.h>
#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <cstdlib>
#include <map>
#include <mutex>
#include <thread>

#include "base/rate_limiter.h"
#include "net/clock.h"
#include "service/config_reader.h"

namespace sigedge::service {
namespace {

// spdlog's own sink would block with the lock of `stderr`, which exit() needs.
class StandardErrorSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    std::ignore = TEMP_FAILURE_RETRY(write(STDERR_FILENO, line.data(), line.size()));
  }
  void flush_() override {}
};

// One thread writes to standard error, so that a stalled reader stops no other. When its queue is
// full, the oldest lines are lost.
class Logger {
 public:
  Logger() {
    logger_->set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l %v", spdlog::pattern_time_type::utc);
  }

  void set_level(LogLevel level) { logger_->set_level(to_spdlog_level(level)); }

  void write_line(LogLevel level, std::string_view message, LogFields fields) {
    if (!logger_->should_log(to_spdlog_level(level))) return;
    const std::optional<std::uint64_t> suppressed_count = admit_message(message);
    if (!suppressed_count) return;
    std::string line = "message=" + quote_value(message);
    for (const LogField& field : fields) {
      line += fmt::format(" {}={}", field.key, quote_value(field.value));
    }
    if (*suppressed_count > 0) line += fmt::format(" suppressed={}", *suppressed_count);
    if (const std::size_t lost_count = take_lost_line_count(); lost_count > 0) {
      line += fmt::format(" lost_lines={}", lost_count);
    }
    logger_->log(to_spdlog_level(level), spdlog::string_view_t(line));
  }

  // The flush request leaves the queue once every earlier line has been written.
  void wait_for_flush(Duration timeout) {
    logger_->flush();
    const MonotonicTime deadline = net::read_monotonic_time() + timeout;
    while (writer_->queue_size() > 0 && net::read_monotonic_time() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
  }

 private:
  struct MessageState {
    RateLimiter limiter;
    std::uint64_t suppressed_count = 0;
  };

  static spdlog::level::level_enum to_spdlog_level(LogLevel level) {
    constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                    spdlog::level::err};
    return kLevels[static_cast<std::size_t>(level)];
  }

  static std::string quote_value(std::string_view value) {
    constexpr std::size_t kMaxValueSize = 1024;
    std::string text = absl::CHexEscape(std::string(value.substr(0, kMaxValueSize)));
    if (value.size() > kMaxValueSize) text += "...";
    return text.empty() || text.find_first_of(" =\\") != std::string::npos ? '"' + text + '"'
                                                                           : text;
  }

  // Returns how many lines were suppressed before this one, or nothing if it is suppressed too.
  std::optional<std::uint64_t> admit_message(std::string_view message) {
    constexpr RateLimit kMessageLimit{.rate_per_s = 1, .burst = 20};
    const std::lock_guard lock(mutex_);
    MessageState& state = message_states_[std::string(message)];
    if (state.limiter.try_acquire(net::read_monotonic_time(), kMessageLimit)) {
      return std::exchange(state.suppressed_count, 0);
    }
    ++state.suppressed_count;
    return std::nullopt;
  }

  // Returns the total since the start if it has grown, and otherwise 0.
  std::size_t take_lost_line_count() {
    const std::size_t lost_count = writer_->overrun_counter();
    return reported_lost_count_.exchange(lost_count) == lost_count ? 0 : lost_count;
  }

  static constexpr std::size_t kMaxQueuedLineCount = 1024;

  std::shared_ptr<spdlog::details::thread_pool> writer_ =
      std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLineCount, 1);
  std::shared_ptr<spdlog::logger> logger_ =
      std::make_shared<spdlog::async_logger>("", std::make_shared<StandardErrorSink>(), writer_,
                                             spdlog::async_overflow_policy::overrun_oldest);
  std::atomic<std::size_t> reported_lost_count_ = 0;
  std::mutex mutex_;
  std::map<std::string, MessageState> message_states_;
};

// It is never destroyed, because joining a blocked writer would keep the process from exiting.
Logger& get_logger() {
  static Logger* const logger = [] {
    auto* created = new Logger;
    SIGEDGE_CHECK(std::atexit([] { get_logger().wait_for_flush(1s); }) == 0);
    return created;
  }();
  return *logger;
}

}  // namespace

void set_log_level(LogLevel level) { get_logger().set_level(level); }

LogLevel read_log_level(const ConfigValue& value) {
  return value.read_enum<LogLevel>({{"debug", LogLevel::kDebug},
                                    {"info", LogLevel::kInfo},
                                    {"warning", LogLevel::kWarning},
                                    {"error", LogLevel::kError}},
                                   LogLevel::kInfo);
}

void log_debug(const char* message, LogFields fields) {
  get_logger().write_line(LogLevel::kDebug, message, fields);
}

void log_info(const char* message, LogFields fields) {
  get_logger().write_line(LogLevel::kInfo, message, fields);
}

void log_warning(const char* message, LogFields fields) {
  get_logger().write_line(LogLevel::kWarning, message, fields);
}

void log_error(const char* message, LogFields fields) {
  get_logger().write_line(LogLevel::kError, message, fields);
}

}  // namespace sigedge::service
