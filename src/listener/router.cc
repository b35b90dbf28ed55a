#include "listener/router.h"

#include "proxy/handshake/source_key.h"
#include "sip/message/privacy.h"

namespace sigedge::listener {
namespace {

constexpr ShareLimits kOpenRequestLimits{.capacity = std::size_t{512} << 20,
                                         .max_share = std::size_t{16} << 20};
constexpr std::size_t kMaxInstanceCount = 32;
constexpr std::size_t kMaxUnacceptedRegisterSize = 8 << 10;
// A client that has unregistered may still be in a call.
constexpr Duration kMinAcceptanceLifetime = 1h;
constexpr Duration kAcceptanceGracePeriod = 1min;

constexpr sip::Status kRegistrationRequired = {403, "Registration Required"};
constexpr sip::Status kServiceUnavailable = {503, "Service Unavailable"};

// Until the core has accepted it, a client has the share of its source address, not that of the
// user whom it claims to be.
std::string make_source_identity(const IpAddress& source) {
  return fmt::format("unauthenticated-{:x}",
                     static_cast<std::uint64_t>(proxy::hash_source(source)));
}

sip::Decision refuse_message(const sip::ProxiedMessage& message, const sip::Status& status) {
  if (status.code == kServiceUnavailable.code) {
    return message.answer_message(sip::Outcome::kUnreachable, status,
                                  "Retry-After: 5\r\n" + sip::make_reason_header("overload"));
  }
  return message.answer_message(status.code == sip::kMessageTooLarge.code
                                    ? sip::Outcome::kTooLarge
                                    : sip::Outcome::kInvalidRoute,
                                status);
}

}  // namespace

Router::Attachment* Router::Client::find_attachment(const EndpointId& endpoint) {
  const auto attachment = std::ranges::find(attachments, endpoint, &Attachment::endpoint);
  return attachment == attachments.end() ? nullptr : &*attachment;
}

void Router::Endpoint::remove_standby(ConnectionId standby_connection) {
  std::erase_if(standbys,
                [&](const Standby& standby) { return standby.connection == standby_connection; });
}

void Router::Endpoint::demote_connection() {
  if (connection != 0) standbys.push_back({std::exchange(connection, 0), attached_at});
}

Router::Router(RouterOptions options, RandomSource& random, service::MetricsRegistry& metrics,
               TrunkOutput& trunk_output, RouterOutput& output)
    : options_(std::move(options)),
      random_(random),
      output_(output),
      metrics_(metrics),
      link_(options_.link, random, trunk_output, *this),
      registration_limiter_(options_.registration_limit, random),
      request_bytes_(kOpenRequestLimits) {}

void Router::set_view(LinkView view) {
  revocations_ = view.revocations;
  link_.set_view(std::move(view));
}

void Router::handle_trunk_open(MonotonicTime now, TrunkId trunk_id) {
  link_.handle_trunk_open(now_ = now, trunk_id);
}

void Router::handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message) {
  link_.handle_trunk_message(now_ = now, trunk_id, message);
  finish_event();
}

void Router::handle_tick(MonotonicTime now) {
  link_.handle_tick(now_ = now);
  for (const auto& [deadline, id] : deadlines_) {
    if (deadline > now) break;
    endpoints_.at(id).session->handle_timeout(now);
    changed_endpoints_.push_back(id);
  }
  finish_event();
}

void Router::add_client(MonotonicTime now, ConnectionId connection, ClientInfo info) {
  now_ = now;
  Client& client = clients_[connection];
  client = {std::move(info), static_cast<std::uint32_t>(random_.generate_u64())};
  if (client.info.credential.has_certificate()) {
    attach_endpoint(connection, client, **add_attachment(client, {}), /*renews_location=*/false);
  }
}

void Router::handle_frame(MonotonicTime now, ConnectionId connection, const sip::Frame& frame) {
  now_ = now;
  sip::ProxiedMessage message(frame);
  const sip::Decision decision = route_uplink(connection, clients_.at(connection), message);
  metrics_.count_uplink(decision.outcome);
  if (!decision.message.empty()) output_.send_to_connection(connection, decision.message);
  finish_event();
}

