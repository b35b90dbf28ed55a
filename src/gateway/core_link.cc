#include "gateway/core_link.h"

#include <algorithm>
#include <utility>

#include "crypto/system_random.h"
#include "service/log.h"

namespace sigedge::gateway {
namespace {

// Starts the Call-ID of every probe. Only the core sees it, so no caller can make the core relay a
// response that passes for one to a probe.
const std::string& get_probe_call_id_prefix() {
  static const std::string prefix = fmt::format("{:016x}.", get_system_random().generate_u64());
  return prefix;
}

Bytes make_probe(const sip::GatewayOptions& options, const SocketAddress& node,
                 std::uint64_t probe_id) {
  return copy_bytes(to_byte_view(
      fmt::format("OPTIONS sip:{0}{1} SIP/2.0\r\n"
                  "Via: SIP/2.0/{2} {3};branch=z9hG4bK{4:016x};rport\r\n"
                  "Max-Forwards: 70\r\n"
                  "From: <sip:sigedge-probe@{3}>;tag={4:x}\r\n"
                  "To: <sip:{0}>\r\n"
                  "Call-ID: {5}{4:x}@{0}\r\n"
                  "CSeq: 1 OPTIONS\r\n"
                  "Content-Length: 0\r\n\r\n",
                  to_string(node), sip::get_transport_parameter(options.core_transport),
                  options.core_transport == Transport::kTcp ? "TCP" : "UDP",
                  options.advertised_address, probe_id, get_probe_call_id_prefix())));
}

}  // namespace

std::optional<ProbeResponse> parse_probe_response(std::string_view text) {
  const sip::Message response = sip::parse_message(text);
  const std::string_view call_id = response.get_value(sip::HeaderType::kCallId);
  if (response.status_code == 0 || !call_id.starts_with(get_probe_call_id_prefix())) {
    return std::nullopt;
  }
  const auto node = parse_socket_address(call_id.substr(call_id.find('@') + 1));
  if (!node) return std::nullopt;
  return ProbeResponse{*node, response.status_code};
}

CoreLink::CoreLink(net::EventLoop& loop, const GatewayConfig& config,
                   service::MetricsRegistry& metrics, net::UdpSocket socket,
                   CoreLinkCallbacks callbacks)
    : config_(config),
      on_reachability_change_(std::move(callbacks.on_reachability_change)),
      pool_(config.sip.core_transport, *this),
      connection_selector_(config.core_connection_count),
      transport_(
          loop, std::move(socket), metrics,
          {.is_trusted_source = std::bind_front(&CoreLink::is_core, this),
           .on_frame = std::move(callbacks.on_frame),
           .on_connect_failure = std::bind_front(&CorePool::record_connect_failure, &pool_)}),
      connection_count_(metrics.add_gauge("sigedge_gateway_core_connections",
                                          "Open TCP connections to the nodes of core.address.")) {
  pool_.set_members(net::read_monotonic_time(), config.core_resolver.list_members());
}

sip::NextHop CoreLink::select_next_hop(const EndpointId& endpoint, const sip::Message& request,
                                       const std::optional<sip::Peer>& transaction_peer,
                                       const sip::UplinkDecision& decision) const {
  SocketAddress node;
  if (transaction_peer) {
    node = transaction_peer->address;
  } else if (!sip::is_in_dialog(request)) {
    node = pool_.select_node(endpoint);
  } else if (const auto route = sip::parse_host_port(decision.next_hop)) {
    node = pool_.select_dialog_node(endpoint, *route);
  } else {
    node = pool_.select_dialog_node(
        endpoint, sip::parse_uri(request.request_uri).value_or(sip::Uri{}).host_port);
  }
  return {{node, sip::select_transport(config_.sip.core_transport, decision.message.size())},
          transport_.count_lost_connections(node)};
}

void CoreLink::handle_tick(MonotonicTime now) {
  pool_.handle_tick(now);
  connection_count_.set_value(transport_.count_open_maintained_connections());
  for (std::size_t index = 0; index < member_counts_.size(); ++index) {
    member_counts_[index] = pool_.count_members(static_cast<CoreNodeState>(index));
  }
}

void CoreLink::open_connections(const SocketAddress& node) {
  if (is_tcp()) transport_.maintain_connections(node, connection_selector_.get_connection_count());
}

void CoreLink::close_connections(const SocketAddress& node) {
  if (is_tcp()) transport_.release_connections(node);
}

// Probes take random connections, which keeps the core from closing any as idle. Every second one
// avoids the overflow connections, whose backlog says nothing about the node.
void CoreLink::send_probe(const SocketAddress& node) {
  const auto record_outcome = [this, node](sip_transport::DeliveryOutcome outcome, ByteView) {
    if (outcome == sip_transport::DeliveryOutcome::kDelivered) {
      pool_.record_tcp_acknowledgement(node);
    }
  };
  const std::uint64_t probe_id = get_system_random().generate_u64();
  const MonotonicTime now = net::read_monotonic_time();
  const std::size_t connection_count = now.time_since_epoch() / kCoreProbeInterval % 2 == 0
                                           ? config_.core_connection_count
                                           : connection_selector_.get_connection_count();
  transport_.send_message({node, config_.sip.core_transport},
                          {.content = make_probe(config_.sip, node, probe_id),
                           .on_complete = record_outcome,
                           .deadline = now + 2 * kCoreProbeInterval,
                           .is_probe = true},
                          probe_id % connection_count);
}

void CoreLink::report_node_state(const SocketAddress& node, CoreNodeState state) {
  (state == CoreNodeState::kAvailable ? service::log_info : service::log_warning)(
      "core node changed its state",
      {{"node", node}, {"state", kCoreNodeStateNames[static_cast<std::size_t>(state)]}});
}

void CoreLink::withdraw_unsent_messages(const SocketAddress& node) {
  if (is_tcp()) transport_.fail_unsent_messages(node);
}

void CoreLink::set_core_reachable(bool is_reachable) {
  is_reachable_ = is_reachable;
  on_reachability_change_(is_reachable);
}

// The source port of a TCP connection is arbitrary, so only a datagram's port is checked.
bool CoreLink::is_core(const sip::Peer& source) const {
  return (source.transport == Transport::kTcp ? pool_.has_node_ip(source.address.ip)
                                              : pool_.has_node(source.address)) ||
         std::ranges::count(config_.additional_core_ips, source.address.ip) > 0;
}

}  // namespace sigedge::gateway
