#include "control/control_client.h"

#include <list>

#include "control/key_layout.h"
#include "control/member_tracker.h"
#include "control/partition_map_storage.h"
#include "control/registration.h"
#include "control/versioned_values.h"
#include "service/version.h"

namespace sigedge::control {
namespace {

// Feeds a MemberTracker from a mirror and a timer.
class MemberWatch {
 public:
  MemberWatch(net::EventLoop& loop, PrefixMirror& mirror, std::string prefix, Duration lease_ttl,
              std::function<void(const MemberTracker&)> on_change)
      : mirror_(mirror),
        prefix_(std::move(prefix)),
        on_change_(std::move(on_change)),
        tracker_(lease_ttl),
        removal_timer_(loop, [this] {
          // Without a watch, the member may have registered again unnoticed.
          if (mirror_.is_watching()) update_members();
        }) {
    mirror.subscribe([this] { update_members(); });
  }

 private:
  void update_members() {
    tracker_.restart_grace_periods(mirror_.get_watch_start_time());
    const bool has_changed =
        tracker_.update_members(net::read_monotonic_time(), mirror_.get_values(prefix_));
    removal_timer_.start_at(tracker_.get_next_deadline());
    if (std::exchange(is_first_update_, false) || has_changed) on_change_(tracker_);
  }

  PrefixMirror& mirror_;
  std::string prefix_;
  std::function<void(const MemberTracker&)> on_change_;
  MemberTracker tracker_;
  bool is_first_update_ = true;
  net::Timer removal_timer_;
};

}  // namespace

struct ControlClient::State : std::enable_shared_from_this<State> {
  State(net::EventLoop& loop, service::NodeConfig node_config,
        std::shared_ptr<const net::TlsContext> tls_context)
      : config(std::move(node_config)),
        etcd(loop, config.control.endpoints, std::move(tls_context)) {}

  // The caller's callbacks run from the top of the loop, so that they may destroy the client.
  void post_callback(auto callback, auto... arguments) {
    etcd.get_loop().post([state = weak_from_this(), callback, arguments...] {
      if (!state.expired()) callback(arguments...);
    });
  }

  // Repeats `request` until etcd has applied it.
  void retry_request(const EtcdRequest& request,
                     const std::function<void(const EtcdResponse&)>& on_success) {
    etcd.send_request(request, [=, this](const Result<EtcdResponse>& response) {
      if (response) return on_success(*response);
      service::log_warning("etcd request failed", {{"error", response.error()}});
      retries.emplace_back([=, this] { retry_request(request, on_success); });
      retry_timer.start_after(retry_backoff.get_next_delay());
    });
  }

  template <typename T>
  void watch_members(PrefixMirror& mirror, net::NodeRole role,
                     ViewCallback<std::vector<T>> callback) {
    member_watches.emplace_back(
        etcd.get_loop(), mirror, keys.get_node_prefix(role), config.control.lease_ttl,
        [this, callback = std::move(callback)](const MemberTracker& tracker) {
          post_callback(callback, std::make_shared<const std::vector<T>>(tracker.get_members<T>()));
        });
  }

  service::NodeConfig config;
  KeyLayout keys{config.control.prefix};
  EtcdClient etcd;
  Registration registration{etcd, keys.get_node_prefix(config.role) + config.name,
                            config.control.lease_ttl};
  PrefixMirror shared_mirror{etcd, keys.get_shared_prefix(),
                             PrefixMirror::BurstPolicy::kStayConnected};
  PrefixMirror proxy_mirror{etcd, keys.get_node_prefix(net::NodeRole::kProxy),
                            PrefixMirror::BurstPolicy::kSuspendOnBurst};

  std::list<MemberWatch> member_watches;
  std::optional<VersionedValues<RevocationRecord>> revocations;
  std::optional<VersionedValues<PartitionMap>> partition_maps;
  Revision consumed_drain_revision = 0;
  std::optional<net::Timer> unregister_timer;

