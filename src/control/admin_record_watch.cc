#include "control/admin_record_watch.h"

#include <algorithm>

#include "control/key_layout.h"
#include "crypto/system_random.h"
#include "service/log.h"

namespace sigedge::control {
namespace {

constexpr const char* kRecordFileName = "admin-records";

bool is_in_own_domain(const StoreNode& store, const std::vector<StoreNode>& stores,
                      const service::NodeConfig& config) {
  const StoreNode self{config.name, config.zone};
  return config.role == net::NodeRole::kStore &&
         get_failure_domain(store, stores) == get_failure_domain(self, stores);
}

std::vector<StoreNode> select_record_sources(const std::vector<StoreNode>& stores,
                                             const service::NodeConfig& config,
                                             bool selects_own_domain) {
  std::vector<StoreNode> sources;
  const std::size_t first_index = get_system_random().generate_u64() % stores.size();
  for (std::size_t offset = 0; offset < stores.size() && sources.size() < kReplicaCount; ++offset) {
    const StoreNode& store = stores[(first_index + offset) % stores.size()];
    if (store.state != StoreState::kLost && store.name != config.name &&
        is_in_own_domain(store, stores, config) == selects_own_domain) {
      sources.push_back(store);
    }
  }
  return sources;
}

}  // namespace

bool AdminRecordWatch::merge_values(const auto& values) {
  bool are_all_valid = true;
  for (const auto& [name, value] : values) {
    if (const Result<bool> is_newer = records_.merge_value(name, value)) {
      has_unpublished_change_ |= *is_newer;
    } else if (std::exchange(are_all_valid, false)) {
      service::log_warning("control record ignored", {{"name", name}, {"error", is_newer.error()}});
    }
  }
  return are_all_valid;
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
      records_(config.control.admin_public_key),
      repairer_(client, mirror) {
  if (const std::optional<NamedValues> saved_values = files.read_values(kRecordFileName)) {
    was_current_ = !saved_values->contains(kIncompleteMarkerName);
    merge_values(*saved_values);
    apply_records();
    *saved_digest_ = records_.get_digest();
  }
  mirror.subscribe([this] {
    merge_values(mirror_.get_values(prefix_));
    has_unpublished_change_ |= !std::exchange(has_read_etcd_, true);
    // A plan without signatures can have stores of release 0.1.0, which serve no records.
    if (!config_.control.admin_public_key) mark_current();
    publish_changes();
  });
}

void AdminRecordWatch::poll_stores(const std::vector<StoreNode>& stores) {
  if (config_.role == net::NodeRole::kStore && fetcher_ && !has_fetched_)
    count_peer_answers(stores);
  if (has_fetched_ && client_.is_connected() && mirror_.is_watching()) return fetcher_.reset();
  const bool needs_other_domain =
      !has_fetched_ && fetcher_ && (!answered_domains_.empty() || !fetcher_->get_answers().empty());
  if (fetcher_ && !fetcher_->has_timed_out() &&
      (!needs_other_domain || fetcher_->get_age() < RecordFetcher::kTimeout)) {
    return fetcher_->request_records();
  }
  std::vector<StoreNode> sources =
      select_record_sources(stores, config_, /*selects_own_domain=*/false);
  if (!has_fetched_) {
    std::ranges::copy(select_record_sources(stores, config_, /*selects_own_domain=*/true),
                      std::back_inserter(sources));
  }
  fetcher_.emplace(client_.get_loop(), tls_context_, sources, records_.get_digest(),
                   [this](const NamedValues& values, bool is_last) {
                     // Invalid values are ignored, as they are in etcd, unless they may be all that
                     // the node gets.
                     if (!merge_values(values) && !has_read_etcd_) return false;
                     if (!is_last) return true;
                     // Only an up-to-date store answers the other roles.
                     if (config_.role != net::NodeRole::kStore) {
                       has_fetched_ = true;
                       mark_current();
                     }
                     publish_changes();
                     return true;
                   });
}

// Of three failure domains, one may have been stopped at a confirmation, and one may have lost a
// disk since. The third then has the record, and so has etcd unless it was down too. If a disk is
// known to be new, etcd replaces the third only after a command, which adds the plan's records.
void AdminRecordWatch::count_peer_answers(const std::vector<StoreNode>& stores) {
  const bool is_only_domain =
      select_record_sources(stores, config_, /*selects_own_domain=*/false).empty();
  bool has_complete_peer = false;
  for (const StoreNode& store : stores) {
    const auto answer = fetcher_->get_answers().find(store.name);
    if (answer == fetcher_->get_answers().end()) continue;
    if (is_only_domain || !is_in_own_domain(store, stores, config_)) {
      answered_domains_.emplace(get_failure_domain(store, stores));
      has_complete_peer |= !fetcher_->is_answer_incomplete(store.name);
    }
    has_fetched_ |= answer->second;
  }
  const bool has_silent_domain = std::ranges::any_of(stores, [&](const StoreNode& store) {
    return store.state != StoreState::kLost && !is_in_own_domain(store, stores, config_) &&
           !answered_domains_.contains(std::string(get_failure_domain(store, stores)));
  });
  const bool may_count_etcd =
      (was_current_ && has_complete_peer) || !has_silent_domain || server_->has_admin_request();
  has_two_sources_ = answered_domains_.size() + (has_read_etcd_ ? 1 : 0) >= kReplicaCount - 1;
  has_fetched_ |=
      answered_domains_.size() >= kReplicaCount - 1 || (has_two_sources_ && may_count_etcd);
  if (!has_fetched_) return;
  fetcher_.reset();
  mark_current();
  publish_changes();
}

void AdminRecordWatch::add_pushed_values(const NamedValues& values) {
  merge_values(values);
  publish_changes();
}

void AdminRecordWatch::mark_current() {
  has_unpublished_change_ |= !std::exchange(is_current_, true);
}

void AdminRecordWatch::publish_changes() {
  if (mirror_.is_watching()) repairer_.set_expected_values(prefix_, records_.get_values());
  if (!std::exchange(has_unpublished_change_, false)) return;
  apply_records();
  for (const net::Task& subscriber : subscribers_) subscriber();
  NamedValues values = records_.get_values();
  if (config_.role == net::NodeRole::kStore && is_incomplete())
    values.try_emplace(kIncompleteMarkerName);
  files_.write_values(
      kRecordFileName, std::move(values),
      [saved_digest = saved_digest_, digest = records_.get_digest()] { *saved_digest = digest; });
}

void AdminRecordWatch::apply_records() {
  tls_context_->exclude_nodes(records_.get_excluded_names());
  if (config_.role == net::NodeRole::kStore)
    server_->set_records(records_, is_current_, is_incomplete());
}

}  // namespace sigedge::control
