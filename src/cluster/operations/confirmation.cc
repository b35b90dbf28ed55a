#include "cluster/operations/confirmation.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <map>
#include <set>

#include "cluster/operations/polling.h"
#include "cluster/operations/running_nodes.h"
#include "net/closed_port.h"
#include "net/socket.h"
#include "service/admin_client.h"

namespace sigedge::cluster {
namespace {

constexpr std::size_t kMaxConcurrentScrapes = 32;

Result<std::uint64_t> get_record_digest(const Result<service::MetricSamples>& metrics) {
  if (!metrics) return metrics.error();
  const auto sample = std::ranges::find(metrics->samples, control::kRecordDigestMetric,
                                        &service::MetricSample::name);
  if (sample == metrics->samples.end()) return Error{"it reports no digest of its records"};
  return static_cast<std::uint64_t>(sample->value);
}

class ConfirmationPoller {
 public:
  ConfirmationPoller(const Plan& plan, AdminConnection& admin, const ConfirmationOptions& options)
      : admin_(admin), options_(options), stores_(list_active_stores(plan)) {
    for (const Node& node : plan.nodes) {
      if (node.is_spare) spare_names_.insert(node.name);
      if (node.is_spare || node.role == Role::kControl) continue;
      nodes_[node.name].target = {node.name, node.role, node.admin_address};
    }
  }

  Result<> poll_nodes() {
    // The first exchange precedes etcd, whose silence must not delay the change.
    if (expected_digests_.empty()) std::ignore = exchange_records();
    if (confirmation_.etcd_result) {
      confirmation_.etcd_result = read_etcd();
      confirmation_.has_etcd_answered = admin_.control.is_connected();
    }
    if (Result<> saved = exchange_records(); !saved) return saved;
    if (!change_result_) return change_result_;
    // A stopped node that starts copies another node, which must have confirmed by then.
    Result<> result = poll_unconfirmed_nodes();
    return result && !confirmation_.stopped_names.empty() ? poll_unconfirmed_nodes() : result;
  }

  [[nodiscard]] const Confirmation& get_confirmation() const { return confirmation_; }
  // An error is final: another command has reversed the change.
  [[nodiscard]] const Result<>& get_change_result() const { return change_result_; }

 private:
  struct NodeState {
    control::RecordPeer target;
    bool is_registered = false;
    bool has_answered = false;
    bool is_stopped = false;  // Unless it is registered.
    std::size_t known_proxy_count = 0;
    Result<> result = Error{};
  };

  Result<> exchange_records() {
    std::vector<control::RecordPeer> peers;
    for (const auto& [name, node] : nodes_) peers.push_back(node.target);
    Result<> result = admin_.control.exchange_records(std::move(peers));
    if (expected_digests_.insert(admin_.control.get_records().get_digest()).second &&
        change_result_)
      change_result_ = admin_.control.check_written_changes();
    return result;
  }

  Result<> poll_unconfirmed_nodes() {
    std::vector<std::future<void>> scrapes;  // Destroying one waits for it.
    for (auto& [name, node] : nodes_) {
      if (node.result) continue;
      if (scrapes.size() == kMaxConcurrentScrapes) scrapes.clear();
      scrapes.push_back(
          std::async(std::launch::async, &ConfirmationPoller::poll_node, this, std::ref(node)));
    }
    scrapes.clear();
    return check_results();
  }

  Result<> read_etcd() {
    for (auto& [name, node] : nodes_) node.is_registered = false;
    if (Result<> result = admin_.control.synchronize_records(); !result) return result;
    const Result<std::vector<control::NodeRecord>> records = admin_.control.read_nodes();
    if (!records) return records.error();
    for (const control::NodeRecord& record : *records) {
      if (admin_.control.get_records().is_excluded(record.get_name())) continue;
      NodeState& node = nodes_[record.get_name()];
      node.is_registered = true;
      if (record.admin_address.ip.is_wildcard() && !node.target.name.empty()) continue;
      node.target = {record.get_name(), record.get_role(),
                     make_running_node(record, {}).admin_address};
    }
    // A silent spare counts only until its lease expires: a later command would not know of it.
    std::erase_if(nodes_, [&](const auto& entry) {
      return spare_names_.contains(entry.first) && !entry.second.is_registered &&
             !entry.second.has_answered;
    });
    return {};
  }

