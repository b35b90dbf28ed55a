#pragma once

#include <vector>

#include "base/byte_io.h"
#include "base/socket_address.h"
#include "protocol/identifiers.h"

namespace sigedge {

struct RouteEntry {
  ProxyId proxy_id{};
  SocketAddress address;
  Epoch epoch;

  friend bool operator==(const RouteEntry&, const RouteEntry&) = default;
};

// The proxies that a phone uses, in order of preference.
struct RouteList {
  static constexpr std::size_t kMaxEntryCount = 8;

  std::uint32_t digest = 0;  // Opaque to the phone, and never 0. Equal digests mean equal entries.
  std::vector<RouteEntry> entries;

  friend bool operator==(const RouteList&, const RouteList&) = default;
};

void write_route_list(ByteWriter& writer, const RouteList& routes);
RouteList read_route_list(ByteReader& reader);

}  // namespace sigedge
