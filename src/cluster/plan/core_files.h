// The Kamailio configuration of a plan's SIP core. docs/kamailio.md describes it.
#pragma once

#include "cluster/plan/plan.h"

namespace sigedge::cluster {

inline constexpr std::string_view kCoreDirectoryName = "kamailio";

// Returns the directory with the kamailio.cfg of entry `core_index` in the plan's core pool.
// Returns "tcp", "udp" or "tls".
std::string get_core_transport_name(const Plan& plan);
// With TLS, the certificate of every core node has this DNS name.
std::string get_core_certificate_name(const Plan& plan);
// With TLS, replaces each core node's key, certificate and list of trusted authorities.
Result<> write_core_credentials(const Plan& plan);

std::filesystem::path get_core_directory(const Plan& plan, std::size_t core_index);

// Writes the configuration of each entry of the core pool that is not current. It keeps the pool's
// key, the sigedge.* settings and dispatcher.list, and copies any other file that it changes to
// NAME.old, or to NAME.old.2 and so on if that exists.
Result<> write_core_files(const Plan& plan);
// Returns false if a file is missing, or if the scripts are those of another release.
bool has_current_core_files(const Plan& plan);
// Adds the lines of `gateway` that each existing dispatcher.list lacks, and keeps all others.
Result<> append_core_gateway(const Plan& plan, const Node& gateway);
// Writes the files of the pool's entries from `previous_count` on, and makes them the others'
// peers.
Result<> extend_core_pool(const Plan& plan, std::size_t previous_count);

}  // namespace sigedge::cluster
