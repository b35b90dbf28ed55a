#pragma once

#include <map>

#include "base/rate_limiter.h"
#include "control/etcd/etcd_client.h"
#include "net/backoff.h"

namespace sigedge::control {

// The values under a prefix, by the rest of their keys.
using ValuesByName = std::map<std::string_view, std::string_view>;

// A local copy of the etcd keys under a prefix, kept current by a watch.
class PrefixMirror {
 public:
  // etcd sends each revision to each watcher as a separate message. With kSuspendOnBurst, a watcher
  // disconnects during a burst, and later receives the remaining events in batches.
  enum class BurstPolicy : std::uint8_t { kStayConnected, kSuspendOnBurst };

  PrefixMirror(EtcdClient& client, std::string prefix, BurstPolicy burst_policy);

  // `subscriber` runs after the mirror has synchronized and after changes. The first one starts it.
  void subscribe(net::Task subscriber);

  [[nodiscard]] bool is_watching() const { return connection_ != nullptr; }
  [[nodiscard]] MonotonicTime get_watch_start_time() const { return watch_start_time_; }
  // These results are valid until the next event is handled.
  [[nodiscard]] const KeyValue* find_entry(const std::string& key) const;
  [[nodiscard]] std::vector<const KeyValue*> list_entries(const std::string& prefix) const;
  [[nodiscard]] ValuesByName get_values(const std::string& prefix) const;

 private:
  void synchronize();
  void fetch_entries();
  void verify_history();
  void start_watch();
  void handle_watch_progress(service::ParsedHttpMessage& response);
  void apply_events(std::vector<KeyValue> events);
  void schedule_notification();
  void restart_after_failure(const Error& reason);

  EtcdClient& client_;
  std::string prefix_;
  BurstPolicy burst_policy_;
  std::vector<net::Task> subscribers_;

  std::map<std::string, KeyValue> entries_;
  Revision revision_ = 0;             // Of `entries_`. 0 if they must be listed again.
  bool is_history_verified_ = false;  // etcd has not been restored since `revision_`.

  std::unique_ptr<EtcdConnection> connection_;
  MonotonicTime watch_start_time_;
  RateLimiter message_limiter_;
  net::Backoff backoff_{50ms, 1s};
  net::Timer synchronize_timer_;
  net::Timer notification_timer_;
};

}  // namespace sigedge::control
