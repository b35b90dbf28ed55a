#include "net/own_certificate.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "base/quote.h"
#include "net/clock.h"
#include "net/tls_credentials.h"

namespace sigedge::net {
namespace {

// A certificate that starts when it is issued is still loaded on a host whose clock is behind.
constexpr Duration kMaxIssuerClockSkew = 5min;

STACK_OF(X509) * get_intermediates(SSL_CTX* native_context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(native_context, &intermediates);
  return intermediates;
}

Result<> check_validity_period(const X509& certificate, std::string_view description) {
  const ClusterTime now = read_wall_time();
  if (const Duration age = now - read_expiry_time(certificate); age > 0s)
    return make_error("{} expired {} s ago", description, age / 1s);
  std::time_t latest_start_time = (now + kMaxIssuerClockSkew).time_since_epoch() / 1s;
  if (X509_cmp_time(X509_get0_notBefore(&certificate), &latest_start_time) >= 0)
    return make_error("{} is not yet valid", description);
  return {};
}

}  // namespace

Result<> check_own_validity_period(const TlsContext& context) {
  const std::shared_ptr<SSL_CTX> native_context = context.get_credentials()->native_context;
  Result<> result =
      check_validity_period(*SSL_CTX_get0_certificate(native_context.get()), "certificate");
  const STACK_OF(X509)* const intermediates = get_intermediates(native_context.get());
  for (int index = 0; result && index < sk_X509_num(intermediates); ++index) {
    result =
        check_validity_period(*sk_X509_value(intermediates, index), "intermediate certificate");
  }
  return result;
}

Result<> check_own_issuer(const TlsContext& context) {
  const std::shared_ptr<SSL_CTX> owner = context.get_credentials()->native_context;
  SSL_CTX* const native_context = owner.get();
  const OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free> store(X509_STORE_CTX_new());
  SIGEDGE_CHECK(X509_STORE_CTX_init(store.get(), SSL_CTX_get_cert_store(native_context),
                                    SSL_CTX_get0_certificate(native_context),
                                    get_intermediates(native_context)) == 1);
  X509_STORE_CTX_set_flags(store.get(), X509_V_FLAG_PARTIAL_CHAIN | X509_V_FLAG_NO_CHECK_TIME);
  const bool is_trusted = X509_verify_cert(store.get()) == 1;
  ERR_clear_error();
  if (is_trusted) return {};
  return make_error("certificate is not from a trusted authority: {}",
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(store.get())));
}

Result<> check_own_server_name(const TlsContext& context, const std::string& server_name) {
  const std::shared_ptr<SSL_CTX> native_context = context.get_credentials()->native_context;
  X509* const leaf = SSL_CTX_get0_certificate(native_context.get());
  if (X509_check_ip_asc(leaf, server_name.c_str(), 0) == 1 ||
      X509_check_host(leaf, server_name.c_str(), 0, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) ==
          1) {
    return {};
  }
  return make_error("certificate lacks the name {}", quote_text(server_name));
}

}  // namespace sigedge::net
