// A phone behind an agent has a local Contact host, which other devices use too: their bindings
// would overwrite each other. An alias is unique to the device and contains the original host, so
// a restarted agent can still restore it:
//
//   127.0.0.1  ->  127.0.0.1.3f6c0a9e51d2b874.invalid
//   [::1]      ->  x--1x.90b1c44e07aa63d5.invalid
#pragma once

#include <string>

#include "crypto/hash.h"
#include "sip/message/syntax.h"

namespace sigedge::sip {

// Returns nothing unless the host is an IP address or localhost.
std::optional<std::string> make_host_alias(const SecretKey& device_key, const HostPort& contact);
// Returns the original host, or nothing unless make_host_alias() returned `alias` for this key.
std::optional<std::string> restore_host_alias(const SecretKey& device_key, const HostPort& alias);

// A host name gets no alias, which would change registered Contacts. These two parameters show a
// restarted agent that its phone, and not a caller, chose the target's port.
inline constexpr std::string_view kRegisteredViaParameter = "registered";  // From the gateway.
inline constexpr std::string_view kDeviceUriParameter = "edge-device";     // In a dialog's Contact.

// Whether the host is a name other than localhost, and not under .invalid.
bool has_host_name(const HostPort& contact);
// Returns the label of an alias, and the value of kDeviceUriParameter.
std::string make_device_label(const SecretKey& device_key, const HostPort& contact);

}  // namespace sigedge::sip