void Router::remove_client(ConnectionId connection) {
  const auto client = clients_.extract(connection);
  if (client.empty()) return;
  for (const Attachment& attachment : client.mapped().attachments) {
    const auto entry = endpoints_.find(attachment.endpoint);
    if (entry == endpoints_.end()) continue;
    Endpoint& endpoint = entry->second;
    if (endpoint.connection == connection) {
      endpoint.connection = 0;
      // The response to a standby's request must not wait for a search.
      for (const ConnectionId requester :
           endpoint.session ? endpoint.session->list_requesters() : std::vector<ConnectionId>()) {
        if (clients_.contains(requester)) endpoint.connection = requester;
      }
      endpoint.remove_standby(endpoint.connection);
    } else {
      endpoint.remove_standby(connection);
    }
    update_endpoint(attachment.endpoint);
  }
}

Result<> Router::check_credential(MonotonicTime now, const Credential& credential) const {
  if (!credential.has_certificate()) return {};
  if (*link_.get_cluster_time(now) > credential.expires_at) {
    return make_error("certificate of {} has expired", credential.identity);
  }
  if (revocations_->is_revoked(credential.identity, credential.authenticated_at,
                               credential.certificate_tag) ||
      revocations_->is_in_crl(credential.chain_ids)) {
    return make_error("{} is revoked", credential.identity);
  }
  return {};
}

Result<> Router::check_acceptance(MonotonicTime now, ConnectionId connection) const {
  std::optional<MonotonicTime> accepted_until;
  for (const Attachment& attachment : clients_.at(connection).attachments) {
    if (!attachment.accepted_at) continue;
    if (revocations_->is_revoked(attachment.address_of_record, attachment.accepted_at)) {
      return make_error("{} is revoked", attachment.address_of_record);
    }
    accepted_until = std::max(accepted_until, std::optional(attachment.accepted_until));
  }
  if (accepted_until && now > *accepted_until) return Error{"its registrations have expired"};
  return {};
}

std::string_view Router::get_identity(ConnectionId connection) const {
  const Client& client = clients_.at(connection);
  for (const Attachment& attachment : client.attachments) {
    if (attachment.accepted_at) return attachment.address_of_record;
  }
  return client.info.credential.identity;
}

bool Router::has_transaction(ConnectionId connection) const {
  return std::ranges::any_of(clients_.at(connection).attachments,
                             [&](const Attachment& attachment) {
                               const auto entry = endpoints_.find(attachment.endpoint);
                               return entry != endpoints_.end() && entry->second.session &&
                                      !entry->second.session->is_idle();
                             });
}

std::vector<Router::EndpointSummary> Router::find_endpoints(std::string_view identity) const {
  const std::string canonical_identity = canonicalize_identity(identity);
  std::vector<EndpointSummary> summaries;
  for (const auto& [id, endpoint] : endpoints_) {
    if (endpoint.connection == 0 ||
        canonicalize_identity(endpoint.sender.identity) != canonical_identity) {
      continue;
    }
    summaries.push_back({id, endpoint.connection, endpoint.sender.address,
                         endpoint.sender.authenticated_at,
                         get_credential(endpoint.connection).expires_at,
                         clients_.at(endpoint.connection).info.transport});
  }
  return summaries;
}

const SenderInfo* Router::find_sender(const EndpointId& endpoint) const {
  const auto entry = endpoints_.find(endpoint);
  return entry == endpoints_.end() ? nullptr : &entry->second.sender;
}

std::optional<ClusterTime> Router::find_attachment_time(const EndpointId& endpoint) const {
  const auto entry = endpoints_.find(endpoint);
  if (entry == endpoints_.end() || entry->second.connection == 0) return std::nullopt;
  return entry->second.attached_at;
}

