#include "control/control_client.h"

#include <algorithm>
#include <filesystem>
#include <list>

#include "control/etcd/endpoint_resolver.h"
#include "control/etcd/key_layout.h"
#include "control/etcd/registration.h"
#include "control/membership/member_watch.h"
#include "control/membership/partition_map_storage.h"
#include "control/membership/partition_map_watch.h"
#include "control/membership/registration_auditor.h"
#include "control/membership/store_address_watch.h"
#include "service/log.h"
#include "service/node.h"
#include "service/version.h"

namespace sigedge::control {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kStartupPollInterval = 50ms;
constexpr Duration kWriteCheckInterval = 5s;
constexpr const char* kCrlFileName = "phone-crl";

}  // namespace

Result<std::shared_ptr<const net::CrlFile>> load_phone_crl(const service::NodeConfig& config,
                                                           const std::string& path,
                                                           const std::string& authority_path) {
  if (path.empty()) return std::shared_ptr<const net::CrlFile>();
  const std::optional<NamedValues> revisions =
      StateFiles(config.state_directory).read_values(kCrlFileName);
  return net::CrlFile::load(path, authority_path, net::read_wall_time(),
                            revisions.value_or(NamedValues()));
}

struct ControlClient::State : std::enable_shared_from_this<State> {
  State(net::EventLoop& loop, service::NodeConfig node_config,
        const std::shared_ptr<net::TlsContext>& tls_context)
      : config(std::move(node_config)),
        verifier{config.control.admin_public_key, tls_context},
        etcd(loop, config.control.endpoints, tls_context),
        store_address_watch(shared_mirror, keys.get_node_prefix(net::NodeRole::kStore), files,
                            verifier, tls_context),
        record_watch(etcd, shared_mirror, files, config, tls_context) {
    const auto has_host_name = [](const auto& entry) { return !parse_socket_address(entry.first); };
    if (std::ranges::any_of(config.control.endpoints_by_name, has_host_name))
      endpoint_resolver.emplace(etcd, config.control.endpoints_by_name);
    if (std::error_code error; !config.state_directory.empty())
      std::filesystem::remove(std::filesystem::path(config.state_directory) / kDrainedFileName,
                              error);
    poll_stores_until_current();
    maintenance_timer.start_periodic(kMaintenanceInterval);
    write_check_timer.start_periodic(kWriteCheckInterval);
  }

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
        etcd.get_loop(), mirror, files, record_watch, verifier, config.control, role,
        [this, callback = std::move(callback)](const MemberTracker& tracker) {
          post_callback(callback, std::make_shared<const std::vector<T>>(tracker.get_members<T>()));
        });
  }

  std::string sign_own_record() {
    own_record->sequence = std::max<std::uint64_t>(
        own_record->sequence + 1, net::read_wall_time().time_since_epoch().count());
    if (verifier.requires_signatures())
      own_record->key_version = registration.predict_key_version();
    // However large the role is, a watcher verifies about one of its refreshes per second.
    const std::chrono::seconds node_count(
        get_own_mirror().list_entries(keys.get_node_prefix(config.role)).size());
    own_record->refresh_interval =
        std::max(std::chrono::ceil<std::chrono::seconds>(2 * config.control.lease_ttl), node_count);
    refresh_time = net::read_monotonic_time() + *own_record->refresh_interval;
    signing_serial = verifier.tls_context->get_certificate_info().serial;
    return sign_node_record(*verifier.tls_context, *own_record);
  }

  std::optional<std::string> bind_own_record(const KeyValue& stored) {
    if (!own_record || !own_record->key_version) return std::nullopt;
    // `own_record` can have changed during the write.
    if (stored.value == registration.get_value() && !is_stale_node_record(stored))
      return std::nullopt;
    return sign_own_record();
  }

  PrefixMirror& get_own_mirror() {
    return config.role == net::NodeRole::kProxy ? proxy_mirror : shared_mirror;
  }

  void watch_own_registration() {
    PrefixMirror& mirror = get_own_mirror();
    mirror.subscribe([this, &mirror, key = keys.get_node_prefix(config.role) + config.name] {
      if (!registration.check_stored_entry(mirror.find_entry(key))) return;
      ++conflict_count;
      service::log_error("another process has registered with the same name",
                         {{"name", config.name}});
    });
  }

  [[nodiscard]] bool faces_phones() const {
    return config.role == net::NodeRole::kProxy || config.role == net::NodeRole::kListener;
  }

  void run_maintenance() {
    if (faces_phones() && !std::exchange(has_restored_views, true)) {
      for (MemberWatch& watch : member_watches) watch.restore_saved_members();
      map_watch.restore_saved_map();
    }
    if (own_record && (net::read_monotonic_time() >= refresh_time ||
                       signing_serial != verifier.tls_context->get_certificate_info().serial)) {
      registration.set_value(sign_own_record());
    }
    for (RegistrationAuditor& auditor : auditors) auditor.audit_registrations();
    if (config.role == net::NodeRole::kStore) map_watch.renew_signature();
    poll_stores();
  }

  void poll_stores() {
    const PartitionMap* const map = map_watch.find_latest_map();
    const std::vector<StoreNode>& stores = map != nullptr ? map->nodes : offered_stores;
    if (!stores.empty()) record_watch.poll_stores(stores, *get_cell_map());
  }

  void poll_stores_until_current() {
    poll_stores();
    if (!record_watch.is_current()) startup_poll_timer.start_after(kStartupPollInterval);
  }

  service::NodeConfig config;
  ValueVerifier verifier;
  StateFiles files{config.state_directory};
  KeyLayout keys{config.control.prefix};
  EtcdClient etcd;
  std::optional<EndpointResolver> endpoint_resolver;
  Registration registration{etcd, keys.get_node_prefix(config.role) + config.name,
                            config.control.lease_ttl,
                            std::bind_front(&State::bind_own_record, this)};
  PrefixMirror shared_mirror{etcd, keys.get_shared_prefix(),
                             PrefixMirror::BurstPolicy::kStayConnected};
  PrefixMirror proxy_mirror{etcd, keys.get_node_prefix(net::NodeRole::kProxy),
                            PrefixMirror::BurstPolicy::kSuspendOnBurst};
  std::array<RegistrationAuditor, 4> auditors{
      {{etcd, proxy_mirror, keys.get_node_prefix(net::NodeRole::kProxy)},
       {etcd, shared_mirror, keys.get_node_prefix(net::NodeRole::kGateway)},
       {etcd, shared_mirror, keys.get_node_prefix(net::NodeRole::kListener)},
       {etcd, shared_mirror, keys.get_node_prefix(net::NodeRole::kStore)}}};

  StoreAddressWatch store_address_watch;
  AdminRecordWatch record_watch;
  std::shared_ptr<const net::CrlFile> phone_crl;
  net::Task publish_revocations = [] {};
  std::list<MemberWatch> member_watches;
  PartitionMapWatch map_watch{etcd,         shared_mirror, files,
                              record_watch, verifier,      keys.get_partition_map_key()};
  // Of a peer's or the database's map. A store without saved state or etcd gets the records there.
  std::vector<StoreNode> offered_stores;
  bool has_restored_views = false;
  std::function<std::shared_ptr<const CellMap>()> get_cell_map = [] {
    return std::make_shared<const CellMap>();
  };
  net::Timer maintenance_timer{etcd.get_loop(), [this] { run_maintenance(); }};
  net::Timer startup_poll_timer{etcd.get_loop(), [this] { poll_stores_until_current(); }};
  // Reveals an unwritable state directory before a revocation depends on it.
  net::Timer write_check_timer{etcd.get_loop(), [this] {
                                 files.write_values("write-check", {{"name", config.name}});
                               }};

  std::optional<NodeRecord> own_record;  // While registered.
  std::string signing_serial;            // Of the certificate that signed `own_record`.
  MonotonicTime refresh_time;            // Of `own_record`.
  std::uint64_t conflict_count = 0;
  Revision consumed_drain_revision = 0;
  std::optional<net::Timer> unregister_timer;

  std::vector<net::Task> retries;
  net::Backoff retry_backoff{50ms, 1s};
  net::Timer retry_timer{etcd.get_loop(), [this] {
                           for (const net::Task& retry : std::exchange(retries, {})) retry();
                         }};
};

