#include "proxy/worker/flow_search.h"

#include "protocol/records/revocations.h"
#include "proxy/flows/flow_table.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kFlowsPerSearchStep = 2048;

control::FlowReport make_flow_report(const Flow& flow) {
  return {.flow_id = flow.id,
          .endpoint = flow.endpoint,
          .address = flow.has_path ? to_string(flow.path.address) : "",
          .transport = flow.path.transport,
          .idle_time = net::read_monotonic_time() - flow.datagram_limiter.get_refill_time(),
          .created_at = flow.get_creation_time(),
          .certificate_expires_at = flow.certificate_expires_at};
}

struct FlowSearch : std::enable_shared_from_this<FlowSearch> {
  [[nodiscard]] bool is_match(std::string_view identity) const {
    // Only an identity with this user, or with escapes, is worth canonicalizing.
    const std::string_view user =
        std::string_view{canonical_identity}.substr(0, canonical_identity.rfind('@') + 1);
    return (identity.find(user) != std::string_view::npos ||
            identity.find('%') != std::string_view::npos) &&
           canonicalize_identity(identity) == canonical_identity;
  }

  void schedule_step(net::EventLoop& loop, std::size_t segment_index) {
    loop.post(
        [self = shared_from_this(), &loop, segment_index] { self->run_step(loop, segment_index); });
  }

  void run_step(net::EventLoop& loop, std::size_t segment_index) {
    const FlowTable* const table = find_table();
    if (table == nullptr || segment_index >= table->get_segment_count() ||
        reports.size() >= control::kMaxReportedFlowCount) {
      return on_complete(std::move(reports));
    }
    for (std::size_t flow_count = 0;
         flow_count < kFlowsPerSearchStep && segment_index < table->get_segment_count();
         ++segment_index) {
      for (const Flow* flow : table->list_segment(segment_index)) {
        if (is_match(flow->get_identity())) reports.push_back(make_flow_report(*flow));
        ++flow_count;
      }
    }
    schedule_step(loop, segment_index);
  }

  std::string canonical_identity;
  std::function<const FlowTable*()> find_table;
  control::PhoneDiagnostics::FlowCallback on_complete;
  std::vector<control::FlowReport> reports;
};

}  // namespace

control::PhoneDiagnostics::FlowSource make_flow_source(
    net::EventLoop& worker_loop, std::function<const FlowTable*()> find_table) {
  return [&worker_loop, find_table = std::move(find_table)](
             const std::string& identity, control::PhoneDiagnostics::FlowCallback on_complete) {
    const auto search = std::make_shared<FlowSearch>();
    search->canonical_identity = canonicalize_identity(identity);
    search->find_table = find_table;
    search->on_complete = std::move(on_complete);
    search->schedule_step(worker_loop, 0);
  };
}

}  // namespace sigedge::proxy
