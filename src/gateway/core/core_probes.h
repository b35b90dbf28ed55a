#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/wire/trunk_messages.h"
#include "sip/gateway/gateway_rules.h"

namespace sigedge::gateway {

struct ProbeResponse {
  SocketAddress node;
  std::uint32_t status_code = 0;
  bool is_stopping = false;  // The node asks that the others take its dialogs.
  bool supports_owner_updates = false;
  std::optional<MonotonicTime> sent_at;  // As in make_probe().
};

// The OPTIONS requests with which a gateway process probes the nodes of the core.
class CoreProbes {
 public:
  // `secret` starts the Call-ID of every probe. Only the core sees it, so no caller can make the
  // core relay a response that passes for one to a probe. `options` must outlive this object.
  CoreProbes(const sip::GatewayOptions& options, std::uint64_t secret, std::uint16_t sip_port,
             const GatewayWorkerId& worker);

  // With `is_preferred`, the gateway promises its next probe within kFastProbeInterval.
  [[nodiscard]] Bytes make_probe(const SocketAddress& node, std::uint64_t probe_id,
                                 std::optional<MonotonicTime> sent_at,
                                 std::optional<bool> is_preferred) const;
  // Returns nothing unless `text` is a response to a probe with this secret.
  [[nodiscard]] std::optional<ProbeResponse> parse_response(std::string_view text) const;

 private:
  const sip::GatewayOptions& options_;
  std::string call_id_prefix_;
  std::string worker_description_;  // Lets the core spread its requests over the workers.
};

}  // namespace sigedge::gateway
