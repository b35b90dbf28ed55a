// The client-facing half of the stateless SIP proxy; docs/sip.md lists its rules. Its own Via
// and Record-Route entries exist only between client and listener, so the core sees no trace of
// which listener a client uses (I10).
#pragma once

#include <optional>
#include <string>

#include "listener/credential.h"
#include "listener/message_stream.h"
#include "protocol/identifiers.h"
#include "sip/transaction/proxied_message.h"

namespace sigedge::listener {

// Selects one of the endpoints of a Credential. The client chooses it, and it has so few bits that
// no choice yields the endpoint of another credential.
using InstanceTag = Identifier<struct InstanceTagTag, 6>;

EndpointId make_client_endpoint(const Credential& credential, const InstanceTag& instance);

// Returns sip:USER@HOST of the From or To header, or an empty string if that has no such URI.
// USER has no password or parameter, which a core could ignore while a revocation does not.
std::string get_address_of_record(const sip::Message& message, sip::HeaderType type);

// Returns whether the credentials of `message` claim to be those of `address_of_record`.
bool has_credentials_of(const sip::Message& message, std::string_view address_of_record);

// Returns the instance that a REGISTER binds: a hash of its +sip.instance and reg-id (RFC 5626),
// and without a certificate of its address of record.
InstanceTag derive_registered_instance(const Credential& credential, const sip::Message& request);
// Returns the longest lifetime that a response to REGISTER grants.
Duration read_granted_lifetime(const sip::Message& response);

// One connection, as SIP headers name it.
struct ClientAddresses {
  ClientTransport transport = ClientTransport::kTls;
  SocketAddress source;
  std::string_view own_address;      // HOST:PORT, at which the client reaches the listener.
  std::uint32_t connection_tag = 0;  // Random.
};

// What the listener's entries in a client's message say.
struct OwnEntries {
  std::optional<InstanceTag> instance;
  // The dialog began on another connection, whose requests for privacy are unknown.
  bool has_lost_state = false;
};

// Removes the listener's Routes from a valid request, or its Via and Record-Route from a valid
// response. A response without that Via has no instance.
OwnEntries remove_own_entries(const ClientAddresses& client, sip::ProxiedMessage& proxied);
// Whether `request` is a keepalive for the listener itself.
bool is_local_probe(const ClientAddresses& client, const sip::Message& request);

// These two complete the edits of a valid message.
sip::Decision forward_uplink(const Credential& credential, const InstanceTag& instance,
                             sip::ProxiedMessage& message);
sip::Decision forward_downlink(const Credential& credential, const InstanceTag& instance,
                               const ClientAddresses& client, sip::ProxiedMessage& message);

}  // namespace sigedge::listener
