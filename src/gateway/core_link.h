#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <string_view>

#include "gateway/config.h"
#include "gateway/connection_selector.h"
#include "gateway/core_pool.h"
#include "sip/transaction_table.h"
#include "sip_transport/transport_layer.h"

namespace sigedge::gateway {

struct ProbeResponse {
  SocketAddress node;
  std::uint32_t status_code = 0;
};

// Returns nothing unless `text` is a response to a probe of this process.
std::optional<ProbeResponse> parse_probe_response(std::string_view text);

struct CoreLinkCallbacks {
  std::function<void(const sip::Peer& source, const sip::Frame& frame)> on_frame;
  std::function<void(bool is_reachable)> on_reachability_change;
};

// Runs one worker's CorePool on its SIP sockets.
class CoreLink final : private CorePoolOutput {
 public:
  CoreLink(net::EventLoop& loop, const GatewayConfig& config, service::MetricsRegistry& metrics,
           net::UdpSocket socket, CoreLinkCallbacks callbacks);

  [[nodiscard]] CorePool& get_pool() { return pool_; }
  [[nodiscard]] ConnectionSelector& get_connection_selector() { return connection_selector_; }
  [[nodiscard]] sip_transport::TransportLayer& get_transport() { return transport_; }

  // `transaction_peer` has the request's transaction, if it is known.
  [[nodiscard]] sip::NextHop select_next_hop(const EndpointId& endpoint,
                                             const sip::Message& request,
                                             const std::optional<sip::Peer>& transaction_peer,
                                             const sip::UplinkDecision& decision) const;
  void handle_tick(MonotonicTime now);

  // These two are thread-safe.
  [[nodiscard]] bool is_reachable() const { return is_reachable_; }
  [[nodiscard]] std::size_t count_members(CoreNodeState state) const {
    return member_counts_[static_cast<std::size_t>(state)];
  }

 private:
  void open_connections(const SocketAddress& node) override;
  void close_connections(const SocketAddress& node) override;
  void send_probe(const SocketAddress& node) override;
  void report_node_state(const SocketAddress& node, CoreNodeState state) override;
  void withdraw_unsent_messages(const SocketAddress& node) override;
  void set_core_reachable(bool is_reachable) override;

  [[nodiscard]] bool is_core(const sip::Peer& source) const;
  [[nodiscard]] bool is_tcp() const { return config_.sip.core_transport == Transport::kTcp; }

  const GatewayConfig& config_;
  std::function<void(bool is_reachable)> on_reachability_change_;
  CorePool pool_;
  ConnectionSelector connection_selector_;
  sip_transport::TransportLayer transport_;
  service::Gauge& connection_count_;
  std::atomic<bool> is_reachable_ = true;
  std::array<std::atomic<std::size_t>, kCoreNodeStateNames.size()> member_counts_{};
};

}  // namespace sigedge::gateway
