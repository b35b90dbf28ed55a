#pragma once

#include <functional>

#include "load/scenario/scenario.h"

namespace sigedge::load {

// Turns a scenario's node actions into the faults against which the checker judges.
class FaultSource {
 public:
  // The nodes that are added later start as absent.
  explicit FaultSource(const Scenario& scenario);
  virtual ~FaultSource() = default;

  // Appends the faults that the event causes.
  virtual Result<> apply_event(const Event& event) = 0;
  // Continues earlier events. Call it frequently.
  virtual Result<> poll_operations() = 0;

  [[nodiscard]] const std::vector<checker::Fault>& get_faults() const { return faults_; }

  // Called when new faults have taken effect, before apply_event() waits for a process.
  std::function<void()> on_faults_added;

 protected:
  // Returns the index of the new fault.
  std::size_t add_fault(const checker::Fault& fault);
  // Adds the isolations and overloads of `event`.
  void add_timed_faults(const Event& event, const checker::Interval& interval,
                        const checker::Interval& confirmed_interval);
  checker::Fault& get_fault(std::size_t index) { return faults_[index]; }
  // Returns the faults of `node` with one of `kinds` that have not ended. Adding a fault
  // invalidates the result.
  std::vector<checker::Fault*> find_open_faults(const NodeId& node,
                                                std::initializer_list<checker::FaultKind> kinds);

 private:
  checker::Topology topology_;
  std::vector<checker::Fault> faults_;
};

// For faults that someone else injects. It assumes that each happens at its declared time, and that
// a started node is ready after kAssumedStartupTime.
class DeclaredFaults final : public FaultSource {
 public:
  static constexpr Duration kAssumedStartupTime = 10s;

  using FaultSource::FaultSource;

  Result<> apply_event(const Event& event) override;
  Result<> poll_operations() override { return {}; }
};

}  // namespace sigedge::load
