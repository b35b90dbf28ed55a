#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "protocol/limits.h"

namespace sigedge::sip {

enum class FrameType : std::uint8_t {
  kMessage,    // The text is one whole message, which may still be malformed.
  kPing,       // A double CRLF, to be answered with one CRLF (RFC 5626 section 4.4.1).
  kOversized,  // The text is the header section of a message over the limit. Its body is skipped.
  kUnframed,   // The text is a header section without a valid Content-Length.
};

struct Frame {
  FrameType type = FrameType::kMessage;
  std::string_view text;
};

// Splits a TCP byte stream into SIP messages (RFC 3261 section 18.3), in time linear in the
// stream's size however it is segmented.
//
// A core relays malformed messages of outside parties on a connection that many calls share. The
// framer therefore ends a message where Kamailio does, even one that the parser then rejects: the
// first valid Content-Length applies, and a line that starts with CR ends the header section.
class StreamFramer {
 public:
  static constexpr std::size_t kMaxHeaderSectionSize = 1 << 20;
  // A larger Content-Length is false, and skipping its body would discard other calls' messages.
  static constexpr std::size_t kMaxSkippedBodySize = 4 << 20;

  explicit StreamFramer(std::size_t max_message_size = kMaxApplicationMessageSize)
      : max_message_size_(max_message_size) {}

  // Invalidates the text of earlier frames. Call read_frame() afterwards until it returns nothing.
  void append_bytes(std::string_view bytes);
  std::optional<Frame> read_frame();

  // Whether the next message cannot be located, so that the connection must be closed: after
  // kUnframed, or a message over kMaxHeaderSectionSize or kMaxSkippedBodySize.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] std::size_t get_unread_size() const { return buffer_.size() - read_offset_; }
  // Returns whether an empty line has come between messages since the previous call.
  [[nodiscard]] bool take_pong() { return std::exchange(has_pong_, false); }
  // Frees the buffer unless it has a partial message. Invalidates the text of earlier frames.
  void release_empty_buffer();

 private:
  // Offsets are relative to the start of the message.
  struct ScanState {
    std::size_t scanned_size = 0;
    std::size_t line_offset = 0;
    std::size_t content_length_offset = 0;  // Of the first line with that name, or 0.
    std::size_t message_size = 0;           // Zero until the header section is complete.
  };

  [[nodiscard]] std::string_view get_unread_bytes() const;
  // Consumes what precedes the next message. Returns true, and stops, after a ping.
  bool skip_to_message();
  // Returns whether the header section is complete.
  bool scan_header_section();
  [[nodiscard]] std::optional<std::uint32_t> parse_content_length() const;
  Frame consume_frame(FrameType type, std::size_t size);

  std::size_t max_message_size_;
  std::string buffer_;
  std::size_t read_offset_ = 0;
  std::size_t discard_size_ = 0;  // What remains of an oversized message's body.
  std::size_t empty_line_count_ = 0;
  ScanState scan_;
  bool has_pong_ = false;
  bool has_failed_ = false;
};

}  // namespace sigedge::sip
