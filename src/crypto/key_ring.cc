#include "crypto/key_ring.h"

#include <algorithm>

namespace sigedge {

Result<KeyRing> KeyRing::create(std::span<const ClusterKey> keys, KeyId active_key_id) {
  if (keys.size() > kMaxKeyCount) {
    return make_error("key ring has {} keys, expected at most {}", keys.size(), kMaxKeyCount);
  }
  KeyRing ring;
  for (const ClusterKey& key : keys) {
    if (ring.find_key(key.id, KeyPurpose::kFlowId) != nullptr) {
      return make_error("key ID {} occurs twice, expected unique key IDs", key.id);
    }
    ring.entries_.insert(key.id == active_key_id ? ring.entries_.begin() : ring.entries_.end(),
                         {key.id,
                          {derive_key<SecretKey>(key.secret, "flow id"),
                           derive_key<SecretKey>(key.secret, "flow record"),
                           derive_key<SecretKey>(key.secret, "sip token"),
                           derive_key<SecretKey>(key.secret, "renewal")}});
  }
  if (keys.empty() || ring.get_active_key_id() != active_key_id) {
    return make_error("active key ID is {}, expected the ID of a key in the ring", active_key_id);
  }
  return ring;
}

std::vector<KeyId> KeyRing::get_key_ids() const {
  std::vector<KeyId> key_ids(entries_.size());
  std::transform(entries_.begin(), entries_.end(), key_ids.begin(),
                 [](const Entry& entry) { return entry.id; });
  return key_ids;
}

const SecretKey* KeyRing::find_key(KeyId key_id, KeyPurpose purpose) const {
  for (const Entry& entry : entries_) {
    if (entry.id == key_id) return &entry.keys_by_purpose[static_cast<std::size_t>(purpose)];
  }
  return nullptr;
}

Digest KeyRing::compute_tag(KeyPurpose purpose, std::initializer_list<ByteView> parts) const {
  return compute_hmac(*find_key(get_active_key_id(), purpose), parts);
}

bool KeyRing::verify_tag(KeyPurpose purpose, std::initializer_list<ByteView> parts,
                         ByteView tag) const {
  SIGEDGE_CHECK(!tag.empty() && tag.size() <= sizeof(Digest));
  return std::any_of(entries_.begin(), entries_.end(), [&](const Entry& entry) {
    const Digest expected = compute_hmac(*find_key(entry.id, purpose), parts);
    return is_equal_in_constant_time(ByteView(expected).first(tag.size()), tag);
  });
}

}  // namespace sigedge
