#include "cluster/confirmation.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>

#include "cluster/polling.h"
#include "control/record_exchange.h"
#include "net/closed_port.h"
#include "net/socket.h"
#include "service/admin_client.h"

namespace sigedge::cluster {
namespace {

constexpr std::size_t kMaxConcurrentScrapes = 32;
// A node that etcd has not updated within this time is sent the records.
constexpr Duration kWatchDeliveryTimeout = 500ms;

Result<std::uint64_t> get_record_digest(const Result<service::MetricSamples>& metrics) {
  if (!metrics) return metrics.error();
  const auto sample = std::ranges::find(metrics->samples, control::kRecordDigestMetric,
                                        &service::MetricSample::name);
  if (sample == metrics->samples.end()) return Error{"its release cannot confirm"};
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
    if (confirmation_.etcd_result) {
      confirmation_.etcd_result = read_etcd();
      confirmation_.has_etcd_answered = admin_.control.is_connected();
    }
    if (!confirmation_.etcd_result) fetch_unknown_records();
    change_result_ = admin_.control.check_written_change();
    if (!change_result_) return change_result_;
    if (written_values_ != admin_.control.get_written_values()) {
      // A corrected summary must reach the stores too, or no other command could learn of it.
      written_values_ = admin_.control.get_written_values();
      expected_digests_.clear();
      for (auto& [name, node] : nodes_) node.result = Error{};
    }
    expected_digests_.insert(admin_.control.get_records().get_digest());
    const bool may_push = !confirmation_.etcd_result || net::read_monotonic_time() >= push_time_;
    std::vector<std::future<void>> scrapes;  // Destroying one waits for it.
    for (auto& [name, node] : nodes_) {
      if (node.result) continue;
      if (scrapes.size() == kMaxConcurrentScrapes) scrapes.clear();
      scrapes.push_back(std::async(std::launch::async, &ConfirmationPoller::poll_node, this,
                                   std::ref(node), may_push));
    }
    scrapes.clear();
    return check_results();
  }

  [[nodiscard]] const Confirmation& get_confirmation() const { return confirmation_; }
  // An error is final: another command has reversed the change.
  [[nodiscard]] const Result<>& get_change_result() const { return change_result_; }

 private:
  struct NodeState {
    control::PushTarget target;
    bool is_registered = false;
    bool has_answered = false;
    bool is_stopped = false;  // Unless it is registered.
    std::optional<std::uint64_t> pushed_digest;
    bool has_unknown_records = false;  // Its digest differs although it has received a push.
    Result<> result = Error{};
  };

  // After a failure, the nodes that have them remain unconfirmed.
  void fetch_unknown_records() {
    std::vector<const control::PushTarget*> holders;
    for (const auto& [name, node] : nodes_) {
      if (node.has_unknown_records) holders.push_back(&node.target);
    }
    if (holders.empty()) return;
    const std::uint64_t digest = admin_.control.get_records().get_digest();
    std::ignore = admin_.control.merge_store_records();
    if (admin_.control.get_records().get_digest() != digest) return;
    // A command that was killed between its pushes can leave a record on no store.
    const control::PushTarget& holder = *holders[node_fetch_count_++ % holders.size()];
    std::ignore = admin_.control.merge_node_records(holder.name, holder.admin_address);
  }

  Result<> read_etcd() {
    for (auto& [name, node] : nodes_) node.is_registered = false;
    if (Result<> result = admin_.control.synchronize_records(); !result) return result;
    const Result<std::vector<control::NodeRecord>> records = admin_.control.read_nodes();
    if (!records) return records.error();
    for (const control::NodeRecord& record : *records) {
      NodeState& node = nodes_[record.get_name()];
      node.is_registered = true;
      if (record.admin_address.ip.is_wildcard()) continue;
      node.target = {record.get_name(), record.get_role(), record.admin_address};
    }
    // A silent spare counts only until its lease expires: a later command would not know of it.
    std::erase_if(nodes_, [&](const auto& entry) {
      return spare_names_.contains(entry.first) && !entry.second.is_registered &&
             !entry.second.has_answered;
    });
    return {};
  }

  void poll_node(NodeState& node, bool may_push) const {
    const auto metrics = service::fetch_metrics(node.target.admin_address, 2s, node.target.name);
    const Result<std::uint64_t> digest = get_record_digest(metrics);
    node.result = digest ? Result<>() : digest.error();
    node.has_unknown_records = false;
    node.has_answered = static_cast<bool>(metrics);
    node.is_stopped =
        !metrics && (std::ranges::count(options_.stopped_names, node.target.name) != 0 ||
                     (metrics.error().message.ends_with(net::describe_errno(ECONNREFUSED)) &&
                      net::check_port_closed(node.target.admin_address)));
    if (!digest || expected_digests_.contains(*digest)) return;
    node.result = Error{"it has other records"};
    const std::uint64_t own_digest = admin_.control.get_records().get_digest();
    node.has_unknown_records = node.pushed_digest == own_digest;
    if (!may_push || node.has_unknown_records) return;
    const Result<> pushed =
        control::push_records(admin_.tls_context, node.target, admin_.control.get_written_values(),
                              admin_.control.get_records());
    if (pushed) node.pushed_digest = own_digest;
    if (!pushed) node.result = make_error("it has other records; {}", pushed.error().message);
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
  control::NamedValues written_values_;
  // Each is of a set of records that has `written_values_`. Other commands can add records
  // meanwhile.
  std::set<std::uint64_t> expected_digests_;
  Result<> change_result_;
  std::size_t node_fetch_count_ = 0;
  MonotonicTime push_time_ = net::read_monotonic_time() + kWatchDeliveryTimeout;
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
