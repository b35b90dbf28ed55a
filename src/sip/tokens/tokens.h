// The authenticated values that a gateway writes into SIP headers in place of keeping state. They
// name no proxy, epoch or flow (I10), and any gateway that has the key ring can verify them. They
// are base64url text, which is valid in a URI's user part and in a parameter.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "crypto/key_ring.h"
#include "protocol/identifiers.h"
#include "sip/message/dialog_reference.h"
#include "sip/transaction/peer.h"

namespace sigedge::sip {

std::string encode_base64url(ByteView bytes);

struct TokenContent {
  EndpointId endpoint;
  bool is_private = false;
  // What the gateway has removed from the phone's message. The last two are comma-separated lists.
  std::string contact_uri;
  std::string call_id;
  std::string routes;
  std::string vias;
  // With it, a private token is longer. All cells of a deployment must therefore agree on its
  // presence, or the length would identify a caller's cell.
  std::optional<TokenCells> cells;

  [[nodiscard]] TokenCells get_cells() const { return cells.value_or(TokenCells{}); }
  [[nodiscard]] bool has_same_call(const TokenContent& other) const {
    return endpoint == other.endpoint && call_id == other.call_id;
  }
};

// An endpoint token selects the phone for a message from the core. It is the same in all calls
// that have the same `cells`.
std::string make_endpoint_token(const KeyRing& key_ring, const EndpointId& endpoint,
                                const TokenCells& cells = {});
// A private token does the same for an anonymous call. It is encrypted, and the tokens of two
// dialogs cannot be linked without the key. `dialog` has the core's Call-ID.
std::string make_private_token(const KeyRing& key_ring, const TokenContent& content,
                               const DialogReference& dialog);

// Accepts endpoint tokens and private tokens.
std::optional<TokenContent> verify_token(const KeyRing& key_ring, std::string_view token);
// Returns whether a private `token`, for which verify_token() returned `content`, was issued for
// `dialog`. A stored token of release 0.2.0 covers only the Call-ID.
bool is_token_of_dialog(const KeyRing& key_ring, std::string_view token,
                        const TokenContent& content, const DialogReference& dialog);
// Does not authenticate `token`.
std::optional<TokenContent> decode_endpoint_token(std::string_view token);

// Returns a secret that is unique to `endpoint`. It changes only if the key with the lowest ID
// does.
Digest derive_endpoint_secret(const KeyRing& key_ring, const EndpointId& endpoint);

// A contact tag shows that `endpoint` has registered a Contact with this host and port.
std::string make_contact_tag(const KeyRing& key_ring, const EndpointId& endpoint,
                             const HostPort& contact);
bool verify_contact_tag(const KeyRing& key_ring, const EndpointId& endpoint,
                        const HostPort& contact, std::string_view tag);

// What every response must copy from a request of the core.
struct RequestBinding {
  EndpointId endpoint;                     // The request's recipient.
  std::span<const std::string_view> vias;  // From the core's downward. Not empty.
  std::string_view call_id;
  std::uint32_t cseq_number = 0;
};

// Lets the recipient of one request, and no other endpoint, send responses to it along one path.
struct ReturnToken {
  // Contains the path. Its own tag covers only the endpoint and the core's branch.
  std::string token;
  // Covers `token` and the whole RequestBinding.
  std::string list_tag;
};

ReturnToken make_return_token(const KeyRing& key_ring, const RequestBinding& request,
                              const ReturnPath& path);
std::optional<ReturnPath> verify_return_token(const KeyRing& key_ring,
                                              const RequestBinding& request, std::string_view token,
                                              std::string_view list_tag);
// Does not authenticate `token`.
std::optional<ReturnPath> decode_return_token(std::string_view token);

}  // namespace sigedge::sip
