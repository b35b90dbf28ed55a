#include "load/scenario/listener_settings.h"

#include "service/config_reader.h"

namespace sigedge::load {

std::optional<ListenerPhoneSettings> read_listener_phone_settings(
    const service::ConfigValue& root) {
  const service::ConfigValue table = root["listener_phones"];
  if (!table.is_present()) return std::nullopt;
  if (root["calls"].is_present()) table.reject("none in a scenario with calls");

  ListenerPhoneSettings phones{.count = table["count"].read_integer<std::size_t>(1, 1'000'000)};
  for (const Direction direction : checker::kDirections) {
    double& rate = phones.rates_per_s[direction];
    rate = table[fmt::format("{}_per_s", checker::get_direction_name(direction))].read_number(
        0, 1e6, rate);
  }
  phones.keepalive_interval =
      table["keepalive_interval_s"].read_duration(100ms, 1h, phones.keepalive_interval);
  for (const auto& [key, probability] :
       {std::pair("websocket_percent", &phones.websocket_probability),
        std::pair("password_percent", &phones.password_probability),
        std::pair("tls12_percent", &phones.tls12_probability)}) {
    *probability = table[key].read_number(0, 100, 100 * *probability) / 100;
  }

  const service::ConfigValue expect = root["expect"]["listener_phones"];
  phones.expectations = {
      .max_reconnect_time = expect["max_reconnect_ms"].read_duration(0s, 24h, 24h),
      .max_response_delay_p99 = expect["max_p99_ms"].read_duration(0s, 24h, 24h),
      .max_failed_count =
          expect["max_failed"].read_integer<std::uint32_t>(0, UINT32_MAX, UINT32_MAX)};
  return phones;
}

}  // namespace sigedge::load
