#include "load/core_sender.h"

#include "load/sip_connection.h"
#include "load/test_message.h"

namespace sigedge::load {
namespace {

// Across all lanes. Several connections for each worker even out the workers' load.
constexpr std::size_t kConnectionsPerGatewayWorker = 8;
constexpr Duration kReconnectInterval = 200ms;

}  // namespace

CoreSender::CoreSender(LaneState& state, MessageFactory make_message)
    : state_(state),
      make_message_(std::move(make_message)),
      reconnect_timer_(state.loop, [this] { open_missing_connections(); }) {
  const std::size_t worker_count = state.scenario.cluster.gateway_worker_count;
  const std::size_t count =
      1 + kConnectionsPerGatewayWorker * (worker_count - 1) / state.lane.count;
  for (std::size_t index = 0; index < count * state.context.gateway_addresses.size(); ++index) {
    connections_.emplace_back().gateway_index = index / count;
  }
  open_missing_connections();
  reconnect_timer_.start_periodic(kReconnectInterval);
}

void CoreSender::send_message(checker::MessageIndex index) {
  if (established_.empty()) {
    append_index(unsent_indexes_, index);
    return;
  }
  Connection& connection = *state_.random.select_element(established_);
  state_.messages.record_gateway(index, connection.gateway_index);
  append_index(connection.sent_indexes, index);
  connection.stream->write(make_message_(index, connection.gateway_index));
}

void CoreSender::open_missing_connections() {
  for (Connection& connection : connections_) {
    if (!connection.stream) open_connection(connection);
  }
}

void CoreSender::open_connection(Connection& connection) {
  const auto handle_connect = [this, &connection] {
    established_.push_back(&connection);
    resend_messages(unsent_indexes_);
  };
  const auto handle_response = [this](const sip::Message& response) {
    const std::optional<MessageTag> tag = find_message_tag(response.text);
    if (tag) state_.messages.record_rejection(tag->message_index);
  };
  connection.stream.emplace(
      state_.loop, state_.context.gateway_addresses[connection.gateway_index],
      net::TcpStreamCallbacks{
          .on_connect = handle_connect,
          .on_data = make_sip_reader(handle_response),
          .on_close = [this, &connection](const Error&) { close_connection(connection); }},
      make_core_stream_options(state_.context.shard.get_core_address().ip));
}

void CoreSender::close_connection(Connection& connection) {
  std::erase(established_, &connection);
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
