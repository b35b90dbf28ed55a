#pragma once

#include <fmt/format.h>

#include "base/bytes.h"
#include "sip/message/message.h"

namespace sigedge::sip {

// Collects edits to a message and applies them in one pass. Every byte that no edit covers is
// copied unchanged. Edited ranges are views into the message's text, and must not overlap.
class MessageEditor {
 public:
  // `message` must be well-formed and outlive the editor.
  explicit MessageEditor(const Message& message) : message_(message), size_(message.text.size()) {}

  void replace_text(std::string_view range, TextParts replacement);
  void remove_text(std::string_view range) { replace_text(range, {}); }
  void insert_after(std::string_view range, TextParts text);

  // Adds a header before all extension headers, so that none of them can hide it from a parser.
  void add_header(HeaderType type, TextParts value);
  // Adds a header before the first one of `type`, or else as add_header() does.
  void prepend_header(HeaderType type, TextParts value);
  void remove_headers(HeaderType type);
  // Requires a header of `type`. Removes its whole line if it has only one element.
  void remove_first_element(HeaderType type);

  [[nodiscard]] const Message& get_message() const { return message_; }
  // Returns the size of the edited message.
  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] Bytes apply_edits();

 private:
  struct Edit {
    std::size_t offset;
    std::size_t removed_size;
    std::size_t replacement_offset;  // In replacements_.
    std::size_t replacement_size;

    // At one offset, insertions come first, in the order in which they were made.
    friend auto operator<=>(const Edit&, const Edit&) = default;
  };

  // Adds a header before the first one of `next_type`, or else after the last header.
  void insert_header(HeaderType next_type, HeaderType type, TextParts value);
  // Extends the replacement of the latest edit.
  void extend_replacement(TextParts parts);

  const Message& message_;
  std::size_t size_;
  absl::InlinedVector<Edit, 12> edits_;
  fmt::memory_buffer replacements_;
};

}  // namespace sigedge::sip
