#include "sip/message/message_editor.h"

#include <algorithm>

#include "base/byte_io.h"
#include "base/check.h"

namespace sigedge::sip {

void MessageEditor::replace_text(std::string_view range, TextParts replacement) {
  const std::size_t offset = range.data() - message_.text.data();
  SIGEDGE_CHECK(offset <= message_.text.size() && range.size() <= message_.text.size() - offset);
  edits_.push_back({offset, range.size(), replacements_.size(), 0});
  size_ -= range.size();
  extend_replacement(replacement);
}

void MessageEditor::insert_after(std::string_view range, TextParts text) {
  replace_text(range.substr(range.size()), text);
}

void MessageEditor::add_header(HeaderType type, TextParts value) {
  insert_header(HeaderType::kOther, type, value);
}

void MessageEditor::prepend_header(HeaderType type, TextParts value) {
  insert_header(message_.find_header(type) != nullptr ? type : HeaderType::kOther, type, value);
}

void MessageEditor::insert_header(HeaderType next_type, HeaderType type, TextParts value) {
  const Header* first_header = message_.find_header(next_type);
  insert_after(
      first_header != nullptr ? first_header->line.substr(0, 0) : message_.headers.back().line,
      {get_header_name(type), ": "});
  extend_replacement(value);
  extend_replacement({kCrlf});
}

void MessageEditor::remove_headers(HeaderType type) {
  for (const Header& header : message_.headers) {
    if (header.type == type) remove_text(header.line);
  }
}

void MessageEditor::remove_first_element(HeaderType type) {
  const Header* header = message_.find_header(type);
  SIGEDGE_CHECK(header != nullptr);
  std::string_view remainder = header->value;
  consume_element(remainder);
  remove_text(remainder.empty() ? header->line
                                : header->value.substr(0, header->value.size() - remainder.size()));
}

Bytes MessageEditor::apply_edits() {
  std::ranges::sort(edits_);
  Bytes output(size_);
  ByteWriter writer{MutableByteView(output)};
  const ByteView original = to_byte_view(message_.text);
  const ByteView replacements = to_byte_view({replacements_.data(), replacements_.size()});
  std::size_t copied_size = 0;
  for (const Edit& edit : edits_) {
    SIGEDGE_CHECK(edit.offset >= copied_size);
    writer.write_bytes(original.subspan(copied_size, edit.offset - copied_size));
    writer.write_bytes(replacements.subspan(edit.replacement_offset, edit.replacement_size));
    copied_size = edit.offset + edit.removed_size;
  }
  writer.write_bytes(original.subspan(copied_size));
  return output;
}

void MessageEditor::extend_replacement(TextParts parts) {
  for (const std::string_view part : parts) {
    replacements_.append(part);
    edits_.back().replacement_size += part.size();
    size_ += part.size();
  }
}

}  // namespace sigedge::sip
