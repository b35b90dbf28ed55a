// Revocations as releases up to 0.4.0 store them, and the protocols of running nodes of 0.4.0.
//
// Each revocation is a named record. Its name has the identity, or since 0.4.0 a tab, a serial
// number or nothing, a tab and the identity. Values are in the form of encode_named_values().
//
//   fetch   request   u64 digest that the client knows, name of the last record received
//           reply     u64 digest, u8 1 if more follow, values; or nothing, to refuse
//   push    request   values
//           reply     u64 digest
#pragma once

#include "control/revocations/record_replica.h"

namespace sigedge::control {

inline constexpr std::string_view kLegacyRevocationPrefix = "revocation/";
inline constexpr const char* kLegacyFetchAlpn = "sigedge-records/1";
inline constexpr const char* kLegacyPushAlpn = "sigedge-record-push/1";

// Returns the record as a batch without a signature, and sets `version`. It verifies nothing.
Result<std::string> convert_legacy_record(std::string_view name, std::string_view value,
                                          std::uint64_t& version);
// Returns the objects that apply `change` to `identity` and to its other spellings in `records`.
NamedValues make_legacy_objects(const AdminRecords& records, const std::string& identity,
                                const RevocationEntry& change);

// Refuses a node that would miss the revocations in batches, so that it cannot start.
Bytes answer_legacy_fetch(const RecordReplica& replica, net::NodeRole requester, ByteView request);

class LegacyFetch {
 public:
  [[nodiscard]] Bytes make_request() const;
  // Returns whether another page follows.
  bool handle_reply(RecordReplica& replica, const RecordPeer& peer, ByteView reply);

 private:
  std::uint64_t known_digest_ = 0;
  std::uint64_t first_page_digest_ = 0;
  std::string last_name_;
};

// Sends `first_values`, and then pages of `records` until the node has their digest. It blocks.
Result<> push_legacy_records(const std::shared_ptr<const net::TlsContext>& tls_context,
                             const RecordPeer& peer, const NamedValues& first_values,
                             const AdminRecords& records);

}  // namespace sigedge::control
