// A phone behind an agent has a local Contact host, which other devices use too: their bindings
// would overwrite each other. An alias is unique to the device and contains the original host, so
// a restarted agent can still restore it:
//
//   127.0.0.1  ->  127.0.0.1.3f6c0a9e51d2b874.invalid
//   [::1]      ->  x--1x.90b1c44e07aa63d5.invalid
#pragma once

#include <string>

#include "crypto/hash.h"
#include "sip/syntax.h"

namespace sigedge::sip {

// Returns nothing unless the host is an IP address or localhost.
std::optional<std::string> make_host_alias(const SecretKey& device_key, const HostPort& contact);
// Returns the original host, or nothing unless make_host_alias() returned `alias` for this key.
std::optional<std::string> restore_host_alias(const SecretKey& device_key, const HostPort& alias);

}  // namespace sigedge::sip
