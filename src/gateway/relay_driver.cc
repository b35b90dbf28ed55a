#include "gateway/relay_driver.h"

#include "base/check.h"
#include "crypto/system_random.h"

namespace sigedge::gateway {
namespace {

service::Counter& add_drop_counter(service::Node& node, const char* reason) {
  return node.get_metrics().add_counter("sigedge_gateway_frames_dropped_total",
                                        "Trunk frames that the gateway discarded.",
                                        {{"reason", reason}});
}

std::uint64_t get_process_id() {
  static const std::uint64_t process_id = get_system_random().generate_u64();
  return process_id;
}

// `handle_entry` may append to `queue` if it takes its entry by value.
template <typename Entry>
void drain_queue(std::vector<Entry>& queue, auto prefetch_entry, auto handle_entry) {
  constexpr std::size_t kPrefetchDistance = 16;
  std::size_t prefetched_count = 0;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    while (prefetched_count < std::min(index + kPrefetchDistance, queue.size())) {
      prefetch_entry(queue[prefetched_count++]);
    }
    handle_entry(std::move(queue[index]));
  }
  queue.clear();
}

}  // namespace

RelayDriver::RelayDriver(net::EventLoop& loop, service::Node& node, std::uint16_t worker_index,
                         std::uint16_t worker_count, net::FileDescriptor trunk_listener,
                         RelayCallbacks callbacks)
    : callbacks_(std::move(callbacks)),
      relay_(get_system_random(), *this,
             GatewayWorkerId{get_process_id(), worker_index, worker_count}),
      trunks_(loop, std::move(trunk_listener),
              {.tls_context = node.get_tls_context(),
               .peer_roles = {net::NodeRole::kProxy},
               .alpn = std::string(kTrunkVersion2Alpn),
               .fallback_alpns = {std::string(kTrunkVersion1Alpn)},
               .max_message_size = kMaxTrunkMessageSize,
               .max_queued_bytes = kMaxTrunkQueueSize},
              make_trunk_callbacks()),
      flush_task_(loop, [this] { flush_queues(); }),
      timer_(loop, [this] { relay_.handle_timeout(prepare_relay_call()); }),
      trunk_count_(node.get_metrics().add_gauge("sigedge_gateway_trunks",
                                                "Live trunks from proxy workers.")),
      pending_send_count_(node.get_metrics().add_gauge(
          "sigedge_gateway_pending_messages", "Messages that await a phone's acknowledgement.")),
      retransmission_count_(node.get_metrics().add_counter("sigedge_gateway_retransmissions_total",
                                                           "Retransmissions toward phones.")),
      second_copy_count_(node.get_metrics().add_counter(
          "sigedge_gateway_second_copies_total",
          "Messages that were also sent on a phone's second route.")),
      redirected_fragment_count_(node.get_metrics().add_counter(
          "sigedge_gateway_redirected_fragments_total",
          "Fragments passed on to a gateway to which their proxy has no trunk.")),
      duplicate_fragment_count_(add_drop_counter(node, "duplicate")),
      rejected_fragment_count_(add_drop_counter(node, "rejected")),
      trunk_overflow_count_(add_drop_counter(node, "trunk_overflow")) {}

void RelayDriver::queue_message(sip::FlowMessage message) {
  queued_messages_.push_back(std::move(message));
  flush_task_.schedule();
}

void RelayDriver::confirm_delivery(const MessageKey& key) {
  queued_confirmations_.push_back(key);
  flush_task_.schedule();
}

void RelayDriver::cancel_delivery(const MessageKey& key) {
  queued_cancellations_.push_back(key);
  flush_task_.schedule();
}

void RelayDriver::set_core_reachable(bool is_reachable) {
  relay_.set_core_reachable(prepare_relay_call(), is_reachable);
}

void RelayDriver::start_drain() { relay_.start_drain(prepare_relay_call()); }

RelayStatistics RelayDriver::publish_statistics() {
  const RelayStatistics statistics = relay_.get_statistics();
  trunk_count_.set_value(statistics.trunk_count);
  pending_send_count_.set_value(statistics.pending_send_count);
  retransmission_count_.set_total(statistics.retransmission_count);
  second_copy_count_.set_total(statistics.second_copy_count);
  redirected_fragment_count_.set_total(statistics.redirected_fragment_count);
  duplicate_fragment_count_.set_total(statistics.duplicate_fragment_count);
  rejected_fragment_count_.set_total(statistics.rejected_fragment_count);
  trunk_overflow_count_.set_total(statistics.trunk_overflow_count);
  return statistics;
}

