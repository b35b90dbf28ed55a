#pragma once

#include "cli/revocation_commands.h"

namespace sigedge::cli {

struct RevocationList {
  std::vector<control::RevocationChange> changes;  // One for each alias of each identity.
  std::string subject;                             // Of a sentence about them.
};

// Returns what `arguments`, or the lines of their file, revoke. An error names the line.
Result<RevocationList> read_revocation_list(const cluster::Plan& plan,
                                            const RevocationArguments& arguments);

}  // namespace sigedge::cli
