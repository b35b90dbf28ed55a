#include "cluster/operations/etcd_members.h"

#include <algorithm>

#include "cluster/operations/polling.h"
#include "cluster/plan/config_edits.h"
#include "control/etcd/etcd_client.h"

namespace sigedge::cluster {
namespace {

// etcd refuses a change until its peers have been connected for 5 s.
constexpr Duration kMemberChangeTimeout = 20s;

// Removes the spares of `plan` from etcd, and then adds its joining members.
Result<> try_member_changes(const Plan& plan, const AdminConnection& admin) {
  net::EventLoop loop;
  control::EtcdClient etcd(loop, plan.get_addresses(Role::kControl), admin.tls_context);
  const auto send_request = [&](const control::EtcdRequest& request) {
    Result<control::EtcdResponse> response = Error{};
    etcd.send_request(request, [&](Result<control::EtcdResponse> result) {
      response = std::move(result);
      loop.stop();
    });
    loop.run();
    return response;
  };

  const auto list = send_request(control::make_member_list_request());
  if (!list) return list.error();
  std::deque<control::EtcdRequest> requests;
  for (const Node& node : plan.nodes) {
    if (node.role != Role::kControl) continue;
    const std::string peer_url = make_peer_url(node);
    const auto member = std::ranges::find(list->members, peer_url, &control::EtcdMember::peer_url);
    if (member != list->members.end() && node.is_spare) {
      requests.push_front(control::make_member_remove_request(member->id));
    } else if (member == list->members.end() && !node.is_spare && node.is_joining) {
      requests.push_back(control::make_member_add_request(peer_url));
    }
  }
  for (const control::EtcdRequest& request : requests) {
    if (const auto response = send_request(request); !response) return response.error();
  }
  return {};
}

}  // namespace

Result<> announce_etcd_members(const Plan& plan, const OperationOptions& options) {
  const Result<AdminConnection> admin = open_admin_connection(plan);
  if (!admin) return admin.error();
  const Result<> changed =
      poll_until_success([&] { return try_member_changes(plan, *admin); },
                         std::min(options.timeout, kMemberChangeTimeout), options.is_cancelled);
  if (!changed) {
    return make_error(
        "cannot change etcd's members: {}; start or drain each member that is down, and repeat "
        "the command",
        changed.error().message);
  }
  for (const Node& node : plan.nodes) {
    if (node.role == Role::kControl) continue;
    if (Result<> updated = update_control_endpoints(plan, node); !updated) return updated;
  }
  options.report_progress("Updated control.endpoints in config/. Nodes read it when they start.");
  return {};
}

Result<> remove_etcd_member(Plan& plan, const std::string& name, const OperationOptions& options) {
  return update_plan(plan, [&]() -> Result<> {
    for (Node& node : plan.nodes) node.is_spare = node.is_spare || node.name == name;
    const Result<const Node*> member = plan.find_node(name);
    if (!member) return member.error();
    const Plan cell_plan = plan.select_cell((*member)->cell_id);
    if (cell_plan.get_addresses(Role::kControl).empty()) {
      return make_error("cannot drain {}: it is the only etcd member", name);
    }
    return announce_etcd_members(cell_plan, options);
  });
}

}  // namespace sigedge::cluster
