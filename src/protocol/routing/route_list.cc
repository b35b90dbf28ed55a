#include "protocol/routing/route_list.h"

namespace sigedge {

void write_route_list(ByteWriter& writer, const RouteList& routes) {
  writer.write_u32(routes.digest);
  writer.write_u8(routes.entries.size());
  for (const RouteEntry& entry : routes.entries) {
    writer.write_u64(static_cast<std::uint64_t>(entry.proxy_id));
    writer.write_bytes(entry.address.ip.bytes);
    writer.write_u16(entry.address.port);
    writer.write_bytes(entry.epoch.bytes);
  }
}

RouteList read_route_list(ByteReader& reader) {
  RouteList routes{.digest = reader.read_u32()};
  const std::size_t entry_count = reader.read_u8();
  if (entry_count > RouteList::kMaxEntryCount) reader.set_failed();
  for (std::size_t index = 0; index < entry_count && reader.is_valid(); ++index) {
    routes.entries.push_back({.proxy_id = ProxyId{reader.read_u64()},
                              .address = {{reader.read_array<16>()}, reader.read_u16()},
                              .epoch = Epoch::read_from(reader)});
  }
  return routes;
}

}  // namespace sigedge
