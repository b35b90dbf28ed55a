#pragma once

#include <memory>

#include "base/socket_address.h"
#include "net/file_descriptor.h"
#include "net/tls_engine.h"

namespace sigedge::proxy {

// A connection for a phone's datagrams, on its way to a worker. Its peer is not authenticated.
struct AcceptedStream {
  net::FileDescriptor socket;
  SocketAddress peer;
  // Null for plain TCP, of which exactly the preamble has been read. Otherwise it is established.
  std::unique_ptr<net::TlsEngine> tls_session;
  Bytes plaintext;   // That `tls_session` has produced.
  Bytes ciphertext;  // That it has yet to process.
};

}  // namespace sigedge::proxy
