#include "crypto/key_ring.h"

#include <algorithm>

namespace sigedge {

PurposeKeys derive_purpose_keys(const ClusterKey& key) {
  return {
      key.id,
      {derive_key<SecretKey>(key.secret, "flow id"),
       derive_key<SecretKey>(key.secret, "flow record"),
       derive_key<SecretKey>(key.secret, "sip token"), derive_key<SecretKey>(key.secret, "renewal"),
       derive_key<SecretKey>(key.secret, "session ticket")}};
}

Result<KeyRing> KeyRing::create(std::span<const ClusterKey> keys, KeyId active_key_id) {
  std::vector<PurposeKeys> purpose_keys(keys.size());
  std::ranges::transform(keys, purpose_keys.begin(), derive_purpose_keys);
  return create_from_purpose_keys(purpose_keys, active_key_id);
}

Result<KeyRing> KeyRing::create_from_purpose_keys(std::span<const PurposeKeys> keys,
                                                  KeyId active_key_id, KeyId highest_key_id) {
  KeyRing ring;
  ring.highest_key_id_ = highest_key_id;
  for (const PurposeKeys& key : keys) {
    const auto key_count = std::ranges::count(
        keys, key.id / kKeyIdsPerCell, [](const auto& other) { return other.id / kKeyIdsPerCell; });
    if (std::cmp_greater(key_count, kMaxKeyCount))
      return make_error("key ring has {} keys, expected at most {}", key_count, kMaxKeyCount);
    if (std::ranges::count(keys, key.id, &PurposeKeys::id) > 1) {
      return make_error("key ID {} occurs twice, expected unique key IDs", key.id);
    }
    ring.entries_.insert(key.id == active_key_id ? ring.entries_.begin() : ring.entries_.end(),
                         key);
    ring.highest_key_id_ = std::max(ring.highest_key_id_, key.id);
  }
  if (keys.empty() || ring.get_active_key_id() != active_key_id) {
    return make_error("active key ID is {}, expected the ID of a key in the ring", active_key_id);
  }
  return ring;
}

std::vector<KeyId> KeyRing::get_key_ids() const {
  std::vector<KeyId> key_ids(entries_.size());
  std::transform(entries_.begin(), entries_.end(), key_ids.begin(),
                 [](const PurposeKeys& entry) { return entry.id; });
  return key_ids;
}

KeyState KeyRing::get_key_state(KeyId key_id) const {
  const auto entry = std::ranges::find(entries_, key_id, &PurposeKeys::id);
  if (entry == entries_.end()) return KeyState::kRemoved;
  return entry->is_deprecated ? KeyState::kSuperseded : KeyState::kCurrent;
}

const SecretKey* KeyRing::find_key(KeyId key_id, KeyPurpose purpose) const {
  for (const PurposeKeys& entry : entries_) {
    const std::optional<SecretKey>& key = entry.keys_by_purpose[static_cast<std::size_t>(purpose)];
    if (entry.id == key_id && key) return &*key;
  }
  return nullptr;
}

Digest KeyRing::compute_tag(KeyPurpose purpose, std::initializer_list<ByteView> parts) const {
  return compute_hmac(*find_key(get_active_key_id(), purpose), parts);
}

std::optional<KeyId> KeyRing::find_tag_key(KeyPurpose purpose,
                                           std::initializer_list<ByteView> parts,
                                           ByteView tag) const {
  SIGEDGE_CHECK(!tag.empty() && tag.size() <= sizeof(Digest));
  for (const PurposeKeys& entry : entries_) {
    const SecretKey* key = find_key(entry.id, purpose);
    const Digest expected = compute_hmac(*key, parts);
    if (is_equal_in_constant_time(ByteView(expected).first(tag.size()), tag)) return entry.id;
  }
  return std::nullopt;
}

}  // namespace sigedge
