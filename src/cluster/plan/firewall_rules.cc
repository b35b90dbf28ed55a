#include "cluster/plan/firewall_rules.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <set>

#include "base/quote.h"
#include "cluster/plan/config_edits.h"
#include "net/file.h"

namespace sigedge::cluster {
namespace {

constexpr std::string_view kRuleTemplate =
    R"(# Keeps phones' routes out of the connection tracking table, which drops new ones once it is full.
# Do not load it if this host translates these ports. deployment.md describes it.
table inet sigedge
delete table inet sigedge
table inet sigedge {{
  set phone_ports {{ type inet_service; elements = {{ {} }}; }}
  chain prerouting {{
    type filter hook prerouting priority raw;
    meta l4proto {{ tcp, udp }} th dport @phone_ports fib daddr type local notrack
  }}
  chain output {{
    type filter hook output priority raw;
    meta l4proto {{ tcp, udp }} th sport @phone_ports notrack
    meta l4proto {{ tcp, udp }} th dport @phone_ports oif lo notrack
  }}
}}
)";

}  // namespace

Result<> write_firewall_rules(const Plan& plan, const std::vector<const Node*>& nodes,
                              const std::filesystem::path& directory) {
  std::set<std::uint32_t> ports;
  for (const Node* node : nodes) {
    if ((node->role != Role::kProxy && node->role != Role::kListener) || node->is_excluded)
      continue;
    for (const char* key : {"listen_address", "tls_listen_address", "websocket.listen_address"}) {
      const Result<std::string> address = read_config_string(plan, *node, key, "");
      if (!address) return address.error();
      if (address->empty()) continue;
      std::uint32_t port = 0;
      if (!absl::SimpleAtoi(address->substr(address->rfind(':') + 1), &port) || port > UINT16_MAX) {
        return make_error("{}: {} is {}, expected HOST:PORT", plan.get_config_path(*node).string(),
                          key, quote_text(*address));
      }
      ports.insert(port);
    }
  }
  if (ports.empty()) return {};
  return net::write_file_atomically(directory / "notrack.nft",
                                    fmt::format(kRuleTemplate, fmt::join(ports, ", ")), 0644,
                                    net::IfExists::kReplace);
}

}  // namespace sigedge::cluster
