#pragma once

#include <compare>
#include <string_view>

#include "base/bytes.h"
#include "base/random_source.h"

namespace sigedge {

// A fixed-size public identifier. `Tag` makes identifiers of equal size distinct types.
template <typename Tag, std::size_t Size>
struct Identifier {
  static constexpr std::size_t kSize = Size;
  ByteArray<Size> bytes{};

  static Identifier read_from(ByteReader& reader) { return {reader.read_array<Size>()}; }

  friend auto operator<=>(const Identifier&, const Identifier&) = default;
  friend bool operator==(const Identifier& left, const Identifier& right) {
    return std::memcmp(left.bytes.data(), right.bytes.data(), Size) == 0;
  }
  friend std::string to_string(const Identifier& id) { return encode_hex(id.bytes); }
  template <typename State>
  friend State AbslHashValue(State state, const Identifier& id) {
    return State::combine_contiguous(std::move(state), id.bytes.data(), Size);
  }
};

// Names one handshake's secret; see flow_id.h.
using FlowId = Identifier<struct FlowIdTag, 16>;
// Chosen by a client, to distinguish devices that share a certificate identity.
using InstanceId = Identifier<struct InstanceIdTag, 16>;
// Names a device across its flows. SIP tokens, placement and gateway choice use it.
using EndpointId = Identifier<struct EndpointIdTag, 16>;
// Names the service for which a flow was established.
using ServiceId = Identifier<struct ServiceIdTag, 8>;
// Belongs to one proxy process, and selects that process's keys for every flow (I1).
using Epoch = Identifier<struct EpochTag, 12>;
// Names a proxy across its restarts.
enum class ProxyId : std::uint64_t {};

EndpointId make_endpoint_id(std::string_view identity, const InstanceId& instance);
InstanceId make_instance_id(std::string_view instance_name);
ServiceId make_service_id(std::string_view service_name);
ProxyId make_proxy_id(std::string_view proxy_name);

// Either part keeps the epoch unique: the 64 random bits survive an etcd restore that repeats
// `generation`, and `generation` survives a cloned random state.
Epoch generate_epoch(std::uint32_t generation, RandomSource& random);

// Every flow ID repeats its endpoint's shard. One proxy worker therefore owns all flows of an
// endpoint (I5), and both the kernel and the gateways can select that worker.
inline std::uint8_t get_shard(const EndpointId& endpoint) { return endpoint.bytes[0]; }
inline std::size_t select_worker(std::uint8_t shard, std::size_t worker_count) {
  return shard % worker_count;
}

}  // namespace sigedge
