#pragma once

#include <functional>
#include <memory>

#include "control/diagnostics/phone_reports.h"

namespace sigedge::service {
class Node;
}  // namespace sigedge::service

namespace sigedge::control {

// Answers an administrator's PhoneQuery on the node's admin port. Use it on the main thread, except
// where noted.
class PhoneDiagnostics {
 public:
  using FlowCallback = std::function<void(std::vector<FlowReport>)>;  // Thread-safe.
  using FlowSource = std::function<void(const std::string& identity, FlowCallback)>;

  explicit PhoneDiagnostics(service::Node& node);
  PhoneDiagnostics(const PhoneDiagnostics&) = delete;
  PhoneDiagnostics& operator=(const PhoneDiagnostics&) = delete;
  ~PhoneDiagnostics();

  // A query is answered once each source has invoked its callback.
  void add_flow_source(FlowSource source);
  // Remembers a refusal, a failed delivery or the end of a flow. One of `identity` and `endpoint`
  // may be empty. Thread-safe.
  void record_event(std::string_view identity, const std::optional<EndpointId>& endpoint,
                    std::string_view text);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace sigedge::control
