// The traffic of a run: SIP MESSAGE requests whose whole content follows from their Call-ID and
// size, so that any receiver can verify them without shared state.
#pragma once

#include <optional>
#include <string>

#include "checker/checks/message_ledger.h"
#include "sip/message/message.h"

namespace sigedge::load {

struct MessageTag {
  // Messages from this index on belong to floods, and are in no ledger.
  static constexpr checker::MessageIndex kFirstFloodIndex = checker::MessageIndex{1} << 39;
  // Of a request that a listener must not forward.
  static constexpr checker::MessageIndex kUnauthorizedIndex = 2 * kFirstFloodIndex - 1;
  static constexpr std::uint32_t kListenerLaneIndex = (1 << 24) - 1;

  std::uint32_t lane_index = 0;
  checker::MessageIndex message_index = 0;

  friend bool operator==(const MessageTag&, const MessageTag&) = default;

  [[nodiscard]] bool is_flood() const { return message_index >= kFirstFloodIndex; }
};

struct MessageEnvelope {
  MessageTag tag;
  std::string_view sender_uri;
  std::string_view sent_by;        // The host and port in the Via header.
  std::string_view route_uri;      // Empty for no Route header.
  std::string_view extra_headers;  // Each ends with CRLF.
};

// The result has `message_size` bytes, or more if the headers and a body of 8 bytes need more.
Bytes make_test_message(const MessageEnvelope& envelope, std::size_t message_size);

// Returns the Call-ID of a message with `tag`.
std::string format_message_tag(const MessageTag& tag);
// Finds the tag in a request, in its first fragment, or in a response to it.
std::optional<MessageTag> find_message_tag(std::string_view text);
// Returns nothing unless `message` is a failure response to a test message.
std::optional<MessageTag> find_rejected_tag(const sip::Message& message);
// Returns whether `response` says that no copy of its request can have arrived.
bool is_not_sent_response(const sip::Message& response);
// Returns nothing unless the request line, the end-to-end headers and the body are unaltered.
std::optional<MessageTag> verify_test_message(const sip::Message& message);

}  // namespace sigedge::load
