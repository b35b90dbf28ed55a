// A core keeps a binding after its device is revoked, and a gateway keeps nothing for a phone
// without a flow. So the Path says who registered, and each request for the binding returns that:
//
//   <sip:TOKEN@GATEWAY;lr;ob;owner=FLOW_TIME.CERTIFICATE_TAG.IDENTITY>
//
// If cores would not store that much, the canonical identity is abbreviated:
//
//   <sip:TOKEN@GATEWAY;lr;ob;owner-hash=FLOW_TIME.CERTIFICATE_TAG.IDENTITY_HASH.IDENTITY_PREFIX>
#pragma once

#include <optional>
#include <string>

#include "protocol/records/revocations.h"
#include "sip/message/syntax.h"

namespace sigedge::sip {

// A REGISTER without Contact that has this option in Proxy-Require asks the registrar to make the
// sender's flow the owner of its endpoint's binding. Such a core lists it in its responses to
// probes.
inline constexpr std::string_view kOwnerUpdateOption = "sigedge-owner";
// The longest binding that such a core grants.
inline constexpr Duration kMaxUpdatedBindingLifetime = 1h;

struct BindingOwner {
  std::string_view identity;
  std::optional<ClusterTime> flow_created_at;
  std::optional<std::uint32_t> certificate_tag;
};

// Returns the value of Path for `uri`. It omits `owner` if that has no flow time.
std::string make_path(std::string_view uri, const BindingOwner& owner);

// Whether `route` is a Path, as opposed to a Record-Route.
bool is_binding_route(const Uri& route);
// Whether the flow that registered `route` is revoked. Its endpoint may have a valid one by now.
bool has_revoked_owner(const Uri& route, const Revocations& revocations);
// Whether every flow of the identity in `route` is revoked.
bool has_blocked_owner(const Uri& route, const Revocations& revocations);
// Lists the tags of the certificates of `identity` whose bindings must not get a new owner.
std::string make_revoked_certificates_header(std::string_view identity,
                                             const Revocations& revocations);

}  // namespace sigedge::sip
