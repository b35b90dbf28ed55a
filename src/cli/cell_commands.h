// sigedge cell.
#pragma once

#include "cli/cluster_commands.h"
#include "cli/member_commands.h"

namespace sigedge::cli {

struct CellArguments {
  std::string name;
  std::string region;
  std::optional<std::uint16_t> weight;
  std::string partner_name;  // "none" removes the partner.
  std::map<cluster::Role, std::size_t> node_counts;
};

Result<> initialize_cells(cluster::Plan& plan, const CellArguments& arguments);
// It uses the hosts and the core of `plan_arguments`.
Result<> add_cell(cluster::Plan& plan, const CellArguments& arguments,
                  const PlanArguments& plan_arguments, const MembershipArguments& membership);
Result<> change_cell(cluster::Plan& plan, const CellArguments& arguments);
Result<> drain_cell(cluster::Plan& plan, const CellArguments& arguments,
                    const MembershipArguments& membership);
Result<> remove_cell(cluster::Plan& plan, const CellArguments& arguments,
                     const MembershipArguments& membership);

}  // namespace sigedge::cli
