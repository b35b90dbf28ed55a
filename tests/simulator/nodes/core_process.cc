#include "simulator/nodes/core_process.h"

#include "sip/tokens/tokens.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kGatewayProbeInterval = 1s;
constexpr std::size_t kMaxUnansweredProbeCount = 2;

}  // namespace

CoreProcess::CoreProcess(World& world, Host& host) : world_(world), host_(host) {
  host.post_periodic_task(kGatewayProbeInterval, [this] { send_probes(); });
}

std::size_t CoreProcess::send_message(const Host& phone, std::size_t size) {
  const std::size_t index = world_.message_checker.record_request(host_, phone, size);
  const std::string token = sip::make_endpoint_token(*world_.key_ring, get_endpoint_id(phone),
                                                     {phone.cell_id, phone.cell_id});
  transactions_[index] = {
      .request = {.index = index,
                  .body_size = size,
                  .header_lines = fmt::format("Route: <sip:{}@{};lr>\r\n", token, kGatewayDomain)},
      .deadline = host_.read_clock() + sip::kTransactionTimeout};
  retransmit_request(index, sip::kTimerT1);
  return index;
}

void CoreProcess::accept_stream(Stream& stream) {
  Gateway& gateway = gateways_[stream.get_peer_host().index];
  gateway.streams.push_back(&stream);
  stream.on_close = [&gateway, &stream] { std::erase(gateway.streams, &stream); };
  stream.on_message = [this, &stream](ByteView text) {
    stream.send_message({});  // The TCP acknowledgement.
    const sip::Message message = sip::parse_message(to_string_view(text));
    if (!message.is_valid()) {
      throw Violation("protocol", "{} received invalid SIP: {}", host_.name, message.syntax_error);
    }
    message.is_request() ? handle_request(stream, message)
                         : handle_response(stream.get_peer_host(), message);
  };
}

void CoreProcess::set_condition(CoreCondition condition, Duration duration) {
  if (!is_healthy()) return;
  world_.scheduler.write_trace("{} {}: duration_ms={}", host_.name,
                               condition == CoreCondition::kHung ? "hangs" : "refuses probes",
                               duration / 1ms);
  const auto change_condition = [this](CoreCondition new_condition) {
    condition_ = new_condition;
    host_.record_change();
  };
  change_condition(condition);
  host_.post_task(duration, std::bind_front(change_condition, CoreCondition::kHealthy));
}

void CoreProcess::handle_request(Stream& stream, const sip::Message& request) {
  const bool is_probe = request.method == "OPTIONS";
  if (!is_probe) {
    world_.message_checker.check_request_at_core(host_, stream.get_peer_process_id(), request);
  }
  if (condition_ == CoreCondition::kHung || (!is_probe && !world_.parameters.has_transactions))
    return;
  const bool is_refused = is_probe && condition_ == CoreCondition::kRefusing;
  stream.send_message(
      sip::make_response(request, is_refused ? sip::Status{503, "Maintenance"} : kOkStatus, "2"));
}

void CoreProcess::handle_response(const Host& gateway, const sip::Message& response) {
  if (response.cseq_method == "OPTIONS") {
    gateways_[gateway.index].unanswered_probe_count = 0;
    gateways_[gateway.index].is_available = response.status_code == kOkStatus.code;
    return;
  }
  world_.message_checker.check_response_at_core(host_, response);
  const auto entry = transactions_.find(get_request_index(response));
  if (entry == transactions_.end() || response.status_code < 200) return;
  if (Transaction& transaction = entry->second; reports_not_sent(response)) {
    ++transaction.refusal_count;
    if (response.status_code == 503 && !std::exchange(transaction.was_refused, true)) {
      return send_copy(transaction);
    }
    if (transaction.refusal_count < transaction.request.copy_index) return;
    world_.message_checker.check_final_refusal(entry->first, transaction.request.copy_index);
  }
  transactions_.erase(entry);
}

void CoreProcess::retransmit_request(std::size_t index, Duration timeout) {
  const auto entry = transactions_.find(index);
  if (entry == transactions_.end() || entry->second.deadline <= host_.read_clock()) return;
  send_copy(entry->second);
  if (!world_.parameters.has_transactions) return;
  host_.post_task(timeout,
                  [=, this] { retransmit_request(index, std::min(2 * timeout, sip::kTimerT2)); });
}

void CoreProcess::send_copy(Transaction& transaction) {
  std::vector<const Gateway*> gateways = list_gateways(/*needs_probe=*/true);
  if (gateways.empty()) gateways = list_gateways(/*needs_probe=*/false);
  if (gateways.empty()) return;
  RequestFields& request = transaction.request;
  const Gateway& gateway = *gateways[(request.index + request.copy_index) % gateways.size()];
  Stream& stream = *gateway.streams[request.index % gateway.streams.size()];
  world_.scheduler.write_trace("{} sends copy {} of message {} to {} worker {}", host_.name,
                               request.copy_index, request.index, stream.get_peer_host().name,
                               stream.get_worker_index());
  stream.send_message(make_request(host_, request));
  ++request.copy_index;
}

void CoreProcess::send_probes() {
  const Bytes probe = make_request(host_, {.method = "OPTIONS"});
  for (auto& [index, gateway] : gateways_) {
    ++gateway.unanswered_probe_count;
    if (!gateway.streams.empty()) gateway.streams.front()->send_message(probe);
  }
}

std::vector<const CoreProcess::Gateway*> CoreProcess::list_gateways(bool needs_probe) const {
  std::vector<const Gateway*> gateways;
  for (const auto& [index, gateway] : gateways_) {
    const bool answers_probes =
        gateway.is_available && gateway.unanswered_probe_count <= kMaxUnansweredProbeCount;
    if (!gateway.streams.empty() && (answers_probes || !needs_probe)) gateways.push_back(&gateway);
  }
  return gateways;
}

}  // namespace sigedge::simulator
