#include "sip/message/route_set.h"

#include "sip/message/response.h"

namespace sigedge::sip {

bool RouteSet::set_target(std::string uri) {
  if (!is_absolute_uri(uri)) return false;
  changed_target_ = std::move(uri);
  target_ = changed_target_;
  return true;
}

std::optional<Uri> RouteSet::get_entry(std::size_t index) const {
  if (index >= entries_.size()) return std::nullopt;
  return parse_uri(parse_name_address(entries_[index]).uri);
}

void RouteSet::remove_first_entries(std::size_t entry_count) {
  entries_.erase(entries_.begin(), entries_.begin() + entry_count);
  has_changed_entries_ = has_changed_entries_ || entry_count > 0;
}

void RouteSet::append_entries(std::string_view list) {
  has_changed_entries_ = has_changed_entries_ || !list.empty();
  while (!list.empty()) entries_.push_back(consume_element(list));
}

bool RouteSet::restore_target() {
  if (entries_.empty() || !set_target(std::string(parse_name_address(entries_.back()).uri))) {
    return false;
  }
  entries_.pop_back();
  has_changed_entries_ = true;
  return true;
}

void RouteSet::apply_changes(MessageEditor& editor) {
  const Message& request = editor.get_message();
  // Outside a dialog, an entry without lr is an outbound proxy as a user has typed it.
  const auto next_hop = get_entry(0);
  if (next_hop && !find_uri_parameter(*next_hop, "lr") && !get_to_tag(request).empty()) {
    append_parts(target_entry_, {"<", target_, ">"});
    if (set_target(std::string(parse_name_address(entries_.front()).uri))) {
      remove_first_entries(1);
      entries_.push_back(target_entry_);
    }
  }
  if (!changed_target_.empty()) editor.replace_text(request.request_uri, {target_});
  if (!has_changed_entries_) return;
  editor.remove_headers(HeaderType::kRoute);
  if (entries_.empty()) return;
  editor.prepend_header(HeaderType::kRoute, {fmt::to_string(fmt::join(entries_, ", "))});
}

}  // namespace sigedge::sip