bool RelayDriver::send_trunk_message(TrunkId trunk_id, ByteView message) {
  return trunks_.send_message(trunk_id, message);
}

TrunkVersion RelayDriver::get_trunk_version(TrunkId trunk_id) const {
  return to_trunk_version(trunks_.get_alpn(trunk_id));
}

std::size_t RelayDriver::get_queued_byte_count(TrunkId trunk_id) const {
  return trunks_.get_queued_byte_count(trunk_id);
}

void RelayDriver::close_trunk(TrunkId trunk_id) {
  service::log_warning("closed a silent or invalid trunk", {{"trunk", trunk_id}});
  trunks_.close_channel(trunk_id);
}

void RelayDriver::deliver_message(const UplinkMessage& message) { callbacks_.on_message(message); }

void RelayDriver::complete_send(std::uint64_t message_number, SendOutcome outcome,
                                Bytes /*message*/) {
  const auto key = keys_by_message_number_.extract(message_number);
  SIGEDGE_CHECK(!key.empty());
  callbacks_.on_send_complete(key.mapped(), outcome);
}

void RelayDriver::report_transmission(std::uint64_t /*message_number*/, ByteView message) {
  callbacks_.on_transmission(message);
}

net::ChannelServerCallbacks RelayDriver::make_trunk_callbacks() {
  net::ChannelServerCallbacks callbacks;
  callbacks.on_open = [this](TrunkId trunk_id, const net::CertificateInfo& peer) {
    service::log_info("trunk opened", {{"trunk", trunk_id}, {"proxy", peer.identity}});
    relay_.handle_trunk_open(prepare_relay_call(), trunk_id, make_proxy_id(peer.identity));
  };
  callbacks.on_message = [this](TrunkId trunk_id, ByteView message) {
    throttle_.count_trunk_message(trunk_id, message.size());
    relay_.handle_trunk_message(prepare_relay_call(), trunk_id, message);
  };
  callbacks.on_close = [this](TrunkId trunk_id, const Error& reason) {
    service::log_info("trunk closed", {{"trunk", trunk_id}, {"error", reason}});
    relay_.handle_trunk_close(prepare_relay_call(), trunk_id);
  };
  callbacks.on_reject = [](const SocketAddress& peer, const Error& reason) {
    service::log_warning("trunk rejected", {{"peer", peer}, {"error", reason}});
  };
  callbacks.on_batch = [this](std::span<const ByteView> messages) {
    for (const ByteView message : messages) relay_.prefetch_for_trunk_message(message);
  };
  return callbacks;
}

MonotonicTime RelayDriver::prepare_relay_call() {
  flush_task_.schedule();
  return net::read_monotonic_time();
}

void RelayDriver::flush_queues() {
  const MonotonicTime now = net::read_monotonic_time();
  drain_queue(
      queued_confirmations_, [&](const MessageKey& key) { relay_.prefetch_delivery(key); },
      [&](const MessageKey& key) { relay_.confirm_delivery(now, key); });
  for (const MessageKey& key : std::exchange(queued_cancellations_, {}))
    relay_.cancel_delivery(key);
  drain_queue(
      queued_messages_,
      [&](const sip::FlowMessage& message) { relay_.prefetch_endpoint(message.key.endpoint); },
      [&](sip::FlowMessage message) {
        if (const auto number =
                relay_.send_message(now, message.key.endpoint, std::move(message.content),
                                    {message.timeout, message.fails_fast})) {
          keys_by_message_number_.emplace(*number, message.key);
        } else {
          callbacks_.on_send_complete(message.key, std::nullopt);
        }
      });

  if (throttle_.has_trunk_backlog()) relay_.report_saturation(now);
  const bool was_throttled = std::exchange(is_throttled_, throttle_.finish_iteration());
  if (is_throttled_ != was_throttled) callbacks_.on_throttle_change(is_throttled_);
  // The throttle needs a next iteration even if no trunk has more input.
  timer_.start_at(is_throttled_ ? now : relay_.get_next_deadline());
}

}  // namespace sigedge::gateway
