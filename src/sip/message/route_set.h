#pragma once

#include <optional>
#include <string>

#include "sip/message/message_editor.h"

namespace sigedge::sip {

// A request's Request-URI and Route entries, as a proxy changes them (RFC 3261 section 16.4, and
// step 6 of section 16.6).
class RouteSet {
 public:
  // The text of `request` must outlive this object.
  explicit RouteSet(const Message& request)
      : target_(request.request_uri), entries_(request.get_elements(HeaderType::kRoute)) {}
  RouteSet(const RouteSet&) = delete;
  RouteSet& operator=(const RouteSet&) = delete;

  [[nodiscard]] std::string_view get_target() const { return target_; }
  // Returns false, and changes nothing, unless `uri` is valid in a request line.
  bool set_target(std::string uri);

  // Returns nothing if there is no such entry, or if it has no SIP URI.
  [[nodiscard]] std::optional<Uri> get_entry(std::size_t index) const;
  void remove_first_entries(std::size_t entry_count);
  // The comma-separated `list` must remain valid until apply_changes().
  void append_entries(std::string_view list);

  // For a request whose target is this proxy's Record-Route URI: the previous hop was a strict
  // router, and has moved the real target to the last entry. Returns false if that is no URI.
  bool restore_target();

  // Call it once. Formats the request for the next hop if that is a strict router.
  void apply_changes(MessageEditor& editor);

 private:
  std::string_view target_;
  std::string changed_target_;
  std::string target_entry_;  // The last entry, if the next hop is a strict router.
  absl::InlinedVector<std::string_view, 8> entries_;
  bool has_changed_entries_ = false;
};

}  // namespace sigedge::sip
