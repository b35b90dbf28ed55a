// The SIP header with which a phone's repeated request names the core node that has its first copy.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "protocol/wire/frames.h"

namespace sigedge {

inline constexpr std::string_view kCoreNodeHeaderName = "Sigedge-Node";

// As the last header, it does not change where a gateway inserts its own.
inline void add_core_node_header(Bytes& request, CoreNodeId core_node) {
  const std::string_view text = to_string_view(request);
  const std::size_t line_end = text.find("\r\n\r\n", text.find_first_not_of("\r\n"));
  if (line_end == std::string_view::npos) return;
  const std::string header =
      fmt::format("{}: {}\r\n", kCoreNodeHeaderName, static_cast<std::uint32_t>(core_node));
  request.insert(request.begin() + static_cast<std::ptrdiff_t>(line_end + 2), header.begin(),
                 header.end());
}

}  // namespace sigedge
