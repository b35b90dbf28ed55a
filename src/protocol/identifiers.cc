#include "protocol/identifiers.h"

#include "crypto/hash.h"

namespace sigedge {
namespace {

template <typename Id>
Id hash_to_identifier(std::initializer_list<ByteView> parts) {
  return {copy_prefix<Id::kSize>(compute_sha256(parts))};
}

}  // namespace

EndpointId make_endpoint_id(std::string_view identity, const InstanceId& instance) {
  return hash_to_identifier<EndpointId>(
      {to_byte_view("sigedge endpoint"), instance.bytes, to_byte_view(identity)});
}

InstanceId make_instance_id(std::string_view instance_name) {
  return hash_to_identifier<InstanceId>({to_byte_view(instance_name)});
}

ServiceId make_service_id(std::string_view service_name) {
  return hash_to_identifier<ServiceId>({to_byte_view(service_name)});
}

ProxyId make_proxy_id(std::string_view proxy_name) {
  return ProxyId{ByteReader(compute_sha256({to_byte_view(proxy_name)})).read_u64()};
}

Epoch generate_epoch(std::uint32_t generation, RandomSource& random) {
  Epoch epoch;
  ByteWriter writer(epoch.bytes);
  writer.write_u32(generation);
  writer.write_u64(random.generate_u64());
  return epoch;
}

}  // namespace sigedge
