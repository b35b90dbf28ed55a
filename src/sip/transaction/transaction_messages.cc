#include "sip/transaction/transaction_messages.h"

#include <absl/hash/hash.h>
#include <fmt/format.h>

#include <iterator>

namespace sigedge::sip {

TransactionKey make_transaction_key(const EndpointId& endpoint, const Message& message,
                                    Side requester, std::string_view method) {
  return {endpoint, absl::HashOf(requester, method, message.top_via.branch,
                                 message.get_value(HeaderType::kCallId), message.cseq_number)};
}

TransactionKey make_call_key(const EndpointId& endpoint, const Message& message) {
  return {endpoint, std::hash<std::string_view>()(message.get_value(HeaderType::kCallId))};
}

std::string make_reason_header(std::string_view reason) {
  return fmt::format("Sigedge-Reason: {}\r\n", reason);
}

Bytes make_cancel(const Message& invite) {
  using enum HeaderType;
  std::string cancel = fmt::format("CANCEL {} SIP/2.0\r\n", invite.request_uri);
  for (const Header& header : invite.headers) {
    const HeaderType type = header.type;
    if (type == kVia || type == kRoute || type == kMaxForwards || type == kFrom || type == kTo ||
        type == kCallId || type == kPrivacy) {
      cancel += header.line;
    }
  }
  fmt::format_to(std::back_inserter(cancel), "CSeq: {} CANCEL\r\nContent-Length: 0\r\n\r\n",
                 invite.cseq_number);
  return copy_bytes(to_byte_view(cancel));
}

}  // namespace sigedge::sip
