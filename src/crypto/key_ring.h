#pragma once

#include <initializer_list>
#include <optional>
#include <vector>

#include "base/result.h"
#include "crypto/hash.h"

namespace sigedge {

using KeyId = std::uint16_t;
// Each cell has its own range of key IDs. A proxy's ring also has the keys of its guests' cells.
inline constexpr KeyId kKeyIdsPerCell = 1024;

struct ClusterKey {
  KeyId id = 0;
  SecretKey secret;
};

enum class KeyPurpose : std::uint8_t { kFlowId, kFlowRecord, kSipToken, kRenewal, kSessionTicket };
inline constexpr std::size_t kKeyPurposeCount = 5;

// The keys that derive from one cluster key. A node has only those that its role uses.
struct PurposeKeys {
  KeyId id = 0;
  std::array<std::optional<SecretKey>, kKeyPurposeCount> keys_by_purpose;
  bool is_deprecated = false;
};

PurposeKeys derive_purpose_keys(const ClusterKey& key);

enum class KeyState : std::uint8_t {
  kCurrent,
  kSuperseded,  // Deprecated: it is accepted, but its flows should be renewed.
  kRemoved,
};

// The cluster keys, each expanded into one key per purpose. The active key protects new data and
// every key verifies, so keys can rotate. Immutable, and therefore thread-safe.
class KeyRing {
 public:
  // For each cell. It bounds the cost of rejecting a forged tag, which is checked against every
  // key.
  static constexpr std::size_t kMaxKeyCount = 4;

  static Result<KeyRing> create(std::span<const ClusterKey> keys, KeyId active_key_id);
  static Result<KeyRing> create_from_purpose_keys(std::span<const PurposeKeys> keys,
                                                  KeyId active_key_id, KeyId highest_key_id = 0);

  // Accepts the keys of `other` too, whose IDs must be those of another cell.
  void add_guest_keys(const KeyRing& other) {
    entries_.insert(entries_.end(), other.entries_.begin(), other.entries_.end());
  }

  [[nodiscard]] KeyId get_active_key_id() const { return entries_.front().id; }
  [[nodiscard]] std::vector<KeyId> get_key_ids() const;
  // Includes the keys that have been retired or removed.
  [[nodiscard]] KeyId get_highest_key_id() const { return highest_key_id_; }
  [[nodiscard]] KeyState get_key_state(KeyId key_id) const;
  // Returns nullptr if the ring has no key `key_id` for `purpose`.
  [[nodiscard]] const SecretKey* find_key(KeyId key_id, KeyPurpose purpose) const;

  // Returns the HMAC of `parts` under the active key. Both methods require the keys of `purpose`.
  [[nodiscard]] Digest compute_tag(KeyPurpose purpose, std::initializer_list<ByteView> parts) const;
  // Returns whether `tag` is a prefix of the HMAC of `parts` under any key. The caller must have
  // checked that `tag` has the size that its format requires.
  [[nodiscard]] bool verify_tag(KeyPurpose purpose, std::initializer_list<ByteView> parts,
                                ByteView tag) const {
    return find_tag_key(purpose, parts, tag).has_value();
  }
  // Like verify_tag(), but returns the ID of that key.
  [[nodiscard]] std::optional<KeyId> find_tag_key(KeyPurpose purpose,
                                                  std::initializer_list<ByteView> parts,
                                                  ByteView tag) const;

 private:
  KeyRing() = default;

  std::vector<PurposeKeys> entries_;  // The active key is first.
  KeyId highest_key_id_ = 0;
};

}  // namespace sigedge
