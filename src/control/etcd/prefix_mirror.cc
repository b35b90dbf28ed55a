#include "control/etcd/prefix_mirror.h"

#include "service/log.h"

namespace sigedge::control {
namespace {

constexpr RateLimit kWatchMessageLimit{.rate_per_s = 5, .burst = 20};
// These delays grow with the cluster, as does the work that each of them spreads out.
constexpr Duration kSuspensionPerEntry = 10ms;
constexpr Duration kNotificationDelayPerEntry = 100us;
constexpr Duration kMaxNotificationDelay = 300ms;
// Exceeds the interval of the registrations' refreshes. Only a new watch shows whether a silent one
// has stalled in etcd, or has lost its entry in a firewall.
constexpr Duration kMaxWatchSilence = 30s;

}  // namespace

PrefixMirror::PrefixMirror(EtcdClient& client, std::string prefix, BurstPolicy burst_policy)
    : client_(client),
      prefix_(std::move(prefix)),
      burst_policy_(burst_policy),
      synchronize_timer_(client.get_loop(), [this] { synchronize(); }),
      notification_timer_(client.get_loop(), [this] {
        for (const net::Task& subscriber : subscribers_) subscriber();
      }) {
  client.add_disconnect_hook([this] {
    is_history_verified_ = false;
    if (is_watching()) restart_after_failure({"the etcd member stopped answering"});
  });
}

void PrefixMirror::subscribe(net::Task subscriber) {
  subscribers_.push_back(std::move(subscriber));
  if (subscribers_.size() == 1) synchronize();
  if (revision_ != 0) schedule_notification();
}

const KeyValue* PrefixMirror::find_entry(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry != entries_.end() ? &entry->second : nullptr;
}

std::vector<const KeyValue*> PrefixMirror::list_entries(const std::string& prefix) const {
  std::vector<const KeyValue*> entries;
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
    entries.push_back(&entry->second);
  }
  return entries;
}

ValuesByName PrefixMirror::get_values(const std::string& prefix) const {
  ValuesByName values;
  for (const KeyValue* entry : list_entries(prefix)) {
    values.emplace_hint(values.end(), std::string_view{entry->key}.substr(prefix.size()),
                        entry->value);
  }
  return values;
}

void PrefixMirror::synchronize() {
  connection_.reset();
  if (revision_ == 0 || entries_.empty()) {
    fetch_entries();
  } else if (is_history_verified_) {
    start_watch();
  } else {
    verify_history();
  }
}

void PrefixMirror::fetch_entries() {
  client_.list_prefix(prefix_, [this](Result<EtcdResponse> response) {
    if (!response) return restart_after_failure(response.error());
    entries_.clear();
    apply_events(std::move(response->entries));
    revision_ = response->revision;
    start_watch();
  });
}

// A restored cluster reuses revision numbers, so a watch from `revision_` could miss changes. The
// history is the same if, as of `revision_`, etcd has our key count and our newest entry. Nodes
// refresh their registrations, so `revision_` is recent enough not to have been compacted.
void PrefixMirror::verify_history() {
  const KeyValue& newest = std::ranges::max_element(entries_, {}, [](const auto& entry) {
                             return entry.second.mod_revision;
                           })->second;
  client_.send_request(make_sample_request(prefix_, newest.key, revision_),
                       [this, newest](const Result<EtcdResponse>& response) {
                         if (!client_.is_connected())
                           return restart_after_failure(response.error());
                         if (response && response->key_count == entries_.size() &&
                             response->entries == std::vector{newest}) {
                           start_watch();
                         } else {
                           fetch_entries();
                         }
                       });
}

void PrefixMirror::start_watch() {
  is_history_verified_ = true;
  connection_ = client_.open_connection(
      {.on_progress = [this](auto& response) { handle_watch_progress(response); },
       .on_failure = [this](const Error& reason) { restart_after_failure(reason); }});
  connection_->send_request(make_watch_request(prefix_, revision_ + 1));
  watch_start_time_ = net::read_monotonic_time();
  message_limiter_ = {};
  synchronize_timer_.start_after(kMaxWatchSilence);
}

void PrefixMirror::handle_watch_progress(service::ParsedHttpMessage& response) {
  synchronize_timer_.start_after(kMaxWatchSilence);
  bool is_burst = false;
  std::string_view lines = response.body;
  for (std::size_t size = 0; (size = lines.find('\n')) != std::string_view::npos;
       lines.remove_prefix(size + 1)) {
    Result<EtcdResponse> message = parse_etcd_response(lines.substr(0, size));
    if (!message) return restart_after_failure(message.error());
    if (message->is_watch_canceled) {
      revision_ = 0;
      return restart_after_failure({"etcd canceled the watch, as it does after a compaction"});
    }
    backoff_.reset();
    apply_events(std::move(message->entries));
    is_burst |= !message_limiter_.try_acquire(net::read_monotonic_time(), kWatchMessageLimit);
  }
  if (response.is_complete) {
    return restart_after_failure(make_error("watch ended with HTTP status {}", response.status));
  }
  response.body.erase(0, response.body.size() - lines.size());

  if (is_burst && burst_policy_ == BurstPolicy::kSuspendOnBurst) {
    connection_.reset();
    const Duration max_delay = kSuspensionPerEntry * std::ssize(entries_);
    synchronize_timer_.start_after(get_system_random().generate_duration(max_delay / 4, max_delay));
  }
}

void PrefixMirror::apply_events(std::vector<KeyValue> events) {
  for (KeyValue& event : events) {
    revision_ = event.mod_revision;
    if (event.version == 0) {
      entries_.erase(event.key);
    } else {
      KeyValue& entry = entries_[event.key];
      entry = std::move(event);
    }
  }
  schedule_notification();
}

void PrefixMirror::schedule_notification() {
  if (notification_timer_.is_armed()) return;
  notification_timer_.start_after(
      std::min(kNotificationDelayPerEntry * std::ssize(entries_), kMaxNotificationDelay));
}

void PrefixMirror::restart_after_failure(const Error& reason) {
  service::log_warning("etcd watch interrupted", {{"prefix", prefix_}, {"error", reason}});
  connection_.reset();
  is_history_verified_ = false;
  synchronize_timer_.start_after(backoff_.get_next_delay());
}

}  // namespace sigedge::control
