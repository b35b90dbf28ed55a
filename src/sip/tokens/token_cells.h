// What SIP tokens say about cells.
#pragma once

#include <cstdint>
#include <optional>

namespace sigedge {
enum class CellId : std::uint8_t;
}

namespace sigedge::sip {

// A token without these fields means cell 0 for both.
struct TokenCells {
  CellId home{};  // Of the flow that the token was written for.
  // In a Via, the cell that served the phone. In a route set, the cell whose pool has the dialog's
  // core node.
  CellId origin{};

  friend bool operator==(const TokenCells&, const TokenCells&) = default;
};

// Where to look for the recipient of a message of the core.
struct RecipientCells {
  CellId home{};
  std::optional<CellId> serving_cell;  // Of the request that a response answers.
  // The token is older than the phone's registration if the phone has changed its region since.
  bool is_in_dialog = false;

  friend bool operator==(const RecipientCells&, const RecipientCells&) = default;
};

}  // namespace sigedge::sip
