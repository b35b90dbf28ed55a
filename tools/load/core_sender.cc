#include "load/core_sender.h"

#include "load/sip_connection.h"
#include "load/test_message.h"

namespace sigedge::load {
namespace {

// Across all lanes. Several connections for each worker even out the workers' load.
constexpr std::size_t kConnectionsPerGatewayWorker = 8;
constexpr std::size_t kMaxMessagesPerWrite = 256;
constexpr Duration kReconnectInterval = 200ms;
constexpr Duration kTcpAcknowledgementTimeout = 3s;

}  // namespace

CoreSender::CoreSender(LaneState& state, MessageFactory make_message)
    : state_(state),
      make_message_(std::move(make_message)),
      flush_task_(state.loop, [this] { flush_messages(); }),
      reconnect_timer_(state.loop, [this] { check_connections(); }) {
  if (state.scenario.calls) return;  // Kamailio is the core.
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
}

void CoreSender::send_message(checker::MessageIndex index) {
  append_index(unsent_indexes_, index);
  if (unsent_indexes_.size() >= kMaxMessagesPerWrite) flush_messages();
  flush_task_.schedule();
}

void CoreSender::send_untracked_message(
    const std::function<Bytes(std::size_t gateway_index)>& make_message) {
  if (established_.empty()) return;
  Connection& connection = *state_.random.select_element(established_);
  connection.stream->write(make_message(connection.gateway_index));
}

// Messages of equal size stay adjacent up to the proxies, which can then send them as one packet.
void CoreSender::flush_messages() {
  if (established_.empty()) return;
  std::vector<std::pair<std::uint32_t, checker::MessageIndex>> messages;
  for (const checker::MessageIndex index : std::exchange(unsent_indexes_, {})) {
    if (!state_.messages.is_in_flight(index)) continue;
    messages.emplace_back(state_.messages.find_message(index)->size, index);
  }
  std::ranges::sort(messages);

  Connection& connection = *state_.random.select_element(established_);
  for (const auto& [size, index] : messages) write_message(connection, index);
}

void CoreSender::write_message(Connection& connection, checker::MessageIndex index) {
  state_.messages.record_gateway(index, connection.gateway_index, connection.index);
  append_index(connection.sent_indexes, index);
  connection.stream->write(make_message_(index, connection.gateway_index));
}

void CoreSender::handle_response(const Connection& connection, const sip::Message& response) {
  const std::optional<MessageTag> tag = find_rejected_tag(response);
  if (!tag) return;
  const auto other = std::ranges::find_if(established_, [&](const Connection* candidate) {
    return candidate->gateway_index != connection.gateway_index;
  });
  if (response.status_code == 503 && other != established_.end() &&
      state_.messages.record_failover(tag->message_index)) {
    return write_message(**other, tag->message_index);
  }
  state_.messages.record_rejection(tag->message_index, net::read_monotonic_time() - state_.origin,
                                   is_not_sent_response(response));
}

void CoreSender::check_connections() {
  const MonotonicTime now = net::read_monotonic_time();
  for (Connection& connection : connections_) {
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
    established_.push_back(&connection);
    flush_messages();
  };
  connection.stream.emplace(
      state_.loop, state_.context.gateway_addresses[connection.gateway_index],
      net::TcpStreamCallbacks{
          .on_connect = handle_connect,
          .on_data = make_sip_reader(
              std::bind_front(&CoreSender::handle_response, this, std::cref(connection))),
          .on_close = [this, &connection](const Error&) { close_connection(connection); }},
      make_core_stream_options(state_.context.shard.get_core_address().ip));
}

void CoreSender::close_connection(Connection& connection) {
  if (std::erase(established_, &connection) > 0) {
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
