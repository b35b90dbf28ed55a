#include "cluster/admin_connection.h"

namespace sigedge::cluster {

Result<AdminConnection> open_admin_connection(const Plan& plan,
                                              const std::string& credential_name) {
  const auto context =
      net::TlsContext::load({.certificate = plan.get_credential_path(credential_name + ".crt"),
                             .key = plan.get_credential_path(credential_name + ".key"),
                             .authority = plan.get_credential_path("node-ca.crt")});
  if (!context) return context.error();
  return AdminConnection{
      *context, control::ControlAdmin({.endpoints = plan.get_addresses(Role::kControl)}, *context)};
}

Result<> publish_initial_partition_map(const Plan& plan, const std::string& credential_name) {
  Result<AdminConnection> admin = open_admin_connection(plan, credential_name);
  if (!admin) return admin.error();
  const Result<std::optional<PartitionMap>> existing_map = admin->control.read_partition_map();
  if (!existing_map) return existing_map.error();
  if (*existing_map) return {};

  std::vector<StoreNode> stores;
  for (const Node& node : plan.nodes) {
    if (node.role == Role::kStore && !node.is_spare) stores.push_back(make_store_node(node));
  }
  const Result<PartitionMap> map = make_initial_partition_map(stores);
  return map ? admin->control.write_partition_map(*map) : map.error();
}

StoreNode make_store_node(const Node& node) {
  return {.name = node.name, .zone = node.get_zone_name(), .address = node.address};
}

}  // namespace sigedge::cluster
