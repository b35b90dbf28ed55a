// The part of GatewayWorker that passes messages to and from other cells.
#include "gateway/worker/gateway_worker.h"

namespace sigedge::gateway {

void GatewayWorker::set_cell_map(MonotonicTime now, std::shared_ptr<const CellMap> map) {
  cells_.set_cell_map(now, std::move(map));
  rules_.set_cell(cells_.get_local_cell());
}

void GatewayWorker::handle_link_accept(MonotonicTime now, CellLinkId link_id, CellId cell) {
  cells_.get_server().handle_accept(now, link_id, cell);
}

void GatewayWorker::handle_link_message(MonotonicTime now, CellLinkId link_id, ByteView message) {
  now_ = now;
  cells_.handle_link_message(now, link_id, message);
}

void GatewayWorker::handle_link_close(MonotonicTime now, CellLinkId link_id) {
  cells_.handle_link_close(now, link_id);
}

void GatewayWorker::report_forwarding(ByteView content) { report_transmission(0, content); }

LinkStatus GatewayWorker::make_link_status() const {
  CoreReach reach = pool_.has_unreachable_node() ? CoreReach::kSomeNodes : CoreReach::kAllNodes;
  if (!pool_.is_reachable()) reach = CoreReach::kNoNode;
  return {now_, has_trunk() && !is_draining_ && !relay_.is_avoided(), reach,
          requests_.get_controller().get_level()};
}

// A gateway speaks plain SIP only with its own pool, which several cells can share.
bool GatewayWorker::try_forward_to_cell(const UplinkMessage& message,
                                        sip::UplinkDecision& decision) {
  const CellId cell = decision.core_cell.value_or(cells_.get_local_cell());
  if (cell == cells_.get_local_cell()) return false;
  const EndpointId& endpoint = message.key.peer;
  Delivery delivery{.key = message.key,
                    .deadline = now_ + std::min(message.time_to_deadline, timing::kSendTimeout),
                    .repeatability = Repeatability::kSameNode};
  if (decision.return_path) {
    if (pool_.has_node(decision.return_path->get_listening_address())) return false;
  } else {
    const sip::Message request = sip::parse_message(to_string_view(message.content));
    if (!sip::is_in_dialog(request) || find_transaction_node(endpoint, request) ||
        pool_.find_named_node(decision.get_dialog_next_hop(request))) {
      return false;
    }
    delivery.repeatability = get_repeatability(request);
  }
  const auto complete_forwarding = [this, delivery](const CellReply& reply) mutable {
    delivery.node_id = reply.core_node;
    DeliveryOutcome outcome = DeliveryOutcome::kUnreachable;
    if (reply.outcome == CellOutcome::kSuccess) outcome = DeliveryOutcome::kDelivered;
    if (reply.outcome == CellOutcome::kUnknown) outcome = DeliveryOutcome::kUnconfirmed;
    complete_uplink(delivery, outcome);
  };
  if (!message.serving_cell &&
      cells_.try_forward_uplink(now_, cell, message, complete_forwarding)) {
    return true;
  }
  if (decision.return_path) {
    const SocketAddress node = pool_.select_node(endpoint);
    decision.return_path = {make_next_hop(node, decision.message.size()).peer, node.port,
                            static_cast<std::uint8_t>(options_.id.worker_index)};
  }
  return false;
}

}  // namespace sigedge::gateway
