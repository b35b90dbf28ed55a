#include "cli/flow_commands.h"

#include "cli/identity_aliases.h"
#include "cli/table.h"
#include "cluster/operations/cell_tasks.h"
#include "cluster/operations/operations.h"
#include "service/key_ring_file.h"
#include "store/disk/record_listing.h"

namespace sigedge::cli {
namespace {

// Stores cannot read identities and so have no index of them: this decrypts every record.
Result<std::map<FlowId, FlowRecord>> find_flow_records(const cluster::Plan& plan,
                                                       cluster::AdminConnection& admin,
                                                       const std::set<std::string>& aliases,
                                                       ClusterTime min_creation_time = {}) {
  const auto key_ring = service::load_key_ring(plan.get_cell_key_ring_path(plan.get_cell_id()));
  if (!key_ring) return key_ring.error();
  const Result<std::optional<PartitionMap>> map = admin.control.read_partition_map();
  if (!map) return map.error();
  if (!*map) return Error{"etcd has no partition map, expected a cluster that has started"};
  const Result<ClusterTime> now = cluster::read_cluster_time(admin);
  if (!now) return now.error();
  std::set<std::string> canonical_identities;
  for (const std::string& alias : aliases)
    canonical_identities.insert(canonicalize_identity(alias));
  std::map<FlowId, FlowRecord> records;
  const auto visit_record = [&](const SealedRecord& sealed) {
    const std::optional<FlowRecord> record = open_record(**key_ring, sealed);
    if (record && canonical_identities.contains(canonicalize_identity(record->identity)) &&
        record->expires_at > *now) {
      records.emplace(record->flow_id, *record);
    }
  };
  const Result<> listed =
      store::list_cluster_records(**map, admin.tls_context, visit_record, min_creation_time);
  if (!listed) return listed.error();
  return records;
}

struct CellRecords {
  std::string revocation_state;
  Table rows;
};

Result<CellRecords> list_cell_records(const cluster::Plan& plan,
                                      const std::set<std::string>& aliases) {
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  if (!admin) return admin.error();
  const auto records = find_flow_records(plan, *admin, aliases);
  if (!records) return records.error();
  CellRecords output{describe_revocation(*admin, aliases)};
  const Revocations& revocations = admin->control.get_records().get_revocations();
  for (const auto& [flow_id, record] : *records) {
    output.rows.push_back(
        {to_string(flow_id), to_string(make_endpoint_id(record.identity, record.instance)),
         format_time(record.created_at), format_time(record.expires_at),
         revocations.is_revoked(record.identity, record.created_at, record.certificate_tag)
             ? "revoked"
             : "valid"});
    if (plan.has_cells()) output.rows.back().push_back(plan.get_cell(plan.get_cell_id()).name);
  }
  return output;
}

}  // namespace

Result<> list_flow_records(const cluster::Plan& plan, const std::string& identity) {
  const Result<std::set<std::string>> aliases = list_identity_aliases(plan, identity);
  if (!aliases) return aliases.error();
  const auto cells = cluster::run_in_cells(
      plan, [&](const cluster::Plan& cell_plan) { return list_cell_records(cell_plan, *aliases); });
  if (Result<> listed = cluster::join_cell_errors(plan, cells); !listed) return listed;
  Table table = {{"FLOW", "ENDPOINT", "CREATED", "EXPIRES", "STATE"}};
  if (plan.has_cells()) table.back().emplace_back("HOME");
  std::map<CellId, std::string> states;
  for (const auto& [cell_id, records] : cells) {
    states[cell_id] = records->revocation_state;
    table.insert(table.end(), records->rows.begin(), records->rows.end());
  }
  fmt::print("{} {}. Unexpired flow records: {}\n", identity, join_revocation_states(plan, states),
             table.size() - 1);
  if (table.size() > 1) print_table(table);
  return {};
}

Result<> check_flows_precede(const cluster::Plan& plan, cluster::AdminConnection& admin,
                             const std::set<std::string>& aliases, ClusterTime now) {
  const auto records = find_flow_records(plan, admin, aliases, now);
  if (!records) return records.error();
  const Revocations& revocations = admin.control.get_records().get_revocations();
  ClusterTime latest_time;
  for (const auto& [flow_id, record] : *records) {
    if (revocations.is_revoked(record.identity, record.created_at))
      latest_time = std::max(latest_time, record.created_at);
  }
  if (latest_time < now) return {};
  return make_error(
      "a revoked flow is dated {}, expected a time before the cluster time {}; repeat the command "
      "after that date, or after `sigedge key retire`",
      format_time(latest_time), format_time(now));
}

}  // namespace sigedge::cli