  std::vector<net::Task> retries;
  net::Backoff retry_backoff{50ms, 1s};
  net::Timer retry_timer{etcd.get_loop(), [this] {
                           for (const net::Task& retry : std::exchange(retries, {})) retry();
                         }};
};

ControlClient::ControlClient(net::EventLoop& loop, const service::NodeConfig& config,
                             std::shared_ptr<const net::TlsContext> tls_context)
    : state_(std::make_shared<State>(loop, config, std::move(tls_context))) {}

ControlClient::~ControlClient() = default;

// etcd counts the writes of each key, so concurrent callers need no compare-and-swap loop.
void ControlClient::allocate_generation(std::function<void(std::uint32_t)> callback) {
  state_->retry_request(make_put_request({state_->keys.get_generation_key()}),
                        [this, callback = std::move(callback)](const EtcdResponse& response) {
                          const std::int64_t previous =
                              response.entries.empty() ? 0 : response.entries[0].version;
                          state_->post_callback(callback, static_cast<std::uint32_t>(previous + 1));
                        });
}

void ControlClient::register_member(Member member) {
  state_->registration.set_value(encode_node_record(
      {std::move(member), state_->config.admin_address, service::get_version()}));
}

void ControlClient::unregister_member(net::Task callback) {
  net::Timer& timer =
      state_->unregister_timer.emplace(state_->etcd.get_loop(), std::move(callback));
  timer.start_after(1s);
  state_->registration.withdraw_value([&timer] {
    if (timer.is_armed()) timer.start_after(0s);
  });
}

bool ControlClient::has_registered() const { return state_->registration.has_written(); }

bool ControlClient::is_connected() const { return state_->etcd.is_connected(); }

void ControlClient::add_metrics(service::MetricsRegistry& metrics) {
  service::Gauge& gauge =
      metrics.add_gauge("sigedge_control_connected", "Whether etcd answered the latest request.");
  metrics.add_scrape_hook([&gauge, weak_state = std::weak_ptr(state_)] {
    const auto state = weak_state.lock();
    gauge.set_value(state && state->etcd.is_connected());
  });
}

void ControlClient::watch_proxies(ViewCallback<std::vector<ProxyMember>> callback) {
  state_->watch_members(state_->proxy_mirror, net::NodeRole::kProxy, std::move(callback));
}

void ControlClient::watch_gateways(ViewCallback<std::vector<GatewayMember>> callback) {
  state_->watch_members(state_->shared_mirror, net::NodeRole::kGateway, std::move(callback));
}

void ControlClient::watch_revocations(ViewCallback<Revocations> callback) {
  SIGEDGE_CHECK(!state_->revocations);
  state_->revocations.emplace(state_->etcd, state_->shared_mirror,
                              state_->keys.get_revocation_prefix(), decode_revocation_record,
                              [this, callback = std::move(callback)](const auto& entries) {
                                const auto view = std::make_shared<Revocations>();
                                for (const auto& [identity, entry] : entries) {
                                  view->revoked_until.emplace(identity, entry.value.revoked_until);
                                }
                                state_->post_callback(callback, view);
                              });
}

void ControlClient::watch_partition_map(ViewCallback<PartitionMap> callback) {
  SIGEDGE_CHECK(!state_->partition_maps);
  state_->partition_maps.emplace(
      state_->etcd, state_->shared_mirror, state_->keys.get_partition_map_key(),
      decode_stored_partition_map, [this, callback = std::move(callback)](const auto& entries) {
        state_->post_callback(callback, entries.empty() ? nullptr
                                                        : std::make_shared<PartitionMap>(
                                                              entries.begin()->second.value));
      });
}

void ControlClient::write_partition_map(const PartitionMap& map,
                                        std::function<void(Result<>)> callback) {
  swap_partition_map(state_->etcd, state_->keys.get_partition_map_key(), map,
                     [this, callback = std::move(callback)](Result<> result) {
                       state_->post_callback(callback, std::move(result));
                     });
}

// A request has the lease of the process that it addresses, so a later process ignores it.
void ControlClient::watch_drain_request(net::Task callback) {
  state_->shared_mirror.subscribe([&state = *state_, callback = std::move(callback)] {
    const std::string key = state.keys.get_drain_key(state.config.role, state.config.name);
    const KeyValue* const request = state.shared_mirror.find_entry(key);
    if (request == nullptr || request->lease != state.registration.get_lease() ||
        request->mod_revision == state.consumed_drain_revision) {
      return;
    }
    state.consumed_drain_revision = request->mod_revision;
    state.retry_request(make_delete_request(key),
                        [&state, callback](const EtcdResponse&) { state.post_callback(callback); });
  });
}

}  // namespace sigedge::control
