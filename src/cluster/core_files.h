// The Kamailio configuration of a plan's SIP core. docs/kamailio.md describes it.
#pragma once

#include "cluster/plan.h"

namespace sigedge::cluster {

inline constexpr std::string_view kCoreDirectoryName = "kamailio";

// Returns the directory with the kamailio.cfg of entry `core_index` in the plan's core pool.
std::filesystem::path get_core_directory(const Plan& plan, std::size_t core_index);

// Writes a complete configuration for each entry of the core pool.
Result<> write_core_files(const Plan& plan);
// Adds `gateway` to each dispatcher.list that exists, and keeps the lines that the operator added.
Result<> append_core_gateway(const Plan& plan, const Node& gateway);

}  // namespace sigedge::cluster
