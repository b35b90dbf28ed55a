#pragma once

#include "client/handshake/handshake.h"

namespace sigedge::client {

// The phone's end of a TCP connection that carries one flow's datagrams, inside TLS if there is a
// HandshakeOptions::tls_port. It performs no I/O. After each call, including the constructor, send
// take_output() to the proxy.
class StreamCodec {
 public:
  StreamCodec(const HandshakeOptions& options, const FlowId& flow_id);

  void write_datagram(ByteView datagram);
  // Returns the datagrams that `input` completes. An error is final.
  Result<std::vector<Bytes>> read_datagrams(ByteView input);
  Bytes take_output();

 private:
  std::unique_ptr<net::TlsEngine> tls_session_;  // May be null.
  Bytes unsent_plaintext_;
  Bytes received_plaintext_;  // The start of the next datagram.
};

}  // namespace sigedge::client
