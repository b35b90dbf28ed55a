#include "control/admin_record_watch.h"

#include <algorithm>

#include "control/key_layout.h"
#include "crypto/system_random.h"
#include "service/log.h"

namespace sigedge::control {
namespace {

constexpr const char* kRecordFileName = "admin-records";
// Other stores are asked, on new connections, if none has answered for this long.
constexpr Duration kFetchTimeout = 5s;

std::vector<StoreNode> select_record_sources(const PartitionMap& map, std::string_view own_name) {
  std::vector<StoreNode> stores;
  const std::size_t first_index = get_system_random().generate_u64() % map.nodes.size();
  for (std::size_t offset = 0; offset < map.nodes.size() && stores.size() < kReplicaCount;
       ++offset) {
    const StoreNode& store = map.nodes[(first_index + offset) % map.nodes.size()];
    if (store.name != own_name && store.state != StoreState::kLost) stores.push_back(store);
  }
  return stores;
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
      tls_context_(std::move(tls_context)),
      records_(config.control.admin_public_key),
      repairer_(client, mirror) {
  if (const std::optional<NamedValues> saved_values = files.read_values(kRecordFileName)) {
    merge_values(*saved_values);
    apply_records();
    *saved_digest_ = records_.get_digest();
  }
  mirror.subscribe([this, prefix = KeyLayout{config.control.prefix}.get_shared_prefix()] {
    merge_values(mirror_.get_values(prefix));
    publish_records();
    repairer_.set_expected_values(prefix, records_.get_values());
  });
}

void AdminRecordWatch::poll_stores(const PartitionMap& map) {
  if (client_.is_connected() && mirror_.is_watching()) return fetcher_.reset();
  if (fetcher_ && net::read_monotonic_time() - fetcher_->get_last_progress_time() < kFetchTimeout) {
    return fetcher_->request_records();
  }
  fetcher_.emplace(client_.get_loop(), tls_context_, select_record_sources(map, config_.name),
                   records_.get_digest(), [this](const NamedValues& values, bool is_last) {
                     if (!merge_values(values)) return false;
                     if (is_last) publish_records();
                     return true;
                   });
}

void AdminRecordWatch::publish_records() {
  const bool was_current = std::exchange(is_current_, true);
  if (!std::exchange(has_unpublished_change_, false) && was_current) return;
  apply_records();
  for (const net::Task& subscriber : subscribers_) subscriber();
  files_.write_values(
      kRecordFileName, records_.get_values(),
      [saved_digest = saved_digest_, digest = records_.get_digest()] { *saved_digest = digest; });
}

void AdminRecordWatch::apply_records() {
  tls_context_->exclude_nodes(records_.get_excluded_names());
  if (config_.role == net::NodeRole::kStore) server_->set_records(records_);
}

}  // namespace sigedge::control
