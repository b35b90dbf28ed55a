#include "cluster/operations/upgrade.h"

#include "cluster/operations/admin_connection.h"
#include "cluster/plan/config_edits.h"
#include "cluster/plan/core_files.h"
#include "service/key_ring_file.h"

namespace sigedge::cluster {
namespace {

Result<> upgrade_records_and_files(Plan& plan) {
  if (Result<> created = create_cluster_identity(plan); !created) return created;
  Result<AdminConnection> admin = open_admin_connection(plan);
  if (!admin) return admin.error();
  if (Result<> result = admin->control.sign_existing_records(); !result) return result;

  const std::string key_ring_path = plan.get_credential_path(kKeyRingFileName);
  const Result<service::KeyRingFile> key_ring = service::read_key_ring_file(key_ring_path);
  if (!key_ring) return key_ring.error();
  Result<> result = service::write_key_ring_file(key_ring_path, *key_ring, net::IfExists::kReplace);
  for (const Node& node : plan.nodes) {
    if (result && node.role != Role::kControl) result = upgrade_config_file(plan, node);
  }
  return result;
}

}  // namespace

Result<bool> upgrade_plan(Plan& plan) {
  bool needs_upgrade = false;
  const Result<> result = update_plan(plan, [&] {
    const bool needs_core_files = !has_current_core_files(plan);
    needs_upgrade = needs_core_files || !plan.admin_public_key;
    const Result<> upgraded = plan.admin_public_key ? Result<>() : upgrade_records_and_files(plan);
    return upgraded && needs_core_files ? write_core_files(plan) : upgraded;
  });
  if (!result) return result.error();
  return needs_upgrade;
}

}  // namespace sigedge::cluster
