#include "sip/message/stream_framer.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sip/message/message.h"

namespace sigedge::sip {
namespace {

// Removes the first line and its continuation lines from `lines`, and returns them.
std::string_view consume_folded_line(std::string_view& lines) {
  const char* start = lines.data();
  do {
    lines.remove_prefix(std::min(lines.find('\n'), lines.size() - 1) + 1);
  } while (lines.starts_with(' ') || lines.starts_with('\t'));
  return {start, lines.data()};
}

}  // namespace

void StreamFramer::append_bytes(std::string_view bytes) {
  if (has_failed_) return;
  buffer_.erase(0, read_offset_);
  read_offset_ = 0;
  buffer_.append(bytes);
}

std::optional<Frame> StreamFramer::read_frame() {
  if (has_failed_) return std::nullopt;
  if (scan_.scanned_size == 0 && skip_to_message()) return Frame{FrameType::kPing};
  if (scan_.message_size == 0) {
    const bool is_complete = scan_header_section();
    if (scan_.scanned_size > kMaxHeaderSectionSize) {
      has_failed_ = true;
      return consume_frame(FrameType::kOversized, kMaxHeaderSectionSize);
    }
    if (!is_complete) return std::nullopt;
    const auto body_size = parse_content_length();
    if (!body_size) {
      has_failed_ = true;
      return consume_frame(FrameType::kUnframed, scan_.scanned_size);
    }
    scan_.message_size = scan_.scanned_size + *body_size;
    if (scan_.message_size > max_message_size_) {
      discard_size_ = *body_size;
      has_failed_ = discard_size_ > kMaxSkippedBodySize;
      return consume_frame(FrameType::kOversized, scan_.scanned_size);
    }
  }
  if (get_unread_bytes().size() < scan_.message_size) return std::nullopt;
  return consume_frame(FrameType::kMessage, scan_.message_size);
}

void StreamFramer::release_empty_buffer() {
  if (get_unread_size() != 0) return;
  std::string().swap(buffer_);
  read_offset_ = 0;
}

std::string_view StreamFramer::get_unread_bytes() const {
  return std::string_view{buffer_}.substr(read_offset_);
}

bool StreamFramer::skip_to_message() {
  const std::size_t discarded_size = std::min(discard_size_, get_unread_bytes().size());
  discard_size_ -= discarded_size;
  read_offset_ += discarded_size;
  for (const char character : get_unread_bytes()) {
    // Phones also send spaces and zero bytes as keepalives.
    if (character != '\0' && !absl::ascii_isspace(character)) break;
    ++read_offset_;
    has_pong_ |= character == '\n';
    if (character == '\n' && ++empty_line_count_ % 2 == 0) return true;
  }
  return false;
}

bool StreamFramer::scan_header_section() {
  const std::string_view unread = get_unread_bytes();
  while (true) {
    const std::string_view prefix = unread.substr(scan_.line_offset, kCrlf.size());
    if (prefix.size() == kCrlf.size() && prefix.starts_with('\r') && prefix != kCrlf) {
      scan_.scanned_size = scan_.line_offset + 1;
      return true;
    }
    const std::size_t line_feed_offset = unread.find('\n', scan_.scanned_size);
    if (line_feed_offset == std::string_view::npos) {
      scan_.scanned_size = unread.size();
      return false;
    }
    const std::size_t line_offset = scan_.line_offset;
    std::string_view line = unread.substr(line_offset, line_feed_offset - line_offset);
    scan_.line_offset = scan_.scanned_size = line_feed_offset + 1;
    if (line.empty() || line == "\r") return true;
    const char initial = absl::ascii_tolower(line.front());
    if (scan_.content_length_offset == 0 && (initial == 'c' || initial == 'l') &&
        get_header_type(consume_token(line)) == HeaderType::kContentLength) {
      scan_.content_length_offset = line_offset;
    }
  }
}

std::optional<std::uint32_t> StreamFramer::parse_content_length() const {
  if (scan_.content_length_offset == 0) return std::nullopt;
  std::string_view lines =
      get_unread_bytes().substr(0, scan_.scanned_size).substr(scan_.content_length_offset);
  while (!lines.empty()) {
    std::string_view header = consume_folded_line(lines);
    if (get_header_type(consume_token(header)) != HeaderType::kContentLength) continue;
    header = trim_whitespace(header);
    if (!header.starts_with(':')) continue;
    if (const auto body_size = parse_decimal(trim_whitespace(header.substr(1)))) return body_size;
  }
  return std::nullopt;
}

Frame StreamFramer::consume_frame(FrameType type, std::size_t size) {
  const Frame frame{type, get_unread_bytes().substr(0, size)};
  read_offset_ += size;
  empty_line_count_ = 0;
  scan_ = {};
  return frame;
}

}  // namespace sigedge::sip
