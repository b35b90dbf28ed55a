#include "cluster/operations/initial_map.h"

#include <fmt/format.h>

#include <future>

#include "cluster/operations/polling.h"
#include "cluster/plan/plan_file.h"
#include "control/control_client.h"
#include "net/file.h"
#include "service/admin_client.h"
#include "store/client/map_query.h"
#include "store/client/rebalance.h"

namespace sigedge::cluster {
namespace {

constexpr Duration kStoreStartTimeout = 30s;

// Returns whether version 1 of the map is, or will be, that of the plan's active stores.
bool has_original_stores(const Plan& plan, const StoreList& store_list) {
  if (!store_list.stores.empty()) {
    return store_list == StoreList{.version = 1, .stores = list_active_stores(plan)};
  }
  const std::size_t store_count = plan.has_cells()
                                      ? plan.get_cell(plan.get_cell_id()).initial_store_count
                                      : plan.options.stores.count;
  return std::ranges::all_of(plan.nodes, [&](const Node& node) {
    return node.role != Role::kStore ||
           (node.activation_count == 0 &&
            node.is_spare == (plan.get_index_in_cell(node) >= store_count));
  });
}

bool is_plan_initialized(const Plan& plan) {
  return std::filesystem::exists(get_initialized_path(plan, plan.get_cell_id()));
}

Result<> mark_plan_initialized(const Plan& plan) {
  if (is_plan_initialized(plan)) return {};
  return net::write_file_atomically(get_initialized_path(plan, plan.get_cell_id()),
                                    "This cluster has had a partition map.\n", 0644,
                                    net::IfExists::kReplace);
}

enum class LocalStores : std::uint8_t { kUnknown, kAllActive, kSomeInactive };

// Every store of a local cluster has its directory in data/, even if plan.json lacks that store.
LocalStores classify_local_stores(const Plan& plan) {
  if (!plan.options.hosts.empty()) return LocalStores::kUnknown;
  const Result<Plan> whole_plan = plan.has_cells() ? load_plan(plan.directory) : plan;
  if (!whole_plan) return LocalStores::kUnknown;
  bool has_store_directory = false;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(plan.directory / "data", error)) {
    if (!entry.path().filename().string().starts_with(to_string(Role::kStore))) continue;
    has_store_directory = true;
    const auto owns_directory = [&](const Node& node) {
      return (!node.is_spare || node.cell_id != plan.get_cell_id()) &&
             plan.get_data_directory(node) == entry.path();
    };
    if (std::ranges::none_of(whole_plan->nodes, owns_directory)) return LocalStores::kSomeInactive;
  }
  return has_store_directory ? LocalStores::kAllActive : LocalStores::kUnknown;
}

Result<> check_stores_lack_map(const AdminConnection& admin, const std::vector<StoreNode>& stores,
                               std::size_t min_answer_count) {
  const store::StoreMaps maps = store::fetch_store_maps(admin.tls_context, stores);
  for (const auto& [name, map] : maps) {
    if (!map) continue;
    return make_error("{} has partition map {}, and has not written it back to etcd", name,
                      map->version);
  }
  if (maps.size() >= min_answer_count) return {};
  std::vector<std::string> silent_names;
  for (const StoreNode& store : stores) {
    if (!maps.contains(store.name)) silent_names.push_back(store.name);
  }
  return make_error(
      "etcd has no partition map, and stores that may have one do not answer: {}; start them, or "
      "run `sigedge drain --lost` for those that are destroyed",
      fmt::join(silent_names, ", "));
}

// Nodes keep the map in their state directories, from which they do not write it back.
bool has_node_with_later_map(const Plan& plan) {
  constexpr std::size_t kMaxQueryCount = 256;
  std::vector<std::future<bool>> answers;
  for (const Node& node : plan.nodes) {
    if (node.role == Role::kControl || node.is_spare || answers.size() == kMaxQueryCount) continue;
    answers.push_back(std::async(std::launch::async, [&node] {
      const Result<service::MetricSamples> metrics = service::fetch_metrics(node.admin_address);
      return metrics && metrics->sum_values(control::kMapVersionMetric) > 1;
    }));
  }
  return std::ranges::any_of(answers, [](std::future<bool>& answer) { return answer.get(); });
}

Result<> publish_partition_map(const Plan& plan, AdminConnection& admin, bool is_map_lost) {
  control::ControlAdmin& control = admin.control;
  const bool is_admin = admin.tls_context->get_certificate_info().role == Role::kAdmin;
  const std::vector<StoreNode> stores = list_active_stores(plan);
  const Result<bool> has_map = control.has_partition_map();
  if (!has_map) return has_map.error();
  if (*has_map) {
    if (Result<> marked = mark_plan_initialized(plan); !marked) return marked;
    // The stores replace an invalid map.
    return is_admin && control.read_partition_map() ? store::reconcile_store_maps(control, stores)
                                                    : Result<>();
  }

  const std::shared_ptr<const StoreList> signed_list = control.get_store_list();
  const StoreList store_list = signed_list ? *signed_list : StoreList();
  const bool is_original = has_original_stores(plan, store_list);
  // A host's export can be older than the plan, and lack the stores that were added since.
  const std::size_t min_answer_count =
      is_original && is_admin ? stores.size() / 2 + 1 : stores.size();
  if (Result<> result = check_stores_lack_map(admin, stores, min_answer_count); !result)
    return result;
  const LocalStores local_stores = classify_local_stores(plan);
  const bool has_had_map = is_plan_initialized(plan) || !store_list.stores.empty() ||
                           (is_original && local_stores == LocalStores::kSomeInactive);
  if (has_had_map && !is_map_lost && local_stores != LocalStores::kAllActive) {
    return Error{kLostMapMessage};
  }
  if (is_original && !is_map_lost && has_node_with_later_map(plan)) return Error{kLostMapMessage};
  Result<PartitionMap> map = make_initial_partition_map(stores);
  if (!map) return map.error();
  if (!is_original || is_map_lost) {
    if (signed_list && !is_admin) {
      return Error{
          "etcd has no partition map, and the plan's stores have changed; run `sigedge cluster "
          "init` with the administrator's credentials"};
    }
    // Proxies can still have any map that the stores have lost.
    *map = renumber_partition_map(*map, store_list.get_max_map_version() + 1);
  }
  const Result<> written = control.write_partition_map(*map, /*base_version=*/0);
  // A new cluster has no revocation that a silent zone could hold.
  if (written && is_admin && !has_had_map)
    std::ignore = control.publish_records(/*is_current=*/true);
  return written ? mark_plan_initialized(plan) : written;
}

}  // namespace

Result<> publish_initial_partition_map(const Plan& plan, const std::string& credential_name) {
  Result<AdminConnection> admin = open_admin_connection(plan, credential_name);
  if (!admin) return admin.error();
  if (Result<> result = admin->control.synchronize_records(); !result) return result;
  Result<> published = publish_partition_map(plan, *admin, /*is_map_lost=*/false);
  if (published && admin->control.get_records().has_batches())
    std::ignore = admin->control.publish_records(/*is_current=*/false);
  return published;
}

Result<> initialize_cluster(const Plan& plan, bool is_map_lost, bool assumes_current) {
  Result<AdminConnection> admin = open_admin_connection(plan);
  if (!admin) return admin.error();
  if (Result<> result = admin->control.synchronize_records(); !result) return result;
  Result<> published = poll_until_success(
      [&] { return publish_partition_map(plan, *admin, is_map_lost); }, kStoreStartTimeout);
  if (!published) return published;
  published = admin->control.publish_records(assumes_current);
  return assumes_current ? published : Result<>();
}

}  // namespace sigedge::cluster
