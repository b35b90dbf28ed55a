// What stands for an identity in the limits that apply before a phone is authenticated.
#pragma once

#include "base/fair_pool.h"
#include "base/socket_address.h"

namespace sigedge::proxy {

// An IPv6 subscriber controls a whole /64.
inline ByteView get_source_key(const IpAddress& source) {
  return ByteView(source.bytes).first(source.is_ipv4() ? 16 : 8);
}

inline IdentityHash hash_source(const IpAddress& source) {
  return hash_identity(to_string_view(get_source_key(source)));
}

}  // namespace sigedge::proxy
