#pragma once

#include "client/route_table.h"

namespace sigedge::client {

// The control datagrams that a PathModel can decide on. No method may add or remove a route.
class PathOutput {
 public:
  struct Keepalive {
    Carrier carrier;
    TrafficClass traffic_class = TrafficClass::kPathCheck;
    bool is_quiet = false;
    std::optional<RouteReportFrame> report;  // Requests a plan.
  };

  virtual ~PathOutput() = default;

  virtual void send_keepalive(MonotonicTime now, const Route& route,
                              const Keepalive& keepalive) = 0;
  // Asks which proxy has the address of the latest verdict, or else the next configured one.
  virtual void send_discovery(MonotonicTime now, Carrier carrier) = 0;
  virtual void send_mtu_probe(const Route& route) = 0;
  virtual void send_close(const Route& route) = 0;
  virtual bool has_both_ip_versions(const Route& route) = 0;
};

}  // namespace sigedge::client
