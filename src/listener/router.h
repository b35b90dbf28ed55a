#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <set>

#include "listener/client_rules.h"
#include "listener/endpoint_session.h"
#include "listener/gateway_link.h"
#include "proxy/handshake/keyed_rate_limiter.h"
#include "sip_transport/message_metrics.h"

namespace sigedge::listener {

// A connection whose handshake is complete.
struct ClientInfo {
  Credential credential;
  ClientTransport transport = ClientTransport::kTls;
  SocketAddress source;
  std::string own_address;  // As in ClientAddresses.
};

// No method may call back into the Router.
class RouterOutput {
 public:
  virtual ~RouterOutput() = default;

  virtual void send_to_connection(ConnectionId connection, ByteView message) = 0;
  // The core has accepted a REGISTER of a client without a certificate, for `identity`.
  virtual void accept_connection(ConnectionId connection, std::string_view identity) = 0;
};

struct RouterOptions {
  LinkOptions link;
  // Of the REGISTERs that the core has not accepted yet, by source address.
  RateLimit registration_limit{.rate_per_s = 200, .burst = 2000};
};

// Decides which endpoint each SIP message of a connection belongs to, and whether its client may
// send it. A connection has one endpoint for each instance that it registers, and an endpoint's
// requests go to the latest connection that has used it. The earlier ones are its standbys, of
// which a gateway promotes one if no listener has the endpoint. It performs no I/O and reads no
// clock.
class Router final : private EndpointHost, private SessionOutput {
 public:
  struct EndpointSummary {
    EndpointId endpoint;
    ConnectionId connection = 0;
    SocketAddress address;
    ClusterTime authenticated_at;
    ClusterTime certificate_expires_at;
    ClientTransport transport = ClientTransport::kTls;
  };

  // The references must outlive the router. Call set_view() first.
  Router(RouterOptions options, RandomSource& random, service::MetricsRegistry& metrics,
         TrunkOutput& trunk_output, RouterOutput& output);

  void set_view(LinkView view);
  void handle_trunk_open(MonotonicTime now, TrunkId trunk_id);
  void handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message);
  void handle_trunk_close(TrunkId trunk_id) { link_.handle_trunk_close(trunk_id); }
  void handle_tick(MonotonicTime now);

  // Requires a cluster time.
  void add_client(MonotonicTime now, ConnectionId connection, ClientInfo info);
  void handle_frame(MonotonicTime now, ConnectionId connection, const sip::Frame& frame);
  // Ignores an unknown `connection`.
  void remove_client(ConnectionId connection);

  // Fails if the certificate has expired or is revoked. Requires a cluster time.
  Result<> check_credential(MonotonicTime now, const Credential& credential) const;
  // Fails if an identity under which the core has accepted the client is revoked, or if all its
  // registrations have expired.
  Result<> check_acceptance(MonotonicTime now, ConnectionId connection) const;
  [[nodiscard]] const Credential& get_credential(ConnectionId connection) const {
    return clients_.at(connection).info.credential;
  }
  [[nodiscard]] bool has_transaction(ConnectionId connection) const;
  // Empty unless the client has a certificate, or the core has accepted it.
  [[nodiscard]] std::string_view get_identity(ConnectionId connection) const;
  [[nodiscard]] std::vector<EndpointSummary> find_endpoints(std::string_view identity) const;
  [[nodiscard]] const GatewayLink& get_link() const { return link_; }

 private:
  // One endpoint of a connection.
  struct Attachment {
    InstanceTag instance;
    EndpointId endpoint;
    // The rest is for a client without a certificate.
    std::string address_of_record;
    std::optional<sip::RequestKey> register_key;  // Of its latest REGISTER.
    std::optional<ClusterTime> accepted_at;
    MonotonicTime accepted_until;
  };
  struct Client {
    [[nodiscard]] ClientAddresses get_addresses() const {
      return {info.transport, info.source, info.own_address, connection_tag};
    }
    [[nodiscard]] bool is_authorized(const Attachment& attachment) const {
      return info.credential.has_certificate() || attachment.accepted_at;
    }
    Attachment* find_attachment(const EndpointId& endpoint);

    ClientInfo info;
    std::uint32_t connection_tag = 0;
    std::vector<Attachment> attachments;  // The latest to register is last.
  };
  struct Standby {
    ConnectionId connection = 0;
    ClusterTime attached_at;
  };
  struct Endpoint {
    void remove_standby(ConnectionId standby_connection);
    void demote_connection();

    ConnectionId connection = 0;  // 0 while only `session` or `standbys` needs the entry.
    ClusterTime attached_at;
    std::vector<Standby> standbys;  // The latest is last.
    SenderInfo sender;
    std::unique_ptr<EndpointSession> session;
    MonotonicTime deadline = kNoDeadline;  // As in `deadlines_`.
  };

  [[nodiscard]] const SenderInfo* find_sender(const EndpointId& endpoint) const override;
  [[nodiscard]] std::optional<ClusterTime> find_attachment_time(
      const EndpointId& endpoint) const override;
  bool deliver_message(const EndpointId& id, ByteView message) override;
  void detach_endpoint(const EndpointId& endpoint) override;
  [[nodiscard]] std::optional<ClusterTime> find_standby_time(
      const EndpointId& endpoint) const override;
  void promote_standby(const EndpointId& endpoint) override;
  std::optional<std::uint64_t> send_to_gateway(const EndpointId& endpoint, Bytes message,
                                               const SendOptions& options) override;
  void send_to_client(const EndpointId& endpoint, ConnectionId requester,
                      std::string_view text) override;

  // Returns the response for the client, or the outcome of a message that was forwarded or dropped.
  sip::Decision route_uplink(ConnectionId connection, Client& client, sip::ProxiedMessage& proxied);
  // These two return the status with which the message is refused, if there is no attachment.
  Result<Attachment*, sip::Status> select_for_register(Client& client, const sip::Message& request);
  Result<Attachment*, sip::Status> select_for_message(Client& client, const sip::Message& message,
                                                      std::optional<InstanceTag> instance);
  static Result<Attachment*, sip::Status> add_attachment(Client& client,
                                                         const InstanceTag& instance);
  Endpoint& attach_endpoint(ConnectionId connection, const Client& client,
                            const Attachment& attachment, bool renews_location);
  void handle_register_response(ConnectionId connection, Client& client, Attachment& attachment,
                                const sip::Message& response);
  EndpointSession& get_session(const EndpointId& id, Endpoint& endpoint);
  // Completes sends, and frees what the changed endpoints no longer need.
  void finish_event();
  void update_endpoint(const EndpointId& id);

  RouterOptions options_;
  RandomSource& random_;
  RouterOutput& output_;
  sip_transport::MessageMetrics metrics_;
  GatewayLink link_;
  std::shared_ptr<const Revocations> revocations_;
  proxy::KeyedRateLimiter registration_limiter_;
  FairPool request_bytes_;
  absl::node_hash_map<ConnectionId, Client> clients_;
  absl::node_hash_map<EndpointId, Endpoint> endpoints_;
  std::set<std::pair<MonotonicTime, EndpointId>> deadlines_;
  std::vector<EndpointId> changed_endpoints_;
  std::vector<std::pair<EndpointId, Bytes>> local_responses_;  // To requests of the core.
  MonotonicTime now_;
};

}  // namespace sigedge::listener