bool Router::deliver_message(const EndpointId& id, ByteView message) {
  Endpoint& endpoint = endpoints_.at(id);
  Client& client = clients_.at(endpoint.connection);
  // A ticket proves no password, so all but the response to its REGISTER waits at the gateway.
  if (!client.is_authorized(*client.find_attachment(id))) {
    const sip::Message parsed = sip::parse_message(to_string_view(message));
    if (parsed.is_request() || parsed.cseq_method != "REGISTER") return false;
  }
  EndpointSession& session = get_session(id, endpoint);
  if (!session.can_accept_message(now_, message)) return false;
  session.receive_message(now_, message);
  return true;
}

void Router::detach_endpoint(const EndpointId& endpoint) {
  endpoints_.at(endpoint).demote_connection();
}

std::optional<ClusterTime> Router::find_standby_time(const EndpointId& endpoint) const {
  const auto entry = endpoints_.find(endpoint);
  if (entry == endpoints_.end() || entry->second.standbys.empty()) return std::nullopt;
  return entry->second.standbys.back().attached_at;
}

void Router::promote_standby(const EndpointId& endpoint) {
  const ConnectionId connection = endpoints_.at(endpoint).standbys.back().connection;
  Client& client = clients_.at(connection);
  attach_endpoint(connection, client, *client.find_attachment(endpoint), /*renews_location=*/true);
}

std::optional<std::uint64_t> Router::send_to_gateway(const EndpointId& endpoint, Bytes message,
                                                     const SendOptions& options) {
  const auto message_number = link_.send_message(now_, endpoint, std::move(message), options);
  if (!message_number) metrics_.count_send(std::nullopt);
  return message_number;
}

// The session's timers answer a request that no connection gets.
void Router::send_to_client(const EndpointId& endpoint, ConnectionId requester,
                            std::string_view text) {
  const ConnectionId connection =
      clients_.contains(requester) ? requester : endpoints_.at(endpoint).connection;
  if (connection == 0) return metrics_.count_downlink(sip::Outcome::kUnreachable);
  Client& client = clients_.at(connection);
  Attachment& attachment = *client.find_attachment(endpoint);
  sip::ProxiedMessage proxied({sip::FrameType::kMessage, text});
  const sip::Message& message = proxied.get_message();
  const bool is_register_response = !message.is_request() && message.cseq_method == "REGISTER";
  if (!is_register_response && !client.is_authorized(attachment)) {
    return metrics_.count_downlink(sip::Outcome::kUnreachable);
  }
  std::optional<sip::Decision> decision = proxied.validate_message();
  if (!decision) {
    decision = forward_downlink(client.info.credential, attachment.instance, client.get_addresses(),
                                proxied);
  }
  metrics_.count_downlink(decision->outcome);
  if (decision->is_forwarded()) {
    if (is_register_response) handle_register_response(connection, client, attachment, message);
    output_.send_to_connection(connection, decision->message);
  } else if (!decision->message.empty()) {
    local_responses_.emplace_back(endpoint, std::move(decision->message));
  }
}

sip::Decision Router::route_uplink(ConnectionId connection, Client& client,
                                   sip::ProxiedMessage& proxied) {
  if (auto rejection = proxied.validate_message()) return *std::move(rejection);
  const sip::Message& message = proxied.get_message();
  const OwnEntries entries = remove_own_entries(client.get_addresses(), proxied);
  if (!message.is_request() && !entries.instance) return {sip::Outcome::kInvalidRoute};
  if (is_local_probe(client.get_addresses(), message)) {
    return proxied.answer_message(
        sip::Outcome::kLocal, link_.is_serving() ? sip::Status{200, "OK"} : kServiceUnavailable);
  }
  const bool is_register = message.method == "REGISTER";
  const auto selected = is_register ? select_for_register(client, message)
                                    : select_for_message(client, message, entries.instance);
  if (!selected) return refuse_message(proxied, selected.error());
  const Attachment& attachment = **selected;

  if (entries.has_lost_state) sip::add_presumed_privacy(proxied.get_editor());
  sip::Decision decision = forward_uplink(client.info.credential, attachment.instance, proxied);
  if (!decision.is_forwarded()) return decision;
  Endpoint& endpoint = attach_endpoint(connection, client, attachment, is_register);
  const bool is_sent = get_session(attachment.endpoint, endpoint)
                           .send_message(now_, connection, hash_identity(endpoint.sender.identity),
                                         std::move(decision.message));
  return is_sent ? sip::Decision{} : refuse_message(proxied, kServiceUnavailable);
}

