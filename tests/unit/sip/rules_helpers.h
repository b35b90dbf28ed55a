#pragma once

#include <memory>
#include <vector>

#include "crypto/key_ring.h"
#include "sip/transaction/proxied_message.h"
#include "unit/sip/test_messages.h"

namespace sigedge::sip {

inline Peer make_peer(std::string_view address, Transport transport = Transport::kUdp) {
  return {*parse_socket_address(address), transport};
}

inline SecretKey make_key(std::uint8_t seed) { return SecretKey(ByteArray<32>{seed}); }

// The first key is active.
inline std::shared_ptr<const KeyRing> make_key_ring(const std::vector<std::uint8_t>& key_ids) {
  std::vector<ClusterKey> keys;
  keys.reserve(key_ids.size());
  for (const std::uint8_t key_id : key_ids) keys.push_back({key_id, make_key(key_id)});
  return std::make_shared<KeyRing>(*KeyRing::create(keys, key_ids.front()));
}

inline std::vector<std::string> get_elements(const Decision& decision, HeaderType type) {
  const auto elements = parse_message(to_string_view(decision.message)).get_elements(type);
  return {elements.begin(), elements.end()};
}

inline std::uint32_t get_status_code(const Decision& decision) {
  return parse_message(to_string_view(decision.message)).status_code;
}

inline std::string answer_request(const Decision& request, std::uint32_t status_code = 200,
                                  const std::string& headers = "") {
  const Bytes response =
      make_response(parse_message(to_string_view(request.message)), {status_code, "Reason"}, "2");
  return replace_once(copy_text(response), "Content-Length", headers + "Content-Length");
}

}  // namespace sigedge::sip
