// How revocations are stored, so that concurrent changes merge in any order.
//
// Of two records with one name, the higher version wins. Each thing that a command can change
// therefore has a record of its own, a decision, whose key is a tab, a certificate's serial number
// or nothing for the whole identity, a tab and the identity.
//
// The record whose key is the identity alone is its summary. Releases up to 0.3.0 write and enforce
// only that. They store and forward decisions as records of an identity that no certificate has.
#pragma once

#include "control/records.h"

namespace sigedge::control {

// By key: the record's name without kRevocationPrefix.
using RevocationRecords = std::map<std::string, RevocationRecord>;

struct RevocationChange {
  std::set<std::string> identities;
  std::optional<std::string> serial;  // Selects one certificate of each identity.
  // ClusterTime::max() revokes. Any other time restores, as in Revocations::revoked_until.
  ClusterTime revoked_until;
};

Revocations combine_revocation_records(const RevocationRecords& records);

// Returns the decisions and summaries that apply `change` to every known spelling of its
// identities.
RevocationRecords make_change_records(const RevocationRecords& records,
                                      const RevocationChange& change);
// Returns a replacement for each summary of the identities of `change` that lacks a decision.
RevocationRecords make_corrected_summaries(const RevocationRecords& records,
                                           const RevocationChange& change);

// Returns a replacement for every record, with the same joint effect and the time as its version.
RevocationRecords renew_record_versions(const RevocationRecords& records);

// Fails unless `revocations` have the effect of `change`.
Result<> check_change_applied(const Revocations& revocations, const RevocationChange& change);

}  // namespace sigedge::control
