#include "cluster/operations/admin_connection.h"

#include "net/address_alias.h"
#include "service/secret_file.h"
#include "store/client/store_client.h"

namespace sigedge::cluster {

Result<AdminConnection> open_admin_connection(const Plan& plan,
                                              const std::string& credential_name) {
  if (plan.list_cell_ids().size() > 1) return Error{"the plan has several cells, expected one"};
  const std::string key_path = plan.get_credential_path(credential_name + ".key");
  if (const Result<> mode = service::check_secret_file_mode(key_path); !mode) return mode.error();
  const auto context =
      net::TlsContext::load({.certificate = plan.get_credential_path(credential_name + ".crt"),
                             .key = key_path,
                             .authority = plan.get_credential_path("node-ca.crt")});
  if (!context) return context.error();
  std::set<std::string> excluded_names;
  for (const Node& node : plan.nodes) {
    if (node.is_excluded) excluded_names.insert(node.name);
    if (node.role == Role::kStore)
      (*context)->set_peer_address(node.name, make_store_node(node).address, node.address);
  }
  (*context)->exclude_nodes(std::move(excluded_names));

  control::AdminFiles files;
  if ((*context)->get_certificate_info().role == Role::kAdmin) {
    files = {plan.get_credential_path(kSigningKeyFileName),
             plan.get_credential_path(kAdminRecordFileName)};
  }
  std::vector<control::RecordPeer> nodes;
  for (const Node& node : plan.nodes) {
    if (!node.is_spare && node.role != Role::kControl)
      nodes.push_back({node.name, node.role, node.admin_address});
  }
  const service::ControlConfig config{.endpoints = plan.get_addresses(Role::kControl),
                                      .admin_public_key = plan.admin_public_key};
  return AdminConnection{*context, control::ControlAdmin(config, *context, std::move(files),
                                                         std::move(nodes), plan.get_cell_id())};
}

Result<ClusterTime> read_cluster_time(AdminConnection& admin, Duration timeout) {
  const Result<std::optional<PartitionMap>> map = admin.control.read_partition_map();
  if (!map) return map.error();
  if (!*map) return Error{"etcd has no partition map, expected a cluster that has started"};
  net::EventLoop loop;
  store::StoreClient client(loop, admin.tls_context);
  client.set_map(std::make_shared<const PartitionMap>(**map));
  if (!loop.run_until([&] { return client.get_clock().is_set(); }, timeout)) {
    return make_error("cannot read the cluster time: no store answered within {} s", timeout / 1s);
  }
  return client.get_clock().get_time(net::read_monotonic_time());
}

StoreNode make_store_node(const Node& node) {
  StoreNode store{.name = node.name, .zone = node.get_zone_name(), .address = node.address};
  if (!node.dns_name.empty()) store.address.ip = net::make_address_alias(node.dns_name);
  return store;
}

std::vector<StoreNode> list_active_stores(const Plan& plan) {
  std::vector<StoreNode> stores;
  for (const Node& node : plan.nodes) {
    if (node.role == Role::kStore && !node.is_spare) stores.push_back(make_store_node(node));
  }
  return stores;
}

}  // namespace sigedge::cluster
