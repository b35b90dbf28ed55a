// How a phone identifies a request. Unlike a TransactionKey, whose hash has the width of size_t, a
// RequestKey has no collisions on a 32-bit platform either.
#pragma once

#include "crypto/hash.h"
#include "sip/message/message.h"

namespace sigedge::sip {

using RequestKey = ByteArray<16>;

// Hashes the Call-ID and CSeq number of `message`, and `fields`.
inline RequestKey hash_request_fields(const Message& message, TextParts fields) {
  std::string text = std::to_string(message.cseq_number);
  for (const std::string_view field : fields) {
    append_parts(text, {" ", std::to_string(field.size()), ":", field});
  }
  append_parts(text, {"@", message.get_value(HeaderType::kCallId)});
  return copy_prefix<sizeof(RequestKey)>(compute_sha256({to_byte_view(text)}));
}

// Identifies the `method` request that has the branch, Call-ID and CSeq number of `message`. The
// sent-by is excluded, because copies of a request can pass different gateways.
inline RequestKey make_request_key(const Message& message, std::string_view method) {
  return hash_request_fields(message, {method, message.top_via.branch});
}

}  // namespace sigedge::sip
