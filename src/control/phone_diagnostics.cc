#include "control/phone_diagnostics.h"

#include <algorithm>
#include <map>

#include "control/phone_event_log.h"
#include "net/message_channel.h"
#include "service/node.h"

namespace sigedge::control {

struct PhoneDiagnostics::State : std::enable_shared_from_this<State> {
  static constexpr std::size_t kMaxConnectionCount = 16;

  // Serves one query.
  struct Connection {
    std::optional<net::MessageChannel> channel;
    std::optional<PhoneReport> report;
    std::size_t pending_source_count = 0;
  };

  explicit State(service::Node& owner) : node(owner) {}

  void accept_connection(net::FileDescriptor socket) {
    if (connections.size() == kMaxConnectionCount) connections.erase(connections.begin());
    const std::uint64_t id = next_connection_id++;
    connections[id].channel.emplace(
        node.get_loop(), std::move(socket),
        net::ChannelOptions{.tls_context = node.get_tls_context(),
                            .peer_roles = {net::NodeRole::kAdmin},
                            .alpn = kDiagnosticsAlpn},
        net::ChannelCallbacks{
            .on_message = [this, id](ByteView message) { handle_query(id, message); },
            .on_close = [this, id](const Error&) { connections.erase(id); }});
  }

  void handle_query(std::uint64_t id, ByteView message) {
    Connection& connection = connections.at(id);
    const std::optional<PhoneQuery> query = decode_phone_query(message);
    if (!query || connection.report) {
      connections.erase(id);
      return;
    }
    connection.report = {.events = event_log.find_events(net::read_monotonic_time(), *query)};
    connection.pending_source_count = flow_sources.size();
    for (const FlowSource& source : flow_sources) {
      source(query->identity, [id, weak_state = weak_from_this(),
                               &loop = node.get_loop()](std::vector<FlowReport> flows) {
        loop.post([id, weak_state, flows = std::move(flows)] {
          if (const auto state = weak_state.lock()) state->add_flows(id, flows);
        });
      });
    }
    send_complete_report(connection);
  }

  void add_flows(std::uint64_t id, const std::vector<FlowReport>& flows) {
    const auto entry = connections.find(id);
    if (entry == connections.end()) return;
    std::ranges::copy(flows, std::back_inserter(entry->second.report->flows));
    --entry->second.pending_source_count;
    send_complete_report(entry->second);
  }

  static void send_complete_report(Connection& connection) {
    if (connection.pending_source_count > 0) return;
    std::vector<FlowReport>& flows = connection.report->flows;
    flows.resize(std::min(flows.size(), kMaxReportedFlowCount));
    connection.channel->send_message(encode_phone_report(*connection.report));
  }

  service::Node& node;
  PhoneEventLog event_log;
  std::vector<FlowSource> flow_sources;
  std::uint64_t next_connection_id = 0;
  std::map<std::uint64_t, Connection> connections;
};

PhoneDiagnostics::PhoneDiagnostics(service::Node& node) : state_(std::make_shared<State>(node)) {
  node.set_admin_tls_handler(std::bind_front(&State::accept_connection, state_.get()));
}

PhoneDiagnostics::~PhoneDiagnostics() { state_->node.set_admin_tls_handler(nullptr); }

void PhoneDiagnostics::add_flow_source(FlowSource source) {
  state_->flow_sources.push_back(std::move(source));
}

void PhoneDiagnostics::record_event(std::string_view identity,
                                    const std::optional<EndpointId>& endpoint,
                                    std::string_view text) {
  state_->event_log.add_event(net::read_monotonic_time(), identity, endpoint, text);
}

}  // namespace sigedge::control
