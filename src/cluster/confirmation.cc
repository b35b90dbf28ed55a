#include "cluster/confirmation.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>

#include "cluster/polling.h"
#include "control/admin_records.h"
#include "net/socket.h"
#include "service/admin_client.h"

namespace sigedge::cluster {
namespace {

constexpr std::size_t kMaxConcurrentScrapes = 32;

struct PendingNode {
  SocketAddress admin_address;
  bool is_registered = false;
  Result<std::uint64_t> digest = Error{};
};

using PendingNodes = std::map<std::string, PendingNode>;

Result<std::uint64_t> fetch_record_digest(const SocketAddress& admin_address) {
  const Result<service::MetricSamples> metrics = service::fetch_metrics(admin_address);
  if (!metrics) return metrics.error();
  const auto sample = std::ranges::find(metrics->samples, control::kRecordDigestMetric,
                                        &service::MetricSample::name);
  if (sample == metrics->samples.end()) return Error{"its release cannot confirm"};
  return static_cast<std::uint64_t>(sample->value);
}

void fetch_record_digests(PendingNodes& nodes) {
  std::vector<std::future<void>> scrapes;  // Destroying one waits for it.
  for (auto& entry : nodes) {
    if (scrapes.size() == kMaxConcurrentScrapes) scrapes.clear();
    scrapes.push_back(std::async(std::launch::async, [&node = entry.second] {
      node.digest = fetch_record_digest(node.admin_address);
    }));
  }
}

Result<PendingNodes> list_pending_nodes(const Plan& plan, control::ControlAdmin& control,
                                        const std::vector<Role>& roles) {
  PendingNodes nodes;
  for (const Node& node : plan.nodes) {
    if (!node.is_spare && std::ranges::count(roles, node.role) != 0)
      nodes[node.name] = {node.admin_address};
  }
  const Result<std::vector<control::NodeRecord>> records = control.read_nodes();
  if (!records) return records.error();
  for (const control::NodeRecord& record : *records) {
    if (std::ranges::count(roles, record.get_role()) == 0) continue;
    PendingNode& node = nodes[record.get_name()];
    node.is_registered = true;
    if (!record.admin_address.ip.is_wildcard()) node.admin_address = record.admin_address;
  }
  return nodes;
}

}  // namespace

Result<std::vector<std::string>> wait_for_confirmation(const Plan& plan,
                                                       control::ControlAdmin& control,
                                                       const std::vector<Role>& roles,
                                                       Duration timeout) {
  std::set<std::uint64_t> expected_digests;  // Other commands can add records meanwhile.
  std::set<std::string> confirmed_names;
  std::vector<std::string> stopped_names;
  const auto check_nodes = [&]() -> Result<> {
    const Result<std::uint64_t> digest = control.synchronize_records();
    if (!digest) return digest.error();
    expected_digests.insert(*digest);
    Result<PendingNodes> nodes = list_pending_nodes(plan, control, roles);
    if (!nodes) return nodes.error();
    for (const std::string& name : confirmed_names) nodes->erase(name);
    fetch_record_digests(*nodes);

    stopped_names.clear();
    std::vector<std::string> failures;
    for (const auto& [name, node] : *nodes) {
      const std::string cause = node.digest ? "it has other records" : node.digest.error().message;
      if (node.digest && expected_digests.contains(*node.digest)) {
        confirmed_names.insert(name);
      } else if (!node.is_registered && cause.ends_with(net::describe_errno(ECONNREFUSED))) {
        stopped_names.push_back(name);
      } else {
        failures.push_back(fmt::format("{} ({})", name, cause));
      }
    }
    if (failures.empty()) return {};
    return make_error("not confirmed by {}", fmt::join(failures, ", "));
  };
  if (const Result<> result = poll_until_success(check_nodes, timeout); !result) {
    return make_error("the change is stored, but the {}", result.error().message);
  }
  return stopped_names;
}

}  // namespace sigedge::cluster
