// What a process leaves to a later one, so that this resumes the flow without a handshake. It has
// no counter, so it is safe in any number of copies (journal/1280-client-epochs.md).
#pragma once

#include <vector>

#include "base/result.h"
#include "client/routes/path.h"

namespace sigedge::client {

inline constexpr std::size_t kMaxSavedFlowSize = 1024;
inline constexpr std::string_view kSavedFlowPrefix = "sigedge flow";

// One instant on the two clocks of the device. Only the wall clock outlasts a reboot.
struct DeviceTime {
  MonotonicTime monotonic;
  ClusterTime wall;
};

// What a phone knows about an entry of its route list. The fields are those of Route and Path.
struct SavedRoute {
  SocketAddress alternate_address;
  SocketAddress observed_address;
  std::optional<GatewayOfferFrame> offer;
};

struct SavedFlow {
  // Returns the cluster time according to the wall clock.
  [[nodiscard]] ClusterTime estimate_cluster_time(const DeviceTime& now) const;
  // Returns whether that estimate may date messages, which needs the agreement of both clocks.
  [[nodiscard]] bool is_time_confirmed(const DeviceTime& now) const;

  FlowGrant grant;  // Its `issued_at` is the cluster time at `saved_at`.
  SecretKey secret;
  DeviceTime saved_at;
  bool was_time_confirmed = false;
  ClusterTime renew_at;
  Carrier carrier;
  std::vector<SavedRoute> routes;  // One for each entry of `grant.routes`.
  std::optional<OtherCellFrame> other_cell;
};

// `owner` names the configuration that may resume the flow. The result contains its secret.
Bytes encode_saved_flow(const SavedFlow& flow, const Digest& owner);
Result<SavedFlow> decode_saved_flow(ByteView state, const Digest& owner);

}  // namespace sigedge::client
