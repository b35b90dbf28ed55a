// The form of handshake_messages.h for firewalls that pass only TLS. The connection begins with its
// ClientHello, which has the preamble as a further ALPN protocol, and a datagram stream is inside
// TLS.
#pragma once

#include "protocol/wire/handshake_messages.h"

namespace sigedge {

// The phone presents no certificate, and datagrams follow the handshake.
inline constexpr std::string_view kStreamAlpnProtocol = "sigedge-stream/1";

std::string encode_preamble_protocol(const Preamble& preamble);

// Returns the size of the TLS handshake record that `bytes` begins, or nothing if it begins none.
std::optional<std::size_t> peek_tls_record_size(ByteView bytes);

struct ClientHelloPreamble {
  Preamble preamble;      // That of a new flow, unless the first record has one.
  bool is_check = false;  // It is the only protocol, so the phone asks for a verdict and no more.
};

ClientHelloPreamble find_preamble(ByteView record);

// An admitted handshake needs no verdict. A refusal or a redirect is an alert, and then a record
// with the Verdict.
Bytes encode_tls_verdict(const Verdict& verdict);
// `bytes` are the proxy's first. Returns nothing once they cannot precede a Verdict.
std::optional<std::size_t> find_tls_verdict_offset(ByteView bytes);
bool is_tls_reply(ByteView bytes);

}  // namespace sigedge
