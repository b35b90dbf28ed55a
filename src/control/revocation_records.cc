#include "control/revocation_records.h"

#include <algorithm>

#include "base/quote.h"
#include "net/clock.h"

namespace sigedge::control {
namespace {

constexpr char kKeySeparator = '\t';

// An empty `serial` stands for the whole identity.
void apply_decision(RevocationRecord& summary, const std::string& serial,
                    ClusterTime revoked_until) {
  if (serial.empty()) {
    summary.revoked_until = revoked_until;
  } else if (revoked_until == ClusterTime::max()) {
    summary.serials.insert(serial);
  } else {
    summary.serials.erase(serial);
  }
}

// Returns each summary with its decisions applied, their highest version, and a `base_version`.
RevocationRecords compute_summaries(const RevocationRecords& records) {
  RevocationRecords summaries;
  for (const auto& [key, record] : records) {
    if (key.starts_with(kKeySeparator)) continue;
    (summaries[key] = record).base_version = record.base_version.value_or(record.version);
  }
  for (const auto& [key, decision] : records) {
    const std::size_t separator_index = key.find(kKeySeparator, 1);
    if (!key.starts_with(kKeySeparator) || separator_index == std::string::npos) continue;
    RevocationRecord& summary =
        summaries.try_emplace(key.substr(separator_index + 1), RevocationRecord{.base_version = 0})
            .first->second;
    if (decision.version <= summary.base_version) continue;
    apply_decision(summary, key.substr(1, separator_index - 1), decision.revoked_until);
    summary.version = std::max(summary.version, decision.version);
  }
  return summaries;
}

// As compute_summaries(), for the identities of `change` and their other spellings.
RevocationRecords select_summaries(const RevocationRecords& records,
                                   const RevocationChange& change) {
  RevocationRecords summaries = compute_summaries(records);
  std::set<std::string> canonical_identities;
  for (const std::string& identity : change.identities) {
    summaries.try_emplace(identity, RevocationRecord{.base_version = 0});
    canonical_identities.insert(canonicalize_identity(identity));
  }
  std::erase_if(summaries, [&](const auto& entry) {
    return !canonical_identities.contains(canonicalize_identity(entry.first));
  });
  return summaries;
}

// The time also orders a write after any that every reachable copy has lost.
std::uint64_t make_next_version(std::uint64_t version) {
  return std::max<std::uint64_t>(net::read_wall_time().time_since_epoch().count(), version + 1);
}

}  // namespace

Revocations combine_revocation_records(const RevocationRecords& records) {
  Revocations revocations;
  for (const auto& [spelling, summary] : compute_summaries(records)) {
    const std::string identity = canonicalize_identity(spelling);
    ClusterTime& revoked_until = revocations.revoked_until[identity];
    revoked_until = std::max(revoked_until, summary.revoked_until);
    revocations.version = std::max(revocations.version, summary.version);
    for (const std::string& serial : summary.serials)
      revocations.revoked_serials[identity].insert(serial);
  }
  return revocations;
}

RevocationRecords make_change_records(const RevocationRecords& records,
                                      const RevocationChange& change) {
  const std::string serial = change.serial.value_or("");
  RevocationRecords change_records;
  for (auto& [spelling, summary] : select_summaries(records, change)) {
    apply_decision(summary, serial, change.revoked_until);
    summary.version = make_next_version(summary.version);
    change_records[spelling] = summary;
    change_records[fmt::format("{0}{1}{0}{2}", kKeySeparator, serial, spelling)] = {
        .version = summary.version, .revoked_until = change.revoked_until};
  }
  return change_records;
}

RevocationRecords make_corrected_summaries(const RevocationRecords& records,
                                           const RevocationChange& change) {
  RevocationRecords corrections;
  for (auto& [spelling, summary] : select_summaries(records, change)) {
    const auto stored = records.find(spelling);
    if (stored != records.end() && stored->second.revoked_until == summary.revoked_until &&
        stored->second.serials == summary.serials) {
      continue;
    }
    summary.version = make_next_version(summary.version);
    corrections[spelling] = summary;
  }
  return corrections;
}

RevocationRecords renew_record_versions(const RevocationRecords& records) {
  RevocationRecords renewed_records = compute_summaries(records);
  renewed_records.insert(records.begin(), records.end());
  const std::uint64_t version = make_next_version(0);
  for (auto& [key, record] : renewed_records) {
    record.version = version;
    record.base_version.reset();
  }
  return renewed_records;
}

Result<> check_change_applied(const Revocations& revocations, const RevocationChange& change) {
  for (const std::string& identity : change.identities) {
    const bool is_revoked = change.serial
                                ? revocations.is_certificate_revoked(identity, *change.serial)
                                : revocations.is_blocked(identity);
    if (is_revoked != (change.revoked_until == ClusterTime::max())) {
      return make_error("a concurrent command has {} {}; repeat this command to override it",
                        is_revoked ? "revoked" : "restored", quote_text(identity));
    }
  }
  return {};
}

}  // namespace sigedge::control
