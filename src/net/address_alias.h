// A node that is known by its host name has an alias wherever a format requires a constant address,
// as the partition map does. No packet to an alias is routed.
#pragma once

#include <string_view>

#include "base/socket_address.h"

namespace sigedge::net {

// Returns a hash of `host_name` in the discard prefix 100::/64 (RFC 6666). Ignores letter case.
IpAddress make_address_alias(std::string_view host_name);

}  // namespace sigedge::net