Result<Router::Attachment*, sip::Status> Router::select_for_register(Client& client,
                                                                     const sip::Message& request) {
  const Credential& credential = client.info.credential;
  const std::string address_of_record =
      credential.has_certificate() ? "" : get_address_of_record(request, sip::HeaderType::kTo);
  if (!credential.has_certificate()) {
    if (address_of_record.empty() || address_of_record.size() > kMaxIdentitySize) {
      return sip::Status{400, "Invalid Address Of Record"};
    }
    if (revocations_->is_blocked(address_of_record)) return sip::Status{403, "Forbidden"};
  }
  // A query or a wildcard belongs to the latest registration of its address.
  std::vector<Attachment>& attachments = client.attachments;
  const auto latest = std::ranges::find(attachments.rbegin(), attachments.rend(), address_of_record,
                                        &Attachment::address_of_record);
  const InstanceTag instance =
      request.get_value(sip::HeaderType::kContact).size() <= 1 && latest != attachments.rend()
          ? latest->instance
          : derive_registered_instance(credential, request);
  const auto added = add_attachment(client, instance);
  if (!added) return added;
  const auto position = attachments.begin() + (*added - attachments.data());
  std::rotate(position, position + 1, attachments.end());
  Attachment& attachment = attachments.back();
  if (credential.has_certificate()) return &attachment;

  // Only a collision of instances could change the address, and with it the accepted identity.
  if (attachment.address_of_record.empty()) attachment.address_of_record = address_of_record;
  if (attachment.address_of_record != address_of_record) return sip::Status{403, "Forbidden"};
  if (!attachment.accepted_at) {
    if (request.text.size() > kMaxUnacceptedRegisterSize) return sip::kMessageTooLarge;
    if (!registration_limiter_.try_acquire(now_, proxy::get_source_key(client.info.source.ip))) {
      return kServiceUnavailable;
    }
  }
  attachment.register_key = sip::make_request_key(request, request.method);
  return &attachment;
}

Result<Router::Attachment*, sip::Status> Router::select_for_message(
    Client& client, const sip::Message& message, std::optional<InstanceTag> instance) {
  // A REGISTER since their INVITE may have changed the order of the attachments.
  if (message.method == "CANCEL" || message.method == "ACK") {
    for (Attachment& attachment : client.attachments) {
      const auto entry = endpoints_.find(attachment.endpoint);
      if (client.is_authorized(attachment) && entry != endpoints_.end() && entry->second.session &&
          entry->second.session->has_matching_invite(message)) {
        return &attachment;
      }
    }
  }
  if (client.info.credential.has_certificate()) {
    return instance ? add_attachment(client, *instance) : &client.attachments.back();
  }
  // In order: the dialog's or transaction's own, that of the sender's address, that of its
  // credentials, and any.
  const std::string sender = get_address_of_record(
      message, message.is_request() ? sip::HeaderType::kFrom : sip::HeaderType::kTo);
  // A callee's messages have the address that was called, which may be another user's.
  if (message.is_request() && !sip::is_in_dialog(message) && revocations_->is_blocked(sender)) {
    return sip::Status{403, "Forbidden"};
  }
  const auto rank_attachment = [&](const Attachment& attachment) {
    return std::tuple(attachment.accepted_at.has_value(), attachment.instance == instance,
                      attachment.address_of_record == sender,
                      has_credentials_of(message, attachment.address_of_record));
  };
  const auto best = std::ranges::max_element(client.attachments, {}, rank_attachment);
  if (best == client.attachments.end() || !best->accepted_at) return kRegistrationRequired;
  return &*best;
}

