#pragma once

#include <algorithm>

#include "net/tls_engine.h"

namespace sigedge::client {

// Passes its input on as plaintext, and exports a secret of zeros.
class PlaintextTlsEngine final : public net::TlsEngine {
 public:
  Result<> process_input(ByteView ciphertext, Bytes& plaintext) override {
    plaintext = copy_bytes(ciphertext);
    return {};
  }
  void write_plaintext(ByteView /*plaintext*/) override {}
  [[nodiscard]] ByteView get_output() const override { return {}; }
  void clear_output() override {}
  [[nodiscard]] bool is_established() const override { return true; }
  [[nodiscard]] bool is_closed_by_peer() const override { return true; }
  [[nodiscard]] bool has_certificate_error() const override { return false; }
  void export_keying_material(std::string_view /*label*/, ByteView /*context*/,
                              MutableByteView output) const override {
    std::ranges::fill(output, 0);
  }
};

}  // namespace sigedge::client
