// The cells of a deployment, and which of them serve an endpoint.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/socket_address.h"
#include "crypto/key_ring.h"
#include "protocol/identifiers.h"

namespace sigedge {

// A cluster without a cell map is cell 0.
enum class CellId : std::uint8_t {};
inline constexpr std::size_t kMaxCellCount = 64;
inline constexpr std::size_t kMaxRegionCount = 8;
// The number of cells whose partner one cell can be.
inline constexpr std::size_t kMaxGuestCellCount = 2;

// Returns the home of the flows whose records have the key `key_id`.
constexpr CellId get_key_cell(KeyId key_id) { return static_cast<CellId>(key_id / kKeyIdsPerCell); }

// The part of an endpoint ID that selects its cell, and that a phone may send in cleartext.
enum class HomeKey : std::uint16_t {};
constexpr HomeKey get_home_key(const EndpointId& endpoint) {
  return static_cast<HomeKey>(endpoint.bytes[1] << 8 | endpoint.bytes[2]);
}

struct CellNode {
  std::string name;
  std::string zone;
  std::vector<SocketAddress> addresses;  // At least one, and one for each IP version at most.

  friend bool operator==(const CellNode&, const CellNode&) = default;
};

struct Cell {
  CellId id{};
  std::string name;
  std::string region;
  std::uint16_t weight = 100;      // Its share of the region's phones. 0 drains it.
  std::optional<CellId> partner;   // Keeps copies of its records, and serves its phones as guests.
  std::vector<CellNode> proxies;   // With the addresses that phones use.
  std::vector<CellNode> gateways;  // With the address that other cells' gateways use.
  std::vector<CellNode> stores;

  friend bool operator==(const Cell&, const Cell&) = default;
};

// Immutable, and therefore thread-safe. A returned cell is valid as long as the map.
class CellMap {
 public:
  // A single cell with ID 0 and no nodes.
  CellMap();
  // `local_id` is the cell of the node that uses the map.
  static Result<CellMap> create(std::vector<Cell> cells, CellId local_id);

  [[nodiscard]] const std::vector<Cell>& get_cells() const { return cells_; }
  [[nodiscard]] const Cell& get_local_cell() const { return *find_cell(local_id_); }
  // These two return nullptr if there is none.
  [[nodiscard]] const Cell* find_cell(CellId id) const;
  [[nodiscard]] const Cell* find_partner(const Cell& cell) const;
  // Returns whether the local cell is the partner of the cell `id`.
  [[nodiscard]] bool is_guest_cell(CellId id) const;

  // Returns the cell of `key` in `region` by weighted rendezvous hashing, or nullptr if no
  // cell of `region` has a weight. A change of one weight moves endpoints only to or from its cell.
  // The result is that of a map in which any `excluded` cell has weight 0.
  [[nodiscard]] const Cell* find_home(HomeKey key, std::string_view region,
                                      const Cell* excluded = nullptr) const;
  // Returns find_home() for each region that has one.
  [[nodiscard]] std::vector<const Cell*> list_homes(HomeKey key) const;

 private:
  std::vector<Cell> cells_;
  CellId local_id_{};
};

}  // namespace sigedge
