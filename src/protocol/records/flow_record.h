#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "crypto/key_ring.h"
#include "protocol/identifiers.h"

namespace sigedge {

// The outcome of a handshake: all that any proxy needs to serve the flow. It never changes.
struct FlowRecord {
  FlowId flow_id;
  SecretKey secret;
  std::string identity;  // From the phone's certificate or token.
  InstanceId instance;
  ServiceId service;
  ClusterTime created_at;
  ClusterTime expires_at;
  // Both are zero in a record that release 0.1.0 wrote.
  ClusterTime certificate_expires_at;  // In whole seconds.
  std::uint32_t certificate_tag = 0;   // From make_certificate_tag().
  std::uint32_t issuer_tag = 0;        // Of its CertificateId, if the granting proxy had a CRL.
  KeyId key_id = 0;                    // Set by open_record(): the cluster key that sealed it.
};

// A FlowRecord as stores see it.
struct SealedRecord {
  FlowId flow_id;
  ClusterTime expires_at;
  Bytes content;

  [[nodiscard]] std::size_t get_size() const {
    return FlowId::kSize + sizeof(expires_at) + content.size();
  }
  friend bool operator==(const SealedRecord&, const SealedRecord&) = default;
};

// Returns the ID of the key that sealed `sealed`, or 0 if its format is unknown.
KeyId get_record_key_id(const SealedRecord& sealed);

// Accepts 1 to kMaxIdentitySize bytes without control characters.
Result<> validate_identity(std::string_view identity);

// Requires a valid `record.identity`.
SealedRecord seal_record(const KeyRing& key_ring, const FlowRecord& record, RandomSource& random);

// Returns nothing if `sealed` was altered, or if its key is not in `key_ring`.
std::optional<FlowRecord> open_record(const KeyRing& key_ring, const SealedRecord& sealed);

}  // namespace sigedge
