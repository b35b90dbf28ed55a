#include "control/revocations/admin_record_watch.h"

#include <algorithm>

#include "base/byte_io.h"
#include "control/etcd/key_layout.h"
#include "control/revocations/cell_peers.h"
#include "service/log.h"

namespace sigedge::control {
namespace {

constexpr const char* kRecordFileName = "admin-records";
// In that file until its records have first been current.
constexpr const char* kIncompleteMarkerName = "incomplete";
// etcd and another cell have this long to supply a revocation that every disk lacks.
constexpr Duration kEtcdTimeout = 1s;

}  // namespace

void AdminRecordWatch::merge_values(const auto& values) {
  std::optional<Error> error;
  for (const auto& [name, value] : values) {
    const Result<bool> merged = replica_.get_records().merge_value(name, value);
    if (!merged && !error) error = make_error("{}: {}", name, merged.error().message);
  }
  handle_change(error);
}

AdminRecordWatch::AdminRecordWatch(EtcdClient& client, PrefixMirror& mirror, StateFiles& files,
                                   const service::NodeConfig& config,
                                   std::shared_ptr<net::TlsContext> tls_context)
    : client_(client),
      mirror_(mirror),
      files_(files),
      config_(config),
      prefix_(KeyLayout{config.control.prefix}.get_shared_prefix()),
      tls_context_(std::move(tls_context)),
      replica_(config.name, config.control.admin_public_key,
               CellId{tls_context_->get_certificate_info().cell_id}),
      repairer_(client, mirror) {
  if (!config.state_directory.empty()) {
    const auto values = load_records(files.get_path(kRecordFileName), replica_.get_records());
    if (!values) service::log_error("state file ignored", {{"error", values.error()}});
    was_current_ = values && *values && !(*values)->contains(kIncompleteMarkerName);
    if (was_current_ && has_intact_records(files.get_path(kRecordFileName))) replica_.set_intact();
  }
  handle_change();
  mirror.subscribe([this] {
    has_read_etcd_ = true;
    // A plan without signatures keeps every revocation in etcd.
    if (!config_.control.admin_public_key) replica_.set_current();
    merge_values(mirror_.get_values(prefix_));
    if (mirror_.is_watching()) repairer_.set_expected_values(prefix_, get_records().get_values());
  });
}

void AdminRecordWatch::poll_stores(const std::vector<StoreNode>& stores, const CellMap& cell_map) {
  stores_ = stores;
  std::vector<RecordPeer> peers;
  if (config_.role == net::NodeRole::kStore) {
    peers = select_cell_peers(cell_map,
                              std::hash<std::string>()(config_.name) / 2 +
                                  (net::read_monotonic_time() - start_time_) / kCellPeerInterval);
  }
  for (const StoreNode& store : stores) {
    if (store.state != StoreState::kLost && store.name != config_.name)
      peers.push_back({store.name, net::NodeRole::kStore, store.address});
  }
  update_record_links(links_, peers, client_.get_loop(), tls_context_, replica_,
                      std::bind_front(&AdminRecordWatch::handle_change, this));
  handle_change();
}

Bytes AdminRecordWatch::answer_request(const RecordPeer& peer, std::string_view alpn,
                                       ByteView request) {
  if (alpn == kLegacyFetchAlpn) return answer_legacy_fetch(replica_, peer.role, request);
  Bytes reply;
  if (alpn == kLegacyPushAlpn) {
    if (const auto values = decode_named_values(to_string_view(request))) merge_values(*values);
    ByteWriter(reply).write_u64(get_records().get_digest());
  } else if (auto response = replica_.handle_message(peer, request)) {
    handle_change(response->error);
    reply = std::move(response->message);
  }
  return reply;
}

bool AdminRecordWatch::knows_exclusions() const {
  const bool has_stores = replica_.count_silent_domains(stores_) <= 1;
  return is_current() || !config_.control.admin_public_key ||
         std::ranges::count(std::array{was_current_, has_read_etcd_, has_stores}, true) >= 2;
}

void AdminRecordWatch::handle_change(const std::optional<Error>& error) {
  if (error) service::log_warning("control record ignored", {{"error", *error}});
  using enum RecordReplica::EtcdState;
  const bool has_timed_out =
      was_current_ && net::read_monotonic_time() - start_time_ >= kEtcdTimeout;
  // A cell that was stopped as a whole can have missed what the others confirmed.
  const bool awaits_other_cell =
      was_current_ && !has_timed_out && config_.role == net::NodeRole::kStore &&
      !config_.cell_map_path.empty() && !replica_.has_other_cell_answer();
  const auto etcd_state = has_read_etcd_ ? kRead : has_timed_out ? kSilent : kAwaited;
  replica_.update_current(stores_, awaits_other_cell ? kAwaited : etcd_state);
  const AdminRecords& records = get_records();
  const std::pair state(records.get_digest(), is_current());
  if (std::exchange(published_state_, state) == state) return;

  tls_context_->exclude_nodes(records.get_excluded_names());
  for (const net::Task& subscriber : subscribers_) subscriber();
  if (mirror_.is_watching()) repairer_.set_expected_values(prefix_, records.get_values());
  NamedValues values = records.get_values();
  if (!is_current() && !was_current_) values.try_emplace(kIncompleteMarkerName);
  files_.write_file(
      kRecordFileName,
      [values = std::move(values), revocations = records.get_revocations(),
       is_intact = is_current() || replica_.is_intact()](const std::string& path) {
        const Result<> saved = save_records(path, values, revocations);
        return saved && is_intact ? mark_records_intact(path) : saved;
      },
      [saved_digest = saved_digest_, digest = state.first] { *saved_digest = digest; });
}

}  // namespace sigedge::control
