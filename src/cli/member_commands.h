// sigedge add and sigedge drain.
#pragma once

#include "cluster/operations/operations.h"

namespace sigedge::cli {

struct MembershipArguments {
  std::string target;                     // ROLE:INDEX. `add` also accepts ROLE.
  std::optional<std::size_t> zone_index;  // Of `host`.
  std::string host;
  std::string cell_name;  // Of a new node.
  bool wait_until_ready = true;
  bool is_lost = false;
  bool is_stopped = false;
  bool use_json = false;
  Duration timeout = cluster::OperationOptions().timeout;
};

cluster::OperationOptions make_operation_options(const MembershipArguments& arguments);
void report_differing_key(const std::string& key);

Result<> add_member(cluster::Plan& plan, const MembershipArguments& arguments);
Result<> drain_member(cluster::Plan& plan, const MembershipArguments& arguments);

}  // namespace sigedge::cli
