// The Kamailio configuration of a plan's SIP core. docs/kamailio.md describes it.
#pragma once

#include "cluster/plan.h"

namespace sigedge::cluster {

inline constexpr std::string_view kCoreDirectoryName = "kamailio";

// Returns the directory with the kamailio.cfg of entry `core_index` in the plan's core pool.
std::filesystem::path get_core_directory(const Plan& plan, std::size_t core_index);

// Writes the configuration of each entry of the core pool, with a new key. It keeps an existing
// dispatcher.list, and copies any other file that it replaces to NAME.old.
Result<> write_core_files(const Plan& plan);
// Returns false for the plan of an earlier release.
bool has_current_core_files(const Plan& plan);
// Adds `gateway` to each dispatcher.list that exists, and keeps the lines that the operator added.
Result<> append_core_gateway(const Plan& plan, const Node& gateway);

}  // namespace sigedge::cluster
