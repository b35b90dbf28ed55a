// Shared by TlsContext and TlsSession.
#pragma once

#include <openssl/ssl.h>

#include "crypto/openssl_pointer.h"
#include "net/tls_context.h"

namespace sigedge::net {

struct TlsContext::Credentials {
  // `names` identifies the three inputs in errors.
  static Result<std::shared_ptr<const Credentials>> parse(const TlsPem& pem, const TlsFiles& names);

  OpensslPointer<SSL_CTX, SSL_CTX_free> native_context;
  CertificateInfo certificate_info;
};

// Installs the callbacks that apply each session's TlsSessionOptions.
void install_session_callbacks(SSL_CTX& native_context);

// Returns the reason of the thread's first OpenSSL error, and clears the error queue.
std::string take_openssl_error();

}  // namespace sigedge::net
