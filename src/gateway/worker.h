#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "gateway/config.h"
#include "gateway/hep_exporter.h"
#include "gateway/relay_driver.h"
#include "gateway/ringing_calls.h"
#include "sip_transport/message_metrics.h"
#include "sip_transport/transport_layer.h"

namespace sigedge::gateway {

class Worker;

// What all workers of a gateway refer to. It outlives them.
struct WorkerContext {
  const GatewayConfig& config;
  service::Node& node;
  std::unique_ptr<HepExporter> hep_exporter;  // Null if export is off.
  std::vector<std::unique_ptr<Worker>> workers;
};

// One thread's share of a gateway. It joins its own trunks to its own SIP sockets through the
// stateless proxy rules. Except where noted, use it only on its loop's thread.
class Worker {
 public:
  Worker(net::EventLoop& loop, WorkerContext& context, std::uint8_t index,
         net::FileDescriptor trunk_listener, net::UdpSocket sip_socket);

  // These three are thread-safe.
  void post_task(net::Task task) { loop_.post(std::move(task)); }
  [[nodiscard]] bool has_trunk() const { return has_trunk_; }
  // Returns when the worker last had a message in progress or a ringing call.
  [[nodiscard]] MonotonicTime get_last_busy_time() const { return last_busy_time_; }

  void accept_connection(net::FileDescriptor socket, const SocketAddress& remote_address);
  void set_key_ring(std::shared_ptr<const KeyRing> key_ring);
  void start_drain();

 private:
  void handle_uplink(const UplinkMessage& message);
  void complete_uplink(const MessageKey& key, sip_transport::DeliveryOutcome outcome,
                       ByteView unsent_message);
  void send_to_core(const EndpointId& endpoint, const sip::Peer& destination, Bytes message,
                    sip_transport::DeliveryCallback on_complete = {});
  // Sends `response` from the worker that owns the request's connection. `on_complete` runs on
  // this worker.
  void send_response(const EndpointId& endpoint, const sip::ReturnPath& path, Bytes response,
                     sip_transport::DeliveryCallback on_complete = {});
  void post_response(Worker& owner, const EndpointId& endpoint, const sip::ReturnPath& path,
                     Bytes response, sip_transport::DeliveryCallback on_complete);

  [[nodiscard]] bool is_core(const sip::Peer& source) const;
  void handle_downlink(const sip::Peer& source, const sip::Frame& frame);
  void complete_downlink(std::optional<SendOutcome> outcome, ByteView message);

  void publish_status();
  void publish_core_status(MonotonicTime now);

  net::EventLoop& loop_;
  WorkerContext& context_;
  sip::GatewayRules rules_;
  sip_transport::MessageMetrics metrics_;
  service::Gauge& core_connection_count_;
  RelayDriver relay_;
  sip_transport::TransportLayer transport_;

  std::atomic<std::size_t> posted_byte_count_ = 0;  // Of responses from other workers.
  RingingCalls ringing_calls_;
  std::size_t pending_uplink_count_ = 0;
  bool has_forwarded_ = false;  // Since publish_status().
  std::uint64_t published_duplicate_count_ = 0;
  std::atomic<bool> has_trunk_ = false;
  std::atomic<MonotonicTime> last_busy_time_;
  net::Timer status_timer_;
};

}  // namespace sigedge::gateway
