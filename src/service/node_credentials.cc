#include "service/node_credentials.h"

#include "net/clock.h"
#include "net/own_certificate.h"
#include "service/cell_map_file.h"
#include "service/secret_file.h"
#include "service/state_directory.h"

namespace sigedge::service {
namespace {

// The etcd of every cell would admit a certificate that names none.
Result<> check_certificate_cell(const NodeConfig& config, const net::CertificateInfo& certificate,
                                std::uint8_t cell_id) {
  if (certificate.cell_id == cell_id && (certificate.has_cell_uri || config.cell_map_path.empty()))
    return {};
  return make_error(
      "cannot load {}: certificate is for {}, expected cell {} (the URI SAN {})",
      config.tls.certificate,
      certificate.has_cell_uri ? fmt::format("cell {}", certificate.cell_id) : "no cell", cell_id,
      net::make_cell_uri(cell_id));
}

}  // namespace

Result<> check_node_certificate(const NodeConfig& config, const net::CertificateInfo& certificate) {
  if (certificate.role != config.role) {
    return make_error("cannot load {}: certificate role is {}, expected {} (the URI SAN {})",
                      config.tls.certificate,
                      certificate.role ? to_string(*certificate.role) : "phone",
                      to_string(config.role), net::make_node_uri(config.role, config.name));
  }
  if (!net::matches_node_name(certificate.identity, config.name)) {
    return make_error("cannot load {}: certificate is for {}, expected {} (the URI SAN {})",
                      config.tls.certificate, certificate.identity, config.name,
                      net::make_node_uri(config.role, config.name));
  }
  if (const Duration age = net::read_wall_time() - certificate.not_after; age > 0s) {
    return make_error("cannot load {}: certificate expired {} s ago", config.tls.certificate,
                      age / 1s);
  }
  return check_secret_file_mode(config.tls.key);
}

Result<> check_replacement_certificate(const NodeConfig& config, const net::TlsContext& current,
                                       const net::TlsContext& candidate) {
  const net::CertificateInfo certificate = candidate.get_certificate_info();
  if (Result<> checked = check_node_certificate(config, certificate); !checked) return checked;
  const net::CertificateInfo loaded = current.get_certificate_info();
  if (Result<> checked = check_certificate_cell(config, certificate, loaded.cell_id); !checked)
    return checked;
  // A plan from a backup can repeat a serial number.
  const bool is_unchanged =
      certificate.serial == loaded.serial && certificate.not_after == loaded.not_after;
  // With a wall clock that is behind, a rejection would only keep the same certificate in force.
  if (is_unchanged && !net::check_own_validity_period(current)) return {};
  Result<> result = net::check_own_validity_period(candidate);
  // Removing an authority must take effect even in a node that still has its certificate.
  if (result && !is_unchanged) result = net::check_own_issuer(candidate);
  if (result) return {};
  return make_error("cannot load {}: {}", config.tls.certificate, result.error().message);
}

Result<std::shared_ptr<const CellMap>> load_cell_map(const NodeConfig& config) {
  if (config.cell_map_path.empty()) return std::make_shared<const CellMap>();
  Result<CellMap> map = read_cell_map_file(config.cell_map_path, config.cell_name);
  if (!map) return map.error();
  return std::make_shared<const CellMap>(*std::move(map));
}

Result<NodeCredentials> load_node_credentials(const NodeConfig& config) {
  const auto tls_context = net::TlsContext::load(config.tls);
  if (!tls_context) return tls_context.error();
  const Result<> result = check_node_certificate(config, (*tls_context)->get_certificate_info());
  if (!result) return result.error();
  if (const Result<> usable = check_state_directory(config); !usable) return usable.error();
  const auto cell_map = load_cell_map(config);
  if (!cell_map) return cell_map.error();
  const Result<> checked =
      check_certificate_cell(config, (*tls_context)->get_certificate_info(),
                             static_cast<std::uint8_t>((*cell_map)->get_local_cell().id));
  if (!checked) return checked.error();
  const auto key_rings = NodeKeyRings::load(config, **cell_map, /*previous=*/{});
  if (!key_rings) return key_rings.error();
  return NodeCredentials{*tls_context, key_rings->merge_rings(), *cell_map, *key_rings};
}

}  // namespace sigedge::service