ControlClient::ControlClient(net::EventLoop& loop, const service::NodeConfig& config,
                             const std::shared_ptr<net::TlsContext>& tls_context)
    : state_(std::make_shared<State>(loop, config, tls_context)) {}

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
  if (!state_->own_record) {
    state_->own_record = {.admin_address = state_->config.admin_address,
                          .version = service::get_version()};
    state_->watch_own_registration();
  }
  state_->own_record->member = std::move(member);
  state_->registration.set_value(state_->sign_own_record());
}

void ControlClient::unregister_member(net::Task callback) {
  net::Timer& timer =
      state_->unregister_timer.emplace(state_->etcd.get_loop(), std::move(callback));
  timer.start_after(1s);
  std::string final_value;
  if (state_->own_record && state_->verifier.requires_signatures()) {
    state_->own_record->has_exited = true;
    final_value = state_->sign_own_record();
  }
  state_->own_record.reset();
  state_->registration.withdraw_value(std::move(final_value), [&timer] {
    if (timer.is_armed()) timer.start_after(0s);
  });
}

bool ControlClient::has_registered() const { return state_->registration.has_written(); }

bool ControlClient::is_connected() const { return state_->etcd.is_connected(); }

void ControlClient::serve_admin_port(service::Node& node) {
  add_metrics(node.get_metrics());
  state_->get_cell_map = [&node] { return node.get_cell_map(); };
  for (const char* alpn : {kRecordAlpn, kLegacyFetchAlpn, kLegacyPushAlpn}) {
    node.set_admin_service(alpn, [alpn, weak_state = std::weak_ptr(state_)](
                                     ByteView request, const service::AdminReply& send_reply) {
      const auto state = weak_state.lock();
      if (!state) return false;
      send_reply(
          state->record_watch.answer_request({.role = net::NodeRole::kAdmin}, alpn, request));
      return true;
    });
  }
}

