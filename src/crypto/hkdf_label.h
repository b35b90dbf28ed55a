#pragma once

#include <string_view>

#include "base/byte_io.h"

namespace sigedge {

using HkdfLabelBuffer = ByteArray<128>;

// Returns the `info` input of expand_label(), which is in `buffer`.
inline ByteView encode_hkdf_label(std::size_t output_size, std::string_view label, ByteView context,
                                  HkdfLabelBuffer& buffer, std::string_view prefix = "sigedge ") {
  ByteWriter info(buffer);
  info.write_u16(output_size);
  info.write_u8(prefix.size() + label.size());
  info.write_bytes(to_byte_view(prefix));
  info.write_bytes(to_byte_view(label));
  info.write_u8(context.size());
  info.write_bytes(context);
  return info.get_written();
}

}  // namespace sigedge
