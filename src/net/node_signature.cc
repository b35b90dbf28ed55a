#include "net/node_signature.h"

#include <openssl/err.h>

#include "base/byte_io.h"
#include "crypto/signature.h"
#include "net/tls_credentials.h"

// The format is a 16-bit size, a signature of that size, and the certificates in DER.
namespace sigedge::net {
namespace {

constexpr int kMaxSignerChainSize = 10;

void write_certificate(ByteWriter& writer, const X509* certificate) {
  unsigned char* output = writer.reserve_bytes(i2d_X509(certificate, nullptr)).data();
  SIGEDGE_CHECK(i2d_X509(certificate, &output) > 0);
}

void free_certificate_chain(STACK_OF(X509) * chain) { sk_X509_pop_free(chain, X509_free); }

}  // namespace

Bytes sign_as_node(const TlsContext& context, ByteView message) {
  const auto credentials = context.get_credentials();
  SSL_CTX* const native_context = credentials->native_context.get();
  const Bytes signature = sign_message(*SSL_CTX_get0_privatekey(native_context), message);

  Bytes output;
  ByteWriter writer(output);
  writer.write_u16(signature.size());
  writer.write_bytes(signature);
  write_certificate(writer, SSL_CTX_get0_certificate(native_context));
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(native_context, &intermediates);
  for (int index = 0; index < sk_X509_num(intermediates); ++index) {
    write_certificate(writer, sk_X509_value(intermediates, index));
  }
  return output;
}

Result<> verify_node_signature(const TlsContext& context, ByteView message, ByteView signature,
                               std::vector<NodeRole> roles, std::string_view name) {
  ByteReader reader(signature);
  const ByteView signature_value = reader.read_bytes(reader.read_u16());
  const OpensslPointer<STACK_OF(X509), free_certificate_chain> chain(sk_X509_new_null());
  for (ByteView input = reader.read_remaining();
       !input.empty() && sk_X509_num(chain.get()) < kMaxSignerChainSize;) {
    const unsigned char* position = input.data();
    X509* const certificate = d2i_X509(nullptr, &position, std::ssize(input));
    if (certificate == nullptr) {
      return make_error("signer's certificate is malformed: {}", take_openssl_error());
    }
    SIGEDGE_CHECK(sk_X509_push(chain.get(), certificate) > 0);
    input = input.subspan(position - input.data());
  }
  X509* const leaf = sk_X509_value(chain.get(), 0);
  if (leaf == nullptr) return Error{"signature has no certificate"};

  const Result<CertificateInfo> signer =
      verify_chain(*context.get_credentials(), leaf, chain.get(),
                   {.peer_roles = std::move(roles), .peer_name = std::string(name)});
  if (!signer) return make_error("signer rejected: {}", signer.error().message);
  if (!verify_signature(*X509_get0_pubkey(leaf), message, signature_value)) {
    return make_error("signature does not match the certificate of {}", signer->identity);
  }
  return {};
}

}  // namespace sigedge::net
