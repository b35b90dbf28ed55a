#include "client/handshake/certificate_expiry.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "net/tls_session.h"

namespace sigedge::client {

ClusterTime compute_replacement_time(const net::TlsContext& context) {
  const X509* const certificate =
      SSL_CTX_get0_certificate(net::TlsSession::get_native_context(context));
  int day_count = 0;
  int second_count = 0;
  ASN1_TIME_diff(&day_count, &second_count, X509_get0_notBefore(certificate),
                 X509_get0_notAfter(certificate));
  const Duration lifetime = std::chrono::days(day_count) + std::chrono::seconds(second_count);
  return context.get_certificate_info().not_after -
         std::min<Duration>(lifetime / 3, std::chrono::days(30));
}

}  // namespace sigedge::client
