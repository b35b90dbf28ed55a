// What `sigedge flow show` asks proxies and gateways, over mutual TLS on their admin ports.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/identifiers.h"
#include "protocol/transport.h"

namespace sigedge::control {

inline constexpr const char* kDiagnosticsAlpn = "sigedge-diagnostics/1";
inline constexpr std::size_t kMaxReportedFlowCount = 1000;

struct PhoneQuery {
  std::string identity;
  std::vector<EndpointId> endpoints;
};

struct FlowReport {
  FlowId flow_id;
  EndpointId endpoint;
  std::string address;  // The validated one, or empty.
  Transport transport = Transport::kUdp;
  Duration idle_time{};
  ClusterTime created_at;
  ClusterTime certificate_expires_at;  // As in FlowRecord.
  bool uses_websocket = false;         // At a listener, whose transport is always TLS on TCP.
};

struct EventReport {
  std::optional<EndpointId> endpoint;
  std::string text;
  std::uint32_t count = 0;  // Of consecutive equal events.
  Duration age{};           // Of the last one.
};

struct PhoneReport {
  std::vector<FlowReport> flows;
  std::vector<EventReport> events;
};

// Decoders ignore further bytes, which a later release can append.
Bytes encode_phone_query(const PhoneQuery& query);
std::optional<PhoneQuery> decode_phone_query(ByteView bytes);
Bytes encode_phone_report(const PhoneReport& report);
std::optional<PhoneReport> decode_phone_report(ByteView bytes);

}  // namespace sigedge::control
