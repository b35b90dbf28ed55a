#include "gateway/cells/cell_router.h"

namespace sigedge::gateway {

CellRouter::CellRouter(std::uint64_t gateway_offset, RandomSource& random, Relay& relay,
                       service::MetricsRegistry& metrics, CellLinkOutput& links,
                       CellRouterOutput& output)
    : random_(random),
      output_(output),
      presence_(relay),
      client_(gateway_offset, links),
      sender_(relay, client_, presence_, output),
      server_(relay, presence_, links,
              std::bind_front(&CellRouterOutput::deliver_message, &output)),
      link_count_(metrics.add_gauge("sigedge_gateway_cell_links",
                                    "Connections with other cells' gateways, in both directions.")),
      unreachable_cell_count_(metrics.add_gauge("sigedge_gateway_unreachable_cells",
                                                "Cells that a worker needs and of which it reaches "
                                                "no gateway, summed over the workers.")),
      served_request_count_(metrics.add_counter("sigedge_gateway_cell_requests_total",
                                                "Requests of other cells' gateways.")) {
  set_cell_map({}, std::make_shared<CellMap>());
}

void CellRouter::set_cell_map(MonotonicTime now, std::shared_ptr<const CellMap> map) {
  local_cell_ = map->get_local_cell().id;
  // Tokens can name a cell that has been removed.
  has_other_cells_ = map->get_cells().size() > 1 || local_cell_ != CellId{};
  if (has_other_cells_) sender_.seed_numbers(random_);
  client_.set_cell_map(now, map);
  sender_.set_cell_map(map);
  server_.set_cell_map(std::move(map));
}

std::optional<sip::TokenCells> CellRouter::record_uplink(const UplinkMessage& message) {
  if (!has_other_cells_) return std::nullopt;
  const CellId serving_cell = message.serving_cell.value_or(local_cell_);
  sender_.record_location(message.key.peer, serving_cell,
                          !message.guest_home && !message.serving_cell);
  return sip::TokenCells{message.guest_home.value_or(serving_cell), serving_cell};
}

bool CellRouter::try_forward_uplink(MonotonicTime now, CellId cell, const UplinkMessage& message,
                                    ReplyCallback callback) {
  if (!client_.may_reach_core(now, cell)) return false;
  client_.send_request(
      now, cell,
      {message.key.peer, now + std::min(message.time_to_deadline, timing::kSendTimeout), message},
      hash_identity(message.identity), std::move(callback));
  return true;
}

void CellRouter::report_search(std::uint64_t message_number) {
  server_.report_search(message_number);
  sender_.start_search(message_number);
}

void CellRouter::complete_send(std::uint64_t message_number, SendOutcome outcome, Bytes content) {
  if (server_.try_complete_send(message_number, outcome)) return;
  sender_.complete_send(message_number, outcome, std::move(content));
}

void CellRouter::report_path(const EndpointId& endpoint) {
  sender_.record_location(endpoint, local_cell_, /*is_home=*/true);
  server_.report_path(endpoint);
}

void CellRouter::handle_link_message(MonotonicTime now, CellLinkId link_id, ByteView bytes) {
  const std::optional<CellMessage> message = decode_cell_message(bytes);
  const std::optional<CellId> cell = client_.handle_message(now, link_id, message);
  if (!cell) return server_.handle_message(now, link_id, message);
  if (const auto* notice = message ? std::get_if<PathNotice>(&*message) : nullptr) {
    sender_.record_location(notice->endpoint, *cell, /*is_home=*/false);
    output_.resume_pushed_calls(notice->endpoint);
  }
}

void CellRouter::handle_link_close(MonotonicTime now, CellLinkId link_id) {
  if (!client_.handle_close(now, link_id)) server_.handle_close(link_id);
}

void CellRouter::handle_tick(const LinkStatus& status) {
  client_.handle_tick(status.time);
  presence_.handle_tick(status.time);
  sender_.handle_tick(status.time);
  server_.handle_tick(status);
  link_count_.set_value(client_.count_links() + server_.count_links());
  unreachable_cell_count_.set_value(client_.count_cells(CellState::kUnreachable));
  served_request_count_.set_total(server_.get_request_count());
}

void CellRouter::finish_batch(MonotonicTime now) {
  while (needs_batch()) {
    client_.run_callbacks();
    presence_.run_callbacks(now);
    sender_.advance_lookups(now);
  }
}

}  // namespace sigedge::gateway
