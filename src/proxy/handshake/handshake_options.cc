#include "proxy/handshake/handshake_options.h"

#include "service/config_reader.h"

namespace sigedge::proxy {

RateLimit read_rate_limit(const service::ConfigValue& table, const std::string& key_prefix,
                          RateLimit default_limit, std::int64_t min_burst) {
  constexpr std::int64_t kMaxCount = 100'000'000;
  return {table[key_prefix + "_rate_per_s"].read_integer<std::int64_t>(1, kMaxCount,
                                                                       default_limit.rate_per_s),
          table[key_prefix + "_burst"].read_integer<std::int64_t>(min_burst, kMaxCount,
                                                                  default_limit.burst)};
}

HandshakeOptions read_handshake_options(const service::ConfigValue& table) {
  HandshakeOptions options;
  options.thread_count = table["threads"].read_integer<std::size_t>(1, 256, options.thread_count);
  options.max_connection_count = table["max_connections"].read_integer<std::size_t>(
      16, 1'000'000, options.max_connection_count);
  options.step_timeout = table["step_timeout_ms"].read_duration(100ms, 60s, options.step_timeout);

  AdmissionOptions& admission = options.admission;
  admission.max_queue_delay =
      table["max_queue_delay_ms"].read_duration(1ms, 1s, admission.max_queue_delay);
  admission.ignores_worker_overload = table["max_data_path_load"].read_number(0.01, 1, 0.85) == 1;
  admission.source_limit = read_rate_limit(table, "source", admission.source_limit);
  admission.renewal_limit = read_rate_limit(table, "renewal", admission.renewal_limit);
  admission.renewal_burst_per_source = admission.renewal_limit.burst / 2;
  options.issuer.identity_limit = read_rate_limit(table, "identity", options.issuer.identity_limit);
  return options;
}

std::optional<TokenOptions> read_token_options(const service::ConfigValue& table) {
  if (!table.is_present()) return std::nullopt;
  TokenOptions options{.jwks_path = table["jwks_file"].read_path(),
                       .issuer = table["issuer"].read_string(),
                       .audience = table["audience"].read_string(),
                       .identity_claim = table["identity_claim"].read_string("")};
  if (const service::ConfigValue domains = table["domains"]; domains.is_present()) {
    for (const service::ConfigValue& domain : domains.read_array(1)) {
      options.domains.push_back(domain.read_string());
    }
  }
  return options;
}

}  // namespace sigedge::proxy
