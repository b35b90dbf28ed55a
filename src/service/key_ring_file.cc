#include "service/key_ring_file.h"

#include "crypto/system_random.h"
#include "service/config_reader.h"

namespace sigedge::service {
namespace {

KeyId read_key_id(const ConfigValue& value) {
  return value.read_integer<KeyId>(0, std::numeric_limits<KeyId>::max());
}

SecretKey read_secret(const ConfigValue& value) {
  const std::optional<Bytes> bytes = decode_hex(value.read_string());
  if (bytes && bytes->size() == sizeof(SecretKey)) return SecretKey(*bytes);
  value.reject(fmt::format("{} hexadecimal digits", 2 * sizeof(SecretKey)));
  return {};
}

}  // namespace

ClusterKey generate_cluster_key(KeyId key_id) {
  ClusterKey key{.id = key_id};
  get_system_random().fill_bytes(key.secret.get_mutable_bytes());
  return key;
}

Result<KeyRingFile> read_key_ring_file(const std::string& path) {
  KeyRingFile contents;
  const Result<> result = read_config_file(path, [&](const ConfigValue& root) {
    contents.active_key_id = read_key_id(root["active_key_id"]);
    for (const ConfigValue& key : root["key"].read_array(1, KeyRing::kMaxKeyCount)) {
      contents.keys.push_back({read_key_id(key["id"]), read_secret(key["secret"])});
    }
  });
  if (!result) return result.error();
  if (const auto ring = KeyRing::create(contents.keys, contents.active_key_id); !ring) {
    return make_error("cannot load {}: {}", path, ring.error().message);
  }
  return contents;
}

Result<> write_key_ring_file(const std::string& path, const KeyRingFile& contents,
                             net::IfExists if_exists) {
  if (const auto ring = KeyRing::create(contents.keys, contents.active_key_id); !ring) {
    return make_error("cannot write {}: {}", path, ring.error().message);
  }
  std::string text = fmt::format("active_key_id = {}\n", contents.active_key_id);
  for (const ClusterKey& key : contents.keys) {
    text += fmt::format("\n[[key]]\nid = {}\nsecret = \"{}\"\n", key.id,
                        encode_hex(key.secret.get_bytes()));
  }
  return net::write_file_atomically(path, text, 0600, if_exists);
}

Result<std::shared_ptr<const KeyRing>> load_key_ring(const std::string& path) {
  const Result<KeyRingFile> contents = read_key_ring_file(path);
  if (!contents) return contents.error();
  return std::make_shared<const KeyRing>(*KeyRing::create(contents->keys, contents->active_key_id));
}

}  // namespace sigedge::service
