// The file that holds the cluster keys:
//
//   active_key_id = 1
//
//   [[key]]
//   id = 1
//   secret = "<64 hexadecimal digits>"
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "crypto/key_ring.h"
#include "net/file.h"

namespace sigedge::service {

struct KeyRingFile {
  std::vector<ClusterKey> keys;
  KeyId active_key_id = 0;
};

ClusterKey generate_cluster_key(KeyId key_id);

Result<KeyRingFile> read_key_ring_file(const std::string& path);
// Validates `contents`, and writes them atomically with mode 0600.
Result<> write_key_ring_file(const std::string& path, const KeyRingFile& contents,
                             net::IfExists if_exists);

Result<std::shared_ptr<const KeyRing>> load_key_ring(const std::string& path);

}  // namespace sigedge::service
