#pragma once

#include "checker/checks/listener_ledger.h"

namespace sigedge::service {
class ConfigValue;
}

namespace sigedge::load {

// The [listener_phones] table of a scenario.
struct ListenerPhoneSettings {
  std::size_t count = 0;
  checker::PerDirection<double> rates_per_s{{100, 100}};
  Duration keepalive_interval = 30s;
  double websocket_probability = 0.25;
  double password_probability = 0.5;
  double tls12_probability = 0.25;
  checker::ListenerExpectations expectations;
};

std::optional<ListenerPhoneSettings> read_listener_phone_settings(const service::ConfigValue& root);

}  // namespace sigedge::load