void ControlClient::add_metrics(service::MetricsRegistry& metrics) {
  service::Gauge& connected =
      metrics.add_gauge("sigedge_control_connected", "Whether etcd answers, and accepts writes.");
  service::Gauge& digest = metrics.add_gauge(
      kRecordDigestMetric,
      "Hash of the revocations, exclusions and store list that the node has applied.");
  service::Counter& conflicts = metrics.add_counter(
      "sigedge_name_conflicts_total", "Registrations of this node's name by another process.");
  service::Gauge& writable = metrics.add_gauge(
      "sigedge_state_writable", "Whether the node can save its files in state_directory.");
  service::Gauge& map_version = metrics.add_gauge(
      kMapVersionMetric, "Version of the partition map from etcd or state_directory.");
  service::Gauge& crl_expiry =
      metrics.add_gauge("sigedge_phone_crl_expiry_timestamp_seconds",
                        "Unix time at which tls.phone_crl becomes outdated, or 0 without one.");
  metrics.add_scrape_hook([&, weak_state = std::weak_ptr(state_)] {
    const auto state = weak_state.lock();
    connected.set_value(state && state->etcd.is_connected());
    if (!state) return;
    digest.set_value(state->record_watch.get_saved_digest());
    if (state->phone_crl)
      crl_expiry.set_value(state->phone_crl->next_update.time_since_epoch() / 1s);
    writable.set_value(state->files.is_writable());
    const PartitionMap* const map = state->map_watch.find_latest_map();
    map_version.set_value(map != nullptr ? map->version : 0);
    conflicts.set_total(state->conflict_count);
  });
}

