// The nodes that etcd's registrations show, which a plan can lack.
#pragma once

#include "cluster/operations/admin_connection.h"

namespace sigedge::cluster {

// Returns whether `name` is ROLE:INDEX, as only `sigedge add` and a new plan choose it.
bool is_planned_name(std::string_view name);

// A wildcard admin address gets the IP address that the node advertises.
Node make_running_node(const control::NodeRecord& record, CellId cell_id);

// Fails if no etcd member, store or gateway of a cell among several accepts or refuses a connection
// within 3 s. The timeouts of a command's consecutive requests would add up to 19 s.
Result<> check_cell_answers(const Plan& plan, const AdminConnection& admin);

// Makes each registered node an active node of `plan`, with its registered admin address. `plan`
// has one cell, and must not be saved afterwards.
Result<> add_running_nodes(Plan& plan, AdminConnection& admin);

// Returns the plan of the cell in which `name` is registered, after add_running_nodes().
Result<Plan> find_running_node(const Plan& plan, const std::string& name);

}  // namespace sigedge::cluster