Result<Router::Attachment*, sip::Status> Router::add_attachment(Client& client,
                                                                const InstanceTag& instance) {
  std::vector<Attachment>& attachments = client.attachments;
  const auto attachment = std::ranges::find(attachments, instance, &Attachment::instance);
  if (attachment != attachments.end()) return &*attachment;
  // A client with a certificate also has the endpoint without an instance.
  if (attachments.size() ==
      kMaxInstanceCount + (client.info.credential.has_certificate() ? 1 : 0)) {
    return sip::Status{403, "Too Many Instances"};
  }
  return &attachments.emplace_back(
      Attachment{instance, make_client_endpoint(client.info.credential, instance)});
}

Router::Endpoint& Router::attach_endpoint(ConnectionId connection, const Client& client,
                                          const Attachment& attachment, bool renews_location) {
  Endpoint& endpoint = endpoints_[attachment.endpoint];
  if (endpoint.connection != connection) {
    endpoint.remove_standby(connection);
    endpoint.demote_connection();
    endpoint.connection = connection;
  } else if (!renews_location) {
    return endpoint;
  }
  const Credential& credential = client.info.credential;
  endpoint.attached_at = *link_.get_cluster_time(now_);
  if (credential.has_certificate()) {
    endpoint.sender = {credential.identity, credential.authenticated_at,
                       credential.certificate_tag};
  } else if (attachment.accepted_at) {
    endpoint.sender = {attachment.address_of_record, *attachment.accepted_at};
  } else {
    endpoint.sender = {make_source_identity(client.info.source.ip), endpoint.attached_at};
  }
  endpoint.sender.address = client.info.source;
  if (client.is_authorized(attachment)) link_.announce_endpoint(attachment.endpoint);
  return endpoint;
}

void Router::handle_register_response(ConnectionId connection, Client& client,
                                      Attachment& attachment, const sip::Message& response) {
  if (!attachment.register_key || response.status_code / 100 != 2 ||
      attachment.register_key != sip::make_request_key(response, response.cseq_method)) {
    return;
  }
  attachment.accepted_until = now_ + kAcceptanceGracePeriod +
                              std::max(read_granted_lifetime(response), kMinAcceptanceLifetime);
  if (attachment.accepted_at) return;
  attachment.accepted_at = link_.get_cluster_time(now_);
  attach_endpoint(connection, client, attachment, /*renews_location=*/true);
  output_.accept_connection(connection, attachment.address_of_record);
}

EndpointSession& Router::get_session(const EndpointId& id, Endpoint& endpoint) {
  if (!endpoint.session) {
    endpoint.session = std::make_unique<EndpointSession>(id, random_, request_bytes_,
                                                         static_cast<SessionOutput&>(*this));
  }
  changed_endpoints_.push_back(id);
  return *endpoint.session;
}

void Router::finish_event() {
  while (const auto completion = link_.take_completion()) {
    metrics_.count_send(completion->outcome);
    get_session(completion->endpoint, endpoints_.at(completion->endpoint))
        .complete_send(now_, completion->message_number, completion->outcome,
                       completion->core_node);
  }
  for (auto& [id, response] : std::exchange(local_responses_, {})) {
    static_cast<void>(
        get_session(id, endpoints_.at(id)).send_message(now_, 0, {}, std::move(response)));
  }
  for (const EndpointId& id : changed_endpoints_) update_endpoint(id);
  changed_endpoints_.clear();
}

void Router::update_endpoint(const EndpointId& id) {
  const auto entry = endpoints_.find(id);
  if (entry == endpoints_.end()) return;
  Endpoint& endpoint = entry->second;
  const MonotonicTime deadline =
      endpoint.session ? endpoint.session->get_next_deadline() : kNoDeadline;
  if (deadline != endpoint.deadline) {
    deadlines_.erase({std::exchange(endpoint.deadline, deadline), id});
    if (deadline != kNoDeadline) deadlines_.emplace(deadline, id);
  }
  if (deadline != kNoDeadline) return;
  if (endpoint.connection == 0 && endpoint.standbys.empty()) {
    endpoints_.erase(entry);
  } else if (endpoint.session && !endpoint.session->has_private_call()) {
    endpoint.session.reset();
  }
}

}  // namespace sigedge::listener
