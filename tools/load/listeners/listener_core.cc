#include "load/listeners/listener_core.h"

#include "load/traffic/sip_connection.h"
#include "sip/message/response.h"

namespace sigedge::load {
namespace {

constexpr Duration kConnectionCheckInterval = 200ms;
// T2 and timer F of RFC 3261.
constexpr Duration kMaxCopyInterval = 4s;
constexpr Duration kMaxTransactionDuration = 32s;

}  // namespace

Bytes answer_listener_request(const sip::Message& request) {
  if (request.method == "REGISTER" &&
      request.find_header(sip::HeaderType::kAssertedIdentity) == nullptr &&
      request.find_header("Authorization") == nullptr) {
    return sip::make_response(request, {401, "Unauthorized"}, "core",
                              "WWW-Authenticate: Digest realm=\"load.test\", nonce=\"1\"\r\n");
  }
  const sip::Header* const path = request.find_header(sip::HeaderType::kPath);
  return sip::make_response(request, {200, "OK"}, "core", path != nullptr ? path->line : "");
}

ListenerCore::ListenerCore(ListenerLaneState& state, const ListenerFleet& fleet)
    : state_(state),
      fleet_(fleet),
      core_address_(to_string(state.context.shard.get_core_address())),
      connections_(state.context.gateway_addresses.size()),
      reconnect_timer_(state.loop, [this] { open_connections(); }) {
  open_connections();
  reconnect_timer_.start_periodic(kConnectionCheckInterval);
}

void ListenerCore::send_request(checker::MessageIndex index) {
  Transaction& transaction = transactions_[index];
  transaction.gateway_index = state_.random.generate_index(connections_.size());
  send_copy(index, transaction);
  timeouts_.emplace(net::read_monotonic_time() + transaction.timeout, index);
}

void ListenerCore::handle_message(const sip::Message& message, MonotonicTime received_at) {
  if (message.method == "REGISTER") return;
  const std::optional<MessageTag> tag =
      message.is_request() ? verify_test_message(message) : find_message_tag(message.text);
  if (!tag || !message.is_valid()) {
    return state_.add_violation("P4: the core received a listener phone's message altered");
  }
  if (tag->message_index == MessageTag::kUnauthorizedIndex) {
    return state_.add_violation(
        "P4: a listener passed a request before the core had accepted the phone");
  }
  if (tag->is_flood()) return;
  const RunTime time = state_.to_run_time(received_at);
  if (!message.is_request()) return handle_response(tag->message_index, message, time);
  state_.ledger.record_delivery(
      {tag->message_index, time, Direction::kUplink, fleet_.identify_sender(message)},
      std::hash<std::string_view>()(message.top_via.branch));
}

void ListenerCore::run_due_work(MonotonicTime now) {
  while (!timeouts_.empty() && timeouts_.begin()->first <= now) {
    const checker::MessageIndex index = timeouts_.extract(timeouts_.begin()).value().second;
    const auto entry = transactions_.find(index);
    if (entry == transactions_.end()) continue;
    if (state_.to_run_time(now) - state_.ledger.get_request(index).scheduled_at >
        kMaxTransactionDuration) {
      transactions_.erase(entry);
      continue;
    }
    Transaction& transaction = entry->second;
    send_copy(index, transaction);
    transaction.timeout = std::min(2 * transaction.timeout, kMaxCopyInterval);
    timeouts_.emplace(now + transaction.timeout, index);
  }
}

void ListenerCore::open_connections() {
  for (std::size_t index = 0; index < connections_.size(); ++index) {
    Connection& connection = connections_[index];
    if (connection.stream) continue;
    const auto handle_connect = [&connection] {
      connection.is_established = true;
      connection.stream->set_user_timeout(3s);
    };
    const auto handle_close = [&connection](const Error&) {
      connection.is_established = false;
      connection.stream.reset();
    };
    connection.stream.emplace(
        state_.loop, state_.context.gateway_addresses[index],
        net::TcpStreamCallbacks{.on_connect = handle_connect,
                                .on_data = make_sip_reader([this](const sip::Message& message) {
                                  handle_message(message, net::read_monotonic_time());
                                }),
                                .on_close = handle_close},
        make_core_stream_options(state_.context.shard.get_core_address().ip));
  }
}

void ListenerCore::send_copy(checker::MessageIndex index, Transaction& transaction) {
  for (std::size_t count = connections_.size(); count > 0; --count) {
    transaction.gateway_index = (transaction.gateway_index + 1) % connections_.size();
    Connection& connection = connections_[transaction.gateway_index];
    if (!connection.is_established) continue;
    const checker::ListenerLedger::Request& request = state_.ledger.get_request(index);
    ++transaction.copy_count;
    connection.stream->write(make_test_message({{MessageTag::kListenerLaneIndex, index},
                                                "sip:core@load.test",
                                                core_address_,
                                                fleet_.get_path_uri(request.phone_index)},
                                               request.size));
    return;
  }
}

void ListenerCore::handle_response(checker::MessageIndex index, const sip::Message& response,
                                   RunTime time) {
  const auto entry = transactions_.find(index);
  if (response.status_code < 200 || entry == transactions_.end()) return;
  Transaction& transaction = entry->second;
  // A response speaks only for its own copy.
  transaction.not_sent_count += is_not_sent_response(response) ? 1 : 0;
  if (response.status_code == 503 && connections_.size() > 1 &&
      !std::exchange(transaction.has_failed_over, true)) {
    return send_copy(index, transaction);
  }
  const auto sender_index =
      response.status_code == 200 ? std::optional(fleet_.identify_sender(response)) : std::nullopt;
  state_.ledger.record_response({index, time, Direction::kDownlink, sender_index},
                                response.status_code,
                                transaction.not_sent_count == transaction.copy_count);
  transactions_.erase(entry);
}

}  // namespace sigedge::load
