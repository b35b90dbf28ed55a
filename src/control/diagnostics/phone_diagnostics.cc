#include "control/diagnostics/phone_diagnostics.h"

#include <algorithm>

#include "control/diagnostics/phone_event_log.h"
#include "service/node.h"

namespace sigedge::control {

struct PhoneDiagnostics::State : std::enable_shared_from_this<State> {
  struct PendingQuery {
    void add_flows(const std::vector<FlowReport>& flows) {
      std::ranges::copy(flows, std::back_inserter(report.flows));
      report.flows.resize(std::min(report.flows.size(), kMaxReportedFlowCount));
      --pending_source_count;
      send_complete_report();
    }

    void send_complete_report() const {
      if (pending_source_count == 0) send_reply(encode_phone_report(report));
    }

    service::AdminReply send_reply;
    PhoneReport report;
    std::size_t pending_source_count = 0;
  };

  explicit State(service::Node& owner) : node(owner) {}

  bool handle_query(ByteView message, const service::AdminReply& send_reply) {
    const std::optional<PhoneQuery> query = decode_phone_query(message);
    if (!query) return false;
    const auto pending = std::make_shared<PendingQuery>(
        PendingQuery{send_reply,
                     {.events = event_log.find_events(net::read_monotonic_time(), *query)},
                     flow_sources.size()});
    for (const FlowSource& source : flow_sources) {
      source(query->identity, [pending, weak_state = weak_from_this(),
                               &loop = node.get_loop()](std::vector<FlowReport> flows) {
        loop.post([pending, weak_state, flows = std::move(flows)] {
          if (!weak_state.expired()) pending->add_flows(flows);
        });
      });
    }
    pending->send_complete_report();
    return true;
  }

  service::Node& node;
  PhoneEventLog event_log;
  std::vector<FlowSource> flow_sources;
};

PhoneDiagnostics::PhoneDiagnostics(service::Node& node) : state_(std::make_shared<State>(node)) {
  node.set_admin_service(kDiagnosticsAlpn, std::bind_front(&State::handle_query, state_.get()));
}

PhoneDiagnostics::~PhoneDiagnostics() { state_->node.set_admin_service(kDiagnosticsAlpn, nullptr); }

void PhoneDiagnostics::add_flow_source(FlowSource source) {
  state_->flow_sources.push_back(std::move(source));
}

void PhoneDiagnostics::record_event(std::string_view identity,
                                    const std::optional<EndpointId>& endpoint,
                                    std::string_view text) {
  state_->event_log.add_event(net::read_monotonic_time(), identity, endpoint, text);
}

}  // namespace sigedge::control
