#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/time.h"

namespace sigedge {

// Returns one text for all spellings of an identity that a SIP core treats as one user: with or
// without the sip: or sips: scheme, with escapes or URI parameters, with the host in any letter
// case, and a tel: number with any visual separators. Its ext, isub and phone-context parameters
// stay. "sip:%62ob@Example.org;x" is "bob@example.org".
std::string canonicalize_identity(std::string_view identity);

// Returns the nonzero hash by which a flow remembers its certificate's serial number.
std::uint32_t make_certificate_tag(std::string_view serial);

// The phones that an administrator has revoked. The keys are canonical identities; the methods
// accept any spelling.
struct Revocations {
  // Flows of an identity that were created before its entry's time are invalid. The time is
  // ClusterTime::max() while the identity is revoked, and afterwards when it was restored.
  std::map<std::string, ClusterTime, std::less<>> revoked_until;
  // The serial numbers, as in net::CertificateInfo, of revoked certificates.
  std::map<std::string, std::set<std::string>, std::less<>> revoked_serials;
  // Of the newest record. A node with a lower one has missed a change.
  std::uint64_t version = 0;
  // Equal for equal sets of records. Absent if there are none.
  std::optional<std::uint64_t> digest;

  // A `certificate_tag` of 0 is from a record that has none, and matches every revoked certificate
  // of `identity`. An absent argument, which an old proxy does not report, counts as valid.
  [[nodiscard]] bool is_revoked(std::string_view identity,
                                std::optional<ClusterTime> flow_created_at,
                                std::optional<std::uint32_t> certificate_tag = {}) const;
  // Whether all flows of `identity` are invalid, whenever they were created.
  [[nodiscard]] bool is_blocked(std::string_view identity) const;
  [[nodiscard]] bool is_certificate_revoked(std::string_view identity,
                                            const std::string& serial) const;

  friend bool operator==(const Revocations&, const Revocations&) = default;
};

}  // namespace sigedge
