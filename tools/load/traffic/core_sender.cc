#include "load/traffic/core_sender.h"

#include <absl/algorithm/container.h>

#include "load/traffic/sip_connection.h"
#include "load/traffic/test_message.h"
#include "sip/message/message_editor.h"
#include "sip/message/request_priority.h"

namespace sigedge::load {
namespace {

// Across all lanes. Several connections for each worker even out the workers' load.
constexpr std::size_t kConnectionsPerGatewayWorker = 8;
constexpr std::size_t kMaxMessagesPerWrite = 256;
constexpr Duration kReconnectInterval = 200ms;
constexpr Duration kTcpAcknowledgementTimeout = 3s;
// These three are those of deploy/kamailio/gateways.cfg.
constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 1500ms;
constexpr Duration kRetransmissionDelay = 500ms;

std::uint32_t hash_call_id(checker::MessageIndex index) {
  constexpr std::uint64_t kOddMultiplier = 0x9e37'79b9'7f4a'7c15;
  return index * kOddMultiplier >> 32;
}

Bytes add_admitted_parameter(Bytes request, std::uint32_t admitted_percent) {
  const sip::Message parsed = sip::parse_message(to_string_view(request));
  sip::MessageEditor editor(parsed);
  editor.insert_after(parsed.top_via.text,
                      {";", sip::kAdmittedParameterName, "=", std::to_string(admitted_percent)});
  return editor.apply_edits();
}

}  // namespace

CoreSender::CoreSender(LaneState& state, MessageFactory make_message)
    : state_(state),
      make_message_(std::move(make_message)),
      flush_task_(state.loop, [this] { flush_messages(); }),
      reconnect_timer_(state.loop, [this] { check_connections(); }),
      probe_timer_(state.loop, [this] { send_probes(); }) {
  if (state.scenario.calls) return;  // Kamailio is the core.
  gateways_.resize(state.context.gateway_addresses.size());
  for (std::size_t index = 0; index < gateways_.size(); ++index)
    gateways_[index].region_index =
        state.scenario.topology.get_region_index({Role::kGateway, index});
  const std::size_t worker_count = state.scenario.cluster.gateway_worker_count;
  const std::size_t count =
      1 + kConnectionsPerGatewayWorker * (worker_count - 1) / state.lane.count;
  for (std::size_t index = 0; index < count * state.context.gateway_addresses.size(); ++index) {
    Connection& connection = connections_.emplace_back();
    connection.index = index;
    connection.gateway_index = index / count;
  }
  check_connections();
  reconnect_timer_.start_periodic(kReconnectInterval);
  probe_timer_.start_periodic(kProbeInterval);
}

void CoreSender::send_message(checker::MessageIndex index) {
  append_index(unsent_indexes_, index);
  if (unsent_indexes_.size() >= kMaxMessagesPerWrite) flush_messages();
  flush_task_.schedule();
}

void CoreSender::send_untracked_message(
    const std::function<Bytes(std::size_t gateway_index)>& make_message) {
  const std::vector<Gateway*> candidates = list_candidates(0);
  if (candidates.empty()) return;
  Connection& connection =
      *state_.random.choose_element(state_.random.choose_element(candidates)->established);
  connection.stream->write(make_message(connection.gateway_index));
}

std::vector<CoreSender::Gateway*> CoreSender::list_candidates(std::size_t region_index) {
  std::vector<Gateway*> candidates;
  const MonotonicTime now = net::read_monotonic_time();
  int best_score = 0;
  for (Gateway& gateway : gateways_) {
    if (gateway.established.empty() || gateway.region_index != region_index) continue;
    const int score = (gateway.is_available ? 2 : 0) + (is_preferred(gateway, now) ? 1 : 0);
    if (score > best_score) candidates.clear();
    best_score = std::max(best_score, score);
    if (score == best_score) candidates.push_back(&gateway);
  }
  return candidates;
}

bool CoreSender::has_core_failed(std::size_t region_index, MonotonicTime now) const {
  return state_.scenario.topology.region_count > 1 && now >= state_.origin &&
         state_.routes.get_timeline().lacks_gateways(region_index, now - state_.origin);
}

bool CoreSender::is_preferred(const Gateway& gateway, MonotonicTime now) const {
  return now < (*state_.context.gateway_preference_ends)[&gateway - gateways_.data()].load();
}

// Kamailio repeats every unanswered request. The simulated phones send no responses, and a copy
// through a gateway that works would only hide that gateway's delay.
void CoreSender::repeat_unanswered_messages(Connection& connection, MonotonicTime now) {
  const Gateway& gateway = gateways_[connection.gateway_index];
  if (is_preferred(gateway, now)) return;
  const std::vector<Gateway*> candidates = list_candidates(gateway.region_index);
  if (candidates.empty() || !is_preferred(*candidates.front(), now)) return;
  for (auto& indexes = connection.sent_indexes; !indexes.empty(); indexes.pop_front()) {
    const checker::MessageIndex index = indexes.front();
    if (!state_.messages.is_in_flight(index)) continue;
    if (now - state_.origin <
        state_.messages.find_message(index)->scheduled_at + kRetransmissionDelay)
      return;
    state_.messages.record_core_retransmission(index);
    write_message(*candidates[hash_call_id(index) % candidates.size()]->established.front(), index);
  }
}

void CoreSender::send_probes() {
  const MonotonicTime now = net::read_monotonic_time();
  for (Gateway& gateway : gateways_) {
    if (gateway.established.empty()) continue;
    gateway.unanswered_since = std::min(gateway.unanswered_since, now);
    gateway.established.front()->stream->write(to_byte_view(fmt::format(
        "OPTIONS sip:gateway.load.test SIP/2.0\r\n"
        "Via: SIP/2.0/TCP {0};branch=z9hG4bK{1}\r\n"
        "From: <sip:core-probe@{0}>;tag=1\r\nTo: <sip:gateway.load.test>\r\n"
        "Call-ID: probe-{1}\r\nCSeq: 1 OPTIONS\r\nContent-Length: 0\r\n\r\n",
        to_string(state_.context.shard.get_core_address()), now.time_since_epoch().count())));
  }
}

// Messages of equal size stay adjacent up to the proxies, which can then send them as one packet.
void CoreSender::flush_messages() {
  std::vector<std::vector<Connection*>> connections_by_region(
      state_.scenario.topology.region_count);
  std::vector<std::size_t> working_regions;
  const MonotonicTime now = net::read_monotonic_time();
  for (std::size_t region_index = 0; region_index < connections_by_region.size(); ++region_index) {
    const std::vector<Gateway*> candidates = list_candidates(region_index);
    for (Gateway* gateway : candidates) {
      connections_by_region[region_index].push_back(
          state_.random.choose_element(gateway->established));
    }
    if (!candidates.empty() && !has_core_failed(region_index, now) &&
        (connections_by_region.size() == 1 || candidates.front()->is_available)) {
      working_regions.push_back(region_index);
    }
  }
  if (working_regions.empty()) return;
  std::vector<std::pair<std::uint32_t, checker::MessageIndex>> messages;
  for (const checker::MessageIndex index : std::exchange(unsent_indexes_, {})) {
    if (!state_.messages.is_in_flight(index)) continue;
    messages.emplace_back(state_.messages.find_message(index)->size, index);
  }
  std::ranges::sort(messages);

  for (const auto& [size, index] : messages) {
    std::size_t region_index = state_.messages.find_message(index)->core_region;
    if (!absl::c_linear_search(working_regions, region_index))
      region_index = working_regions[index % working_regions.size()];
    const std::vector<Connection*>& connections = connections_by_region[region_index];
    write_message(*connections[hash_call_id(index) % connections.size()], index);
  }
}

void CoreSender::write_message(Connection& connection, checker::MessageIndex index) {
  const MonotonicTime now = net::read_monotonic_time();
  const Gateway& gateway = gateways_[connection.gateway_index];
  const std::uint32_t percent =
      sip::compute_admitted_percent(gateway.admitted_percent, now - gateway.admitted_at);
  state_.messages.record_gateway(index, connection.gateway_index, connection.index);
  if (hash_call_id(index) / gateways_.size() % 100 >= percent) {
    return state_.messages.record_rejection(index, now - state_.origin, /*is_not_sent=*/true);
  }
  append_index(connection.sent_indexes, index);
  Bytes request = make_message_(index, connection.gateway_index);
  if (percent < 100) request = add_admitted_parameter(std::move(request), percent);
  connection.stream->write(request);
}

void CoreSender::handle_response(const Connection& connection, const sip::Message& response) {
  Gateway& gateway = gateways_[connection.gateway_index];
  if (response.cseq_method == "OPTIONS") {
    gateway.unanswered_since = kNoDeadline;
    gateway.is_available = response.status_code == 200;
    flush_task_.schedule();
  }
  const std::optional<MessageTag> tag = find_rejected_tag(response);
  if (!tag) return;
  if (const sip::Header* admitted = response.find_header(sip::kAdmittedHeaderName);
      admitted != nullptr && state_.scenario.traffic.core_limits_requests) {
    gateway.admitted_percent = sip::parse_decimal(admitted->value).value_or(100);
    gateway.admitted_at = net::read_monotonic_time();
  }
  if (response.status_code == 503) {
    std::vector<Gateway*> others = list_candidates(gateway.region_index);
    std::erase(others, &gateway);
    if (!others.empty() && state_.messages.record_failover(tag->message_index)) {
      const Gateway& other = *others[hash_call_id(tag->message_index) % others.size()];
      return write_message(*other.established.front(), tag->message_index);
    }
  }
  state_.messages.record_rejection(tag->message_index, net::read_monotonic_time() - state_.origin,
                                   is_not_sent_response(response));
}

void CoreSender::check_connections() {
  const MonotonicTime now = net::read_monotonic_time();
  for (Gateway& gateway : gateways_) {
    if (gateway.unanswered_since <= now - kProbeTimeout) gateway.is_available = false;
  }
  for (Connection& connection : connections_) {
    if (Gateway& gateway = gateways_[connection.gateway_index];
        has_core_failed(gateway.region_index, now)) {
      gateway.is_available = false;
      if (connection.stream) connection.stream->reset_on_destruction();
      close_connection(connection);
      continue;
    }
    repeat_unanswered_messages(connection, now);
    if (connection.stream) {
      const std::uint64_t byte_count = connection.stream->read_acknowledged_byte_count();
      if (std::exchange(connection.acknowledged_byte_count, byte_count) != byte_count ||
          byte_count == connection.stream->get_written_byte_count()) {
        connection.progressed_at = now;
      }
      if (now < connection.progressed_at + kTcpAcknowledgementTimeout) continue;
      connection.stream->reset_on_destruction();
      close_connection(connection);
    }
    connection.progressed_at = now;
    open_connection(connection);
  }
}

void CoreSender::open_connection(Connection& connection) {
  const auto handle_connect = [this, &connection] {
    gateways_[connection.gateway_index].established.push_back(&connection);
    flush_messages();
  };
  connection.stream.emplace(
      state_.loop, state_.context.gateway_addresses[connection.gateway_index],
      net::TcpStreamCallbacks{
          .on_connect = handle_connect,
          .on_data = make_sip_reader(
              std::bind_front(&CoreSender::handle_response, this, std::cref(connection)),
              [&connection] { connection.stream->write(to_byte_view(sip::kCrlf)); }),
          .on_close = [this, &connection](const Error&) { close_connection(connection); }},
      make_core_stream_options(state_.context.shard.get_core_address().ip));
}

void CoreSender::close_connection(Connection& connection) {
  if (std::erase(gateways_[connection.gateway_index].established, &connection) > 0) {
    state_.messages.record_connection_loss(connection.index);
  }
  resend_messages(connection.sent_indexes);
  connection.stream.reset();
}

void CoreSender::resend_messages(std::deque<checker::MessageIndex>& indexes) {
  for (const checker::MessageIndex index : std::exchange(indexes, {})) {
    if (state_.messages.is_in_flight(index)) send_message(index);
  }
}

void CoreSender::append_index(std::deque<checker::MessageIndex>& indexes,
                              checker::MessageIndex index) {
  while (!indexes.empty() && !state_.messages.is_in_flight(indexes.front())) indexes.pop_front();
  indexes.push_back(index);
}

}  // namespace sigedge::load
