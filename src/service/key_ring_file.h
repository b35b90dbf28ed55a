// The file that holds the cluster keys:
//
//   active_key_id = 1
//
//   [[key]]
//   id = 1
//   secret = "<64 hexadecimal digits>"
//
// It stays with the administrator. Beside NAME.toml is NAME.ROLE.toml for proxies, gateways and
// listeners, which has only the role's derived keys, such as `sip_token.secret`, in place of
// `secret`. One that lacks the newest key ever added starts with `# highest_key_id = ID`, which
// distinguishes it from a backup. A line `# removed_key = ID FINGERPRINT` makes nodes reject a
// later backup with that key, even if they never held it. Both are comments because release 0.4.0
// rejects unknown settings.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "crypto/key_ring.h"
#include "net/certificate.h"
#include "net/file.h"
#include "protocol/routing/cell_map.h"

namespace sigedge::service {

// The optional `phase` of a key, in the order of a rotation.
enum class KeyPhase : std::uint8_t {
  kAccepted,
  kDeprecated,  // Proxies ask its flows' phones to renew them.
  kRetired,     // Only gateways accept it, for the tokens in registrations and calls.
};

std::string_view get_phase_name(KeyPhase phase);

using KeyFingerprints = std::set<std::pair<KeyId, std::string>>;

// Identifies a key of one purpose without revealing it.
std::string compute_key_fingerprint(const SecretKey& key);

struct KeyRingFile {
  [[nodiscard]] KeyPhase get_phase(KeyId key_id) const {
    return phases.contains(key_id) ? phases.at(key_id) : KeyPhase::kAccepted;
  }
  // Includes removed keys. `keys` must not be empty.
  [[nodiscard]] KeyId get_highest_key_id() const;
  void remove_key(KeyId key_id);

  std::vector<ClusterKey> keys;
  KeyId active_key_id = 0;
  std::map<KeyId, KeyPhase> phases;  // A key without an entry is accepted.
  // No later key may have the ID of a removed one. It is saved while it exceeds every ID in `keys`.
  KeyId highest_removed_key_id = 0;
  KeyFingerprints removed_fingerprints;
};

ClusterKey generate_cluster_key(KeyId key_id);

Result<KeyRingFile> read_key_ring_file(const std::string& path);
// Validates `contents`, and writes them and the roles' files, each atomically with mode 0600.
Result<> write_key_ring_file(const std::string& path, const KeyRingFile& contents,
                             net::IfExists if_exists);

// Returns "cluster-keys.toml" for cell 0, whose ring also has the keys of every cell's SIP tokens,
// and "cell-ID-keys.toml" for the others.
std::string make_key_ring_file_name(CellId cell_id);
std::string get_role_key_ring_path(const std::string& path, net::NodeRole role);

// Accepts either kind of file, and keeps only the keys of `role`.
Result<std::shared_ptr<const KeyRing>> load_key_ring(const std::string& path,
                                                     net::NodeRole role = net::NodeRole::kAdmin);

// Accepts either kind of file. An unreadable one has none.
KeyFingerprints read_removed_fingerprints(const std::string& path);

// A file with the one line `secret = "<64 hexadecimal digits>"`. It must not exist yet.
Result<> create_secret_key_file(const std::string& path);
Result<SecretKey> read_secret_key_file(const std::string& path);

}  // namespace sigedge::service