void ControlClient::watch_proxies(ViewCallback<std::vector<ProxyMember>> callback) {
  state_->watch_members(state_->proxy_mirror, net::NodeRole::kProxy, std::move(callback));
}

void ControlClient::watch_gateways(ViewCallback<std::vector<GatewayMember>> callback) {
  state_->watch_members(state_->shared_mirror, net::NodeRole::kGateway, std::move(callback));
}

void ControlClient::watch_listeners(ViewCallback<std::vector<ListenerMember>> callback) {
  state_->watch_members(state_->shared_mirror, net::NodeRole::kListener, std::move(callback));
}

void ControlClient::watch_revocations(ViewCallback<Revocations> callback) {
  state_->publish_revocations = [&state = *state_, callback = std::move(callback)] {
    if (!state.record_watch.is_current() && state.faces_phones()) return;
    const auto view =
        std::make_shared<Revocations>(state.record_watch.get_records().get_revocations());
    if (state.phone_crl) view->crl_ids = {state.phone_crl, &state.phone_crl->revoked_ids};
    state.post_callback(callback, view);
  };
  state_->record_watch.subscribe(state_->publish_revocations);
  state_->publish_revocations();
}

void ControlClient::set_phone_crl(std::shared_ptr<const net::CrlFile> crl) {
  state_->phone_crl = std::move(crl);
  if (!state_->phone_crl) return;
  state_->files.write_values(kCrlFileName, state_->phone_crl->revisions);
  state_->publish_revocations();
}

Result<> ControlClient::reload_phone_crl(const std::string& path,
                                         const std::string& authority_path) {
  if (!state_->phone_crl) return {};
  auto crl =
      net::CrlFile::load(path, authority_path, net::read_wall_time(), state_->phone_crl->revisions);
  if (!crl) return crl.error();
  set_phone_crl(*std::move(crl));
  return {};
}

void ControlClient::watch_partition_map(ViewCallback<PartitionMap> callback) {
  state_->map_watch.subscribe(
      [this, callback = std::move(callback)](std::shared_ptr<const PartitionMap> map) {
        state_->post_callback(callback, std::move(map));
      });
}

void ControlClient::write_partition_map(const PartitionMap& map,
                                        std::function<void(Result<>)> callback) {
  swap_partition_map(state_->etcd, state_->verifier,
                     {.key = state_->keys.get_partition_map_key(),
                      .map = map,
                      .rejected_value = state_->map_watch.get_rejected_value()},
                     [this, callback = std::move(callback)](Result<> result) {
                       state_->post_callback(callback, std::move(result));
                     });
}

std::shared_ptr<const StoreList> ControlClient::get_store_list() const {
  return state_->map_watch.get_store_list();
}

void ControlClient::set_record_sources(std::vector<StoreNode> stores) {
  state_->offered_stores = std::move(stores);
}

Result<> ControlClient::check_offered_map(const PartitionMap& map) {
  set_record_sources(map.nodes);
  return state_->map_watch.check_map(map);
}

bool ControlClient::knows_exclusions() const { return state_->record_watch.knows_exclusions(); }

RecordServer ControlClient::get_record_server() const {
  return [&loop = state_->etcd.get_loop(), weak_state = std::weak_ptr(state_)](
             const RecordPeer& peer, std::string_view alpn, ByteView request, auto send_reply) {
    loop.post([=, alpn = std::string(alpn), request = copy_bytes(request)] {
      if (const auto state = weak_state.lock())
        send_reply(state->record_watch.answer_request(peer, alpn, request));
    });
  };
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
    const Result<std::string> object = state.verifier.verify_admin_value(key, request->value);
    if (state.verifier.requires_signatures() &&
        (!object || *object != encode_drain_request(request->lease))) {
      return service::log_warning("drain request ignored: not signed for this process");
    }
    state.files.write_values(kDrainedFileName, {{"name", state.config.name}});
    state.retry_request(make_delete_request(key),
                        [&state, callback](const EtcdResponse&) { state.post_callback(callback); });
  });
}

}  // namespace sigedge::control
