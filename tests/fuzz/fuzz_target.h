#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"

namespace sigedge::fuzz {

struct FuzzTarget {
  std::string_view name;
  // Aborts if the code under test misbehaves on `input`.
  std::function<void(ByteView input)> test_input;
  // Valid inputs to mutate. The product's encoders generate them, so they follow format changes.
  std::vector<Bytes> seed_inputs;
};

std::vector<FuzzTarget> make_protocol_targets();
std::vector<FuzzTarget> make_store_targets();
std::vector<FuzzTarget> make_sip_targets();
std::vector<FuzzTarget> make_control_targets();
std::vector<FuzzTarget> make_listener_targets();
std::vector<FuzzTarget> make_file_targets();
FuzzTarget make_client_target();
FuzzTarget make_saved_flow_target();
FuzzTarget make_worker_target();
FuzzTarget make_relay_target();
FuzzTarget make_token_target();

inline std::vector<FuzzTarget> make_all_targets() {
  std::vector<FuzzTarget> targets{make_client_target(), make_saved_flow_target(),
                                  make_worker_target(), make_relay_target(), make_token_target()};
  for (const auto& group : {make_protocol_targets(), make_store_targets(), make_sip_targets(),
                            make_control_targets(), make_listener_targets(), make_file_targets()}) {
    targets.insert(targets.end(), group.begin(), group.end());
  }
  return targets;
}

// If `decode` accepts `input`, the value's encoding must decode to a value with the same encoding.
void check_round_trip(auto input, auto decode, auto encode) {
  const auto value = decode(input);
  if (!value) return;
  const auto encoded = encode(*value);
  const auto decoded_again = decode(encoded);
  SIGEDGE_CHECK(decoded_again && encode(*decoded_again) == encoded);
}

inline Bytes copy_text_bytes(std::string_view text) { return copy_bytes(to_byte_view(text)); }

}  // namespace sigedge::fuzz
