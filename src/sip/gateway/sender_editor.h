#pragma once

#include <string>

#include "sip/message/message_editor.h"
#include "sip/tokens/tokens.h"

namespace sigedge::sip {

// Edits the headers of one message of a phone that describe their sender, and issues its tokens.
// What it removes from an anonymous call's message goes into those tokens (RFC 3323 section 5.1).
class SenderEditor {
 public:
  // `key_ring` and `editor` must outlive it.
  // A request with an anonymous sender needs `endpoint_secret`.
  SenderEditor(const KeyRing& key_ring, const EndpointId& endpoint,
               const std::optional<TokenCells>& cells, MessageEditor& editor, bool is_private,
               ByteView endpoint_secret = {});

  // Edits Privacy, Contact and Call-ID.
  void edit_headers();
  // Both return the token for the gateway's own entry in a request, and may remove the others.
  std::string conceal_vias();
  std::string conceal_request_routes();
  // Replaces the token of Record-Route entry `own_index`, and may remove the entries before it.
  void conceal_response_routes(std::size_t own_index);

 private:
  // Removes the headers of `type` if the call is anonymous, and returns their elements.
  std::string take_elements(HeaderType type);
  [[nodiscard]] std::string make_token(TokenContent content) const;

  const KeyRing& key_ring_;
  EndpointId endpoint_;
  std::optional<TokenCells> cells_;
  MessageEditor& editor_;
  std::optional<std::string> core_call_id_;  // Set if it differs from the phone's.
  bool is_private_;
  bool has_private_tokens_;
};

}  // namespace sigedge::sip
