#include "cluster/plan/cell_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "base/quote.h"
#include "cluster/plan/certificates.h"
#include "cluster/plan/config_edits.h"
#include "net/file.h"
#include "service/cell_map_file.h"

namespace sigedge::cluster {
namespace {

Result<> check_name(const std::string& name) {
  constexpr std::size_t kMaxNameSize = 32;
  const auto is_allowed = [](char byte) { return absl::ascii_isalnum(byte) || byte == '-'; };
  if (!name.empty() && name != kNoPartnerName && name.size() <= kMaxNameSize &&
      absl::ascii_isalpha(name.front()) && std::ranges::all_of(name, is_allowed))
    return {};
  return make_error(
      "name is {}, expected up to {} letters, digits and hyphens, starting with a letter",
      quote_text(name), kMaxNameSize);
}

Cell make_cell(const Plan& plan, const CellOptions& options) {
  Cell cell{.id = options.id,
            .name = options.name,
            .region = options.region,
            .weight = options.is_joining ? std::uint16_t{0} : options.weight,
            .partner = options.is_joining ? std::nullopt : options.partner};
  for (const Node& node : plan.nodes) {
    if (node.cell_id != cell.id || node.is_spare) continue;
    CellNode entry{.name = node.name, .zone = node.get_zone_name(), .addresses = {node.address}};
    if (node.role == Role::kProxy) {
      if (auto addresses = read_advertised_addresses(plan, node); !addresses.empty())
        entry.addresses = std::move(addresses);
      cell.proxies.push_back(std::move(entry));
    } else if (node.role == Role::kGateway && node.cell_address) {
      entry.addresses = {*node.cell_address};
      cell.gateways.push_back(std::move(entry));
    } else if (node.role == Role::kStore) {
      cell.stores.push_back(std::move(entry));
    }
  }
  return cell;
}

}  // namespace

std::vector<CellOptions> make_cell_ring(const std::vector<std::string>& region_names,
                                        std::size_t cells_per_region) {
  const std::size_t region_count = region_names.size();
  std::vector<CellOptions> cells;
  for (std::size_t index = 0; index < region_count * cells_per_region; ++index) {
    const std::size_t region_index = index % region_count;
    CellOptions& cell = cells.emplace_back(CellOptions{
        static_cast<CellId>(index), fmt::format("cell-{}", index), region_names[region_index]});
    if (region_count > 1)
      cell.partner = static_cast<CellId>(index - region_index + (region_index + 1) % region_count);
  }
  return cells;
}

std::vector<CellOptions> make_cell_ring(std::size_t region_count, std::size_t cells_per_region) {
  std::vector<std::string> names(region_count);
  for (std::size_t index = 0; index < region_count; ++index)
    names[index] = fmt::format("region-{}", index);
  return make_cell_ring(names, cells_per_region);
}

Result<CellMap> make_cell_map(const Plan& plan) {
  std::vector<Cell> cells;
  for (const CellOptions& options : plan.options.cells) {
    for (const std::string& name : {options.name, options.region}) {
      if (Result<> valid = check_name(name); !valid) return valid.error();
    }
    if (options.is_removed) continue;
    const Cell& cell = cells.emplace_back(make_cell(plan, options));
    if (cell.proxies.empty() || cell.gateways.empty() || cell.stores.empty())
      return make_error(
          "{} would have no planned proxy, gateway or store, expected at least one of each",
          cell.name);
    if (const std::size_t count = std::max(cell.proxies.size(), cell.gateways.size());
        count > service::kMaxCellNodeCount) {
      return make_error("{} would have {} nodes of one role, expected at most {}", cell.name, count,
                        service::kMaxCellNodeCount);
    }
    for (const Cell& other : cells) {
      if (other.region != cell.region && absl::EqualsIgnoreCase(other.region, cell.region))
        return make_error("region is {}, expected {} or a name that differs in more than case",
                          cell.region, other.region);
    }
  }
  const CellId first_id = cells.front().id;
  return CellMap::create(std::move(cells), first_id);
}

Result<> write_cell_map(const Plan& plan) {
  if (!plan.has_cells() || !std::filesystem::exists(plan.get_credential_path("admin.key")))
    return {};
  const Result<CellMap> map = make_cell_map(plan);
  if (!map) return map.error();
  return net::write_file_atomically(plan.directory / kCellMapFileName,
                                    service::format_cell_map(*map), 0644, net::IfExists::kReplace);
}

std::filesystem::path get_etcd_authority_path(const Plan& plan, CellId cell_id) {
  if (!plan.has_cells()) return plan.get_credential_path("node-ca.crt");
  return plan.get_credential_path(fmt::format("cell-{}-etcd-ca.crt", static_cast<int>(cell_id)));
}

Result<> write_etcd_authority(const Plan& plan, CellId cell_id) {
  if (!plan.has_cells()) return {};
  Result<std::string> pem = net::read_text_file(plan.get_credential_path("node-ca.crt"));
  if (pem) pem = constrain_authorities(*pem, cell_id);
  if (!pem) return pem.error();
  return net::write_file_atomically(get_etcd_authority_path(plan, cell_id), *pem, 0644,
                                    net::IfExists::kReplace);
}

}  // namespace sigedge::cluster