  void poll_node(NodeState& node) const {
    const auto metrics = service::fetch_metrics(node.target.address, 2s, node.target.name);
    const Result<std::uint64_t> digest = get_record_digest(metrics);
    node.result = digest ? Result<>() : digest.error();
    node.has_answered = static_cast<bool>(metrics);
    if (metrics)
      node.known_proxy_count = std::llround(metrics->sum_values("sigedge_known_proxies"));
    node.is_stopped =
        !metrics && (std::ranges::count(options_.stopped_names, node.target.name) != 0 ||
                     (metrics.error().message.ends_with(net::describe_errno(ECONNREFUSED)) &&
                      net::check_port_closed(node.target.address)));
    if (!digest || expected_digests_.contains(*digest)) return;
    node.result = Error{"it has other records"};
    const Result<> pushed = admin_.control.push_legacy_records(node.target.name);
    if (!pushed) node.result = make_error("it has other records; {}", pushed.error().message);
  }

  [[nodiscard]] bool may_have_unknown_proxies() const {
    const std::size_t count = std::ranges::count_if(
        nodes_, [](const auto& entry) { return entry.second.target.role == Role::kProxy; });
    return count == 0 || std::ranges::any_of(nodes_, [&](const auto& entry) {
             return entry.second.known_proxy_count > count;
           });
  }

  Result<> check_results() {
    std::vector<std::string>& stopped_names = confirmation_.stopped_names;
    stopped_names.clear();
    std::vector<std::string> failures;
    bool has_silent_node = false;
    for (const auto& [name, node] : nodes_) {
      if (node.result) continue;
      const std::string& cause = node.result.error().message;
      if (!node.is_registered && node.is_stopped) {
        stopped_names.push_back(name);
      } else {
        failures.push_back(fmt::format("{} ({})", name, cause));
        has_silent_node |= !node.is_registered && !node.has_answered;
      }
    }
    std::set<std::string_view> stopped_domains;
    for (const StoreNode& store : stores_) {
      if (std::ranges::count(stopped_names, store.name) == 0) continue;
      stopped_domains.insert(control::get_failure_domain(store, stores_));
    }
    confirmation_.has_stopped_store = !stopped_domains.empty();
    if (stopped_domains.size() > 1) {
      failures.push_back(
          fmt::format("enough stores (stopped: {})", fmt::join(stopped_domains, ", ")));
    }
    if (!confirmation_.etcd_result && may_have_unknown_proxies())
      failures.emplace_back("the proxies outside the plan, which only etcd lists");
    if (failures.empty()) return {};
    return make_error(
        "not confirmed by {}{}", fmt::join(failures, ", "),
        has_silent_node ? "; list in --stopped each node that you know to be stopped" : "");
  }

  AdminConnection& admin_;
  const ConfirmationOptions& options_;
  std::vector<StoreNode> stores_;
  std::set<std::string> spare_names_;
  std::map<std::string, NodeState> nodes_;
  // Each is of a set of records that has the change. Other commands can add records meanwhile.
  std::set<std::uint64_t> expected_digests_;
  Result<> change_result_;
  Confirmation confirmation_;
};

}  // namespace

Result<Confirmation> wait_for_confirmation(const Plan& plan, AdminConnection& admin,
                                           const ConfirmationOptions& options) {
  ConfirmationPoller poller(plan, admin, options);
  const Result<> result = poll_until_success([&] { return poller.poll_nodes(); }, options.timeout,
                                             [&] { return !poller.get_change_result(); });
  if (!poller.get_change_result()) return poller.get_change_result().error();
  if (!result) return make_error("the change is stored, but the {}", result.error().message);
  return poller.get_confirmation();
}

}  // namespace sigedge::cluster
