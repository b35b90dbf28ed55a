#pragma once

#include <string_view>

#include "base/bytes.h"
#include "base/result.h"

namespace sigedge::net {

// One end of a mutual TLS 1.3 connection, without I/O. After each call, including the constructor
// and a failed call, send get_output() to the peer and call clear_output(). Not thread-safe.
class TlsEngine {
 public:
  virtual ~TlsEngine() = default;

  // Consumes all of `ciphertext`, advances the handshake, and appends application data to
  // `plaintext`. An error is final. A client learns that its certificate was rejected only after
  // is_established(), from the next input.
  virtual Result<> process_input(ByteView ciphertext, Bytes& plaintext) = 0;
  // Requires is_established(). Does nothing after an error.
  virtual void write_plaintext(ByteView plaintext) = 0;

  [[nodiscard]] virtual ByteView get_output() const = 0;
  virtual void clear_output() = 0;

  [[nodiscard]] virtual bool is_established() const = 0;
  [[nodiscard]] virtual bool is_closed_by_peer() const = 0;
  // Whether the connection failed because either side rejected the other's certificate.
  [[nodiscard]] virtual bool has_certificate_error() const = 0;

  // Fills `output` (RFC 8446 section 7.5). Requires is_established().
  virtual void export_keying_material(std::string_view label, ByteView context,
                                      MutableByteView output) const = 0;
};

}  // namespace sigedge::net
