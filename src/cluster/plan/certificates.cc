#include "cluster/plan/certificates.h"

#include <absl/strings/ascii.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/phone_uri.h"
#include "base/quote.h"
#include "base/socket_address.h"
#include "crypto/hash.h"
#include "crypto/openssl_pointer.h"
#include "crypto/system_random.h"
#include "net/file.h"
#include "net/tls_credentials.h"
#include "service/secret_file.h"

namespace sigedge::cluster {
namespace {

using BioPointer = OpensslPointer<BIO, BIO_free>;
using CertificatePointer = OpensslPointer<X509, X509_free>;
using KeyPointer = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;

// A certificate is valid from this long before its issue, for peers whose clocks are behind.
constexpr std::chrono::seconds kBackdatingInterval = 24h;
constexpr std::size_t kSerialNumberSize = 16;
// etcd parses this many for each excluded node, at each connection.
constexpr std::size_t kSerialsPerNode = 128;
constexpr int kMinKeySecurityBits = 112;
constexpr std::size_t kMaxCommonNameSize = 64;

Error make_openssl_error(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return make_error("cannot {}: {}", operation, reason != nullptr ? reason : "invalid argument");
}

// Without a password callback, OpenSSL would prompt on the terminal for an encrypted key.
int refuse_password(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) {
  return -1;
}

auto decode_pem(std::string_view pem, auto read_object) {
  const BioPointer input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  return read_object(input.get(), nullptr, refuse_password, nullptr);
}

std::string encode_object(auto write_object, auto... arguments) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  SIGEDGE_CHECK(write_object(output.get(), arguments...) == 1);
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

KeyPointer generate_key() {
  KeyPointer key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  SIGEDGE_CHECK(key != nullptr);
  return key;
}

std::string encode_private_key(const KeyPointer& key) {
  return encode_object(PEM_write_bio_PrivateKey, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
}

// Builds the extension from objects: in OpenSSL's text syntax, a comma would start another name.
bool add_alternative_names(X509* certificate, const CertificateProfile& profile) {
  const OpensslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(GENERAL_NAMES_new());
  const auto add_name = [&](int type, const std::string& text) {
    GENERAL_NAME* name = a2i_GENERAL_NAME(nullptr, nullptr, nullptr, type, text.c_str(), 0);
    return name != nullptr && sk_GENERAL_NAME_push(names.get(), name) > 0;
  };
  if (!profile.uri.empty() && !add_name(GEN_URI, profile.uri)) return false;
  if (profile.cell_id &&
      !add_name(GEN_URI, net::make_cell_uri(static_cast<std::uint8_t>(*profile.cell_id))))
    return false;
  for (const std::string& host : profile.hosts) {
    const Result<IpAddress> ip = parse_ip_address(host);
    if (!(ip ? add_name(GEN_IPADD, to_string(*ip)) : add_name(GEN_DNS, host))) return false;
  }
  return sk_GENERAL_NAME_num(names.get()) == 0 ||
         X509_add1_ext_i2d(certificate, NID_subject_alt_name, names.get(), 0, 0) == 1;
}

Result<> validate_profile(const CertificateProfile& profile) {
  if (profile.common_name.empty() || profile.common_name.size() > kMaxCommonNameSize) {
    return make_error("common name {} has {} bytes, expected 1 to {}",
                      quote_text(profile.common_name), profile.common_name.size(),
                      kMaxCommonNameSize);
  }
  std::vector<std::string> names = profile.hosts;
  names.push_back(profile.uri);
  for (const std::string& name : names) {
    if (!std::ranges::all_of(name, [](char byte) { return byte > ' ' && byte <= '~'; })) {
      return make_error("URI or host name is {}, expected printable ASCII without spaces",
                        quote_text(name));
    }
  }
  return {};
}

// The result is positive, and has no leading zero.
std::string format_serial(ByteArray<kSerialNumberSize> bytes) {
  bytes.front() = 0x40 | (bytes.front() & 0x3f);
  return absl::AsciiStrToUpper(encode_hex(bytes));
}

std::string select_serial(const CertificateProfile& profile) {
  if (!profile.serials.empty())
    return profile.serials[get_system_random().generate_u64() % profile.serials.size()];
  ByteArray<kSerialNumberSize> bytes;
  get_system_random().fill_bytes(bytes);
  return format_serial(bytes);
}

OpensslPointer<ASN1_INTEGER, ASN1_INTEGER_free> parse_serial_number(const std::string& serial) {
  return OpensslPointer<ASN1_INTEGER, ASN1_INTEGER_free>(
      s2i_ASN1_INTEGER(nullptr, ("0x" + serial).c_str()));
}

// A null `issuer` makes a self-signed authority.
Result<std::string> sign_certificate(const CertificateProfile& profile, EVP_PKEY* subject_key,
                                     X509* issuer, EVP_PKEY* issuer_key) {
  if (Result<> valid = validate_profile(profile); !valid) return valid.error();
  const CertificatePointer owner(X509_new());
  X509* certificate = owner.get();
  const bool is_authority = issuer == nullptr;
  if (is_authority) issuer = certificate;

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto add_extension = [&](int nid, const char* value) {
    const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_nconf_nid(nullptr, &context, nid, value));
    return extension && X509_add_ext(certificate, extension.get(), -1);
  };
  const auto serial_number = parse_serial_number(select_serial(profile));
  const bool is_signed =
      X509_set_version(certificate, X509_VERSION_3) && serial_number &&
      X509_set_serialNumber(certificate, serial_number.get()) &&
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                 to_byte_view(profile.common_name).data(), -1, -1, 0) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kBackdatingInterval.count()) &&
      X509_gmtime_adj(X509_getm_notAfter(certificate), profile.lifetime.count()) &&
      X509_set_pubkey(certificate, subject_key) &&
      add_extension(NID_basic_constraints,
                    is_authority ? "critical,CA:TRUE" : "critical,CA:FALSE") &&
      add_extension(NID_key_usage,
                    is_authority ? "critical,keyCertSign,cRLSign" : "critical,digitalSignature") &&
      (is_authority || add_extension(NID_ext_key_usage,
                                     profile.is_server ? "serverAuth,clientAuth" : "clientAuth")) &&
      add_extension(NID_subject_key_identifier, "hash") &&
      (is_authority || add_extension(NID_authority_key_identifier, "keyid,issuer")) &&
      add_alternative_names(certificate, profile) &&
      X509_sign(certificate, issuer_key, EVP_sha256()) > 0;
  if (!is_signed) return make_openssl_error("sign certificate");
  return encode_object(PEM_write_bio_X509, certificate);
}

// Returns `certificate` and its unexpired issuers among `candidates`, except self-signed ones. An
// authority's file can also have the certificates of other authorities.
std::string encode_intermediates(X509* certificate,
                                 const std::vector<CertificatePointer>& candidates) {
  std::vector<X509*> chain = {certificate};
  const auto is_next_issuer = [&](const CertificatePointer& candidate) {
    return std::ranges::count(chain, candidate.get()) == 0 &&
           X509_self_signed(candidate.get(), 0) != 1 &&
           X509_cmp_current_time(X509_get0_notAfter(candidate.get())) > 0 &&
           X509_check_issued(candidate.get(), chain.back()) == X509_V_OK &&
           X509_verify(chain.back(), X509_get0_pubkey(candidate.get())) == 1;
  };
  std::string pem =
      X509_self_signed(certificate, 0) == 1 ? "" : encode_object(PEM_write_bio_X509, certificate);
  while (true) {
    const auto issuer = std::ranges::find_if(candidates, is_next_issuer);
    if (issuer == candidates.end()) return pem;
    chain.push_back(issuer->get());
    pem += encode_object(PEM_write_bio_X509, issuer->get());
  }
}

std::string get_certificate_path(const std::filesystem::path& path_prefix) {
  return path_prefix.string() + ".crt";
}

std::string get_key_path(const std::filesystem::path& path_prefix) {
  return path_prefix.string() + ".key";
}

}  // namespace

std::vector<std::string> list_node_serials(std::string_view node_name) {
  auto bytes = copy_prefix<kSerialNumberSize>(compute_sha256({to_byte_view(node_name)}));
  std::vector<std::string> serials;
  for (bytes.back() = 0; bytes.back() < kSerialsPerNode; ++bytes.back())
    serials.push_back(format_serial(bytes));
  return serials;
}

CertificateProfile make_node_profile(net::NodeRole role, std::string_view node_name,
                                     std::vector<std::string> hosts,
                                     std::optional<CellId> cell_id) {
  // etcd can restrict its peers only by common name, which therefore names the role.
  return {.common_name = fmt::format("sigedge-{}", to_string(role)),
          .uri = net::make_node_uri(role, node_name),
          .hosts = std::move(hosts),
          .is_server = role != net::NodeRole::kAdmin,
          .serials = list_node_serials(node_name),
          .cell_id = cell_id};
}

CertificateProfile make_phone_profile(std::string_view identity) {
  const std::string name(identity);
  if (has_phone_uri_scheme(name)) return {.common_name = "sigedge-phone", .uri = name};
  return {.common_name = name};
}

struct Authority::State {
  Credential credential;
  CertificatePointer certificate;
  KeyPointer key;
  std::string intermediates_pem;

  Result<std::string> certify_key(EVP_PKEY* subject_key, const CertificateProfile& profile) const {
    Result<std::string> pem = sign_certificate(profile, subject_key, certificate.get(), key.get());
    if (pem) *pem += intermediates_pem;
    return pem;
  }
};

Result<Authority> Authority::create(std::string_view common_name, std::chrono::seconds lifetime) {
  const KeyPointer key = generate_key();
  const Result<std::string> pem =
      sign_certificate({.common_name = std::string(common_name), .lifetime = lifetime}, key.get(),
                       nullptr, key.get());
  if (!pem) return pem.error();
  return parse({*pem, encode_private_key(key)});
}

Result<Authority> Authority::parse(const Credential& credential) {
  auto state = std::make_shared<State>(State{.credential = credential});
  // Each certificate is encoded again, so that a private key in the same file is never copied.
  const BioPointer chain(BIO_new_mem_buf(credential.certificate_pem.c_str(), -1));
  const auto read_certificate = [&] {
    return CertificatePointer(PEM_read_bio_X509(chain.get(), nullptr, nullptr, nullptr));
  };
  state->certificate = read_certificate();
  std::vector<CertificatePointer> other_certificates;
  while (CertificatePointer certificate = read_certificate())
    other_certificates.push_back(std::move(certificate));
  if (state->certificate)
    state->intermediates_pem = encode_intermediates(state->certificate.get(), other_certificates);
  state->key.reset(decode_pem(credential.private_key_pem, PEM_read_bio_PrivateKey));
  const bool is_key_pair = state->certificate && state->key &&
                           X509_check_private_key(state->certificate.get(), state->key.get()) == 1;
  ERR_clear_error();

  if (!state->certificate) return Error{"certificate is invalid, expected PEM"};
  if (!state->key) return Error{"private key is invalid or encrypted, expected unencrypted PEM"};
  if (!is_key_pair) return Error{"private key does not match the first certificate"};
  if (X509_check_ca(state->certificate.get()) == 0) {
    return Error{"certificate has CA:FALSE, expected an authority's certificate"};
  }
  if (X509_cmp_current_time(X509_get0_notAfter(state->certificate.get())) < 0) {
    return Error{"certificate has expired"};
  }
  return Authority(std::move(state));
}

Result<Authority> Authority::load(const std::filesystem::path& path_prefix) {
  const Result<std::string> certificate = net::read_text_file(get_certificate_path(path_prefix));
  if (!certificate) return certificate.error();
  if (const Result<> mode = service::check_secret_file_mode(get_key_path(path_prefix)); !mode)
    return mode.error();
  const Result<std::string> key = net::read_text_file(get_key_path(path_prefix));
  if (!key) return key.error();
  Result<Authority> authority = parse({*certificate, *key});
  if (!authority) {
    return make_error("cannot load authority {}: {}", path_prefix.string(),
                      authority.error().message);
  }
  return authority;
}

const Credential& Authority::get_credential() const { return state_->credential; }

Result<Credential> Authority::issue_credential(const CertificateProfile& profile) const {
  const KeyPointer key = generate_key();
  Result<std::string> pem = state_->certify_key(key.get(), profile);
  if (!pem) return pem.error();
  return Credential{*std::move(pem), encode_private_key(key)};
}

Result<> Authority::issue_files(CertificateProfile profile,
                                const std::filesystem::path& path_prefix,
                                net::IfExists if_exists) const {
  if (const auto replaced = read_certificate_file(path_prefix.string() + ".crt")) {
    const std::size_t index =
        std::ranges::find(profile.serials, replaced->serial) - profile.serials.begin();
    if (index < profile.serials.size())
      profile.serials = {profile.serials[(index + 1) % profile.serials.size()]};
  }
  const Result<Credential> credential = issue_credential(profile);
  if (!credential) return credential.error();
  return save_credential(*credential, path_prefix, if_exists);
}

Result<std::string> Authority::sign_request(std::string_view request_pem,
                                            const CertificateProfile& profile) const {
  const OpensslPointer<X509_REQ, X509_REQ_free> request(
      decode_pem(request_pem, PEM_read_bio_X509_REQ));
  if (!request) return make_openssl_error("parse request, expected a PEM CERTIFICATE REQUEST");
  EVP_PKEY* key = X509_REQ_get0_pubkey(request.get());
  if (key == nullptr || X509_REQ_verify(request.get(), key) != 1) {
    return make_openssl_error("verify the request's signature");
  }
  if (EVP_PKEY_get_security_bits(key) < kMinKeySecurityBits) {
    return make_error("request has a {}-bit key, expected at least RSA 2048 or ECDSA P-256",
                      EVP_PKEY_get_bits(key));
  }
  return state_->certify_key(key, profile);
}

Result<std::string> Authority::sign_revocation_list(const std::vector<std::string>& serials) const {
  const OpensslPointer<X509_CRL, X509_CRL_free> list(X509_CRL_new());
  const OpensslPointer<ASN1_TIME, ASN1_TIME_free> now(X509_gmtime_adj(nullptr, 0));
  for (const std::string& serial : serials) {
    const auto number = parse_serial_number(serial);
    if (!number)
      return make_openssl_error(fmt::format("parse serial number {}", quote_text(serial)));
    X509_REVOKED* const entry = X509_REVOKED_new();
    SIGEDGE_CHECK(X509_REVOKED_set_serialNumber(entry, number.get()) &&
                  X509_REVOKED_set_revocationDate(entry, now.get()) &&
                  X509_CRL_add0_revoked(list.get(), entry));
  }
  const X509* const issuer = state_->certificate.get();
  const bool is_signed = X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) &&
                         X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer)) &&
                         X509_CRL_set1_lastUpdate(list.get(), now.get()) &&
                         X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer)) &&
                         X509_CRL_sign(list.get(), state_->key.get(), EVP_sha256()) > 0;
  if (!is_signed) return make_openssl_error("sign the certificate revocation list");
  return encode_object(i2d_X509_CRL_bio, list.get());
}

Result<std::string> constrain_authorities(std::string_view pem, CellId cell_id) {
  using enum net::NodeRole;
  // Each URI of a certificate must have one of these hosts.
  std::string constraints = fmt::format("permitted;URI:cell-{}", static_cast<int>(cell_id));
  for (const net::NodeRole role : {kProxy, kStore, kGateway, kControl, kAdmin, kListener})
    constraints += fmt::format(",permitted;URI:{}", to_string(role));
  const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_nconf_nid(nullptr, nullptr, NID_name_constraints, constraints.c_str()));
  const auto authorities = net::parse_certificates(pem, "the node authority");
  if (!authorities) return authorities.error();
  const KeyPointer key = generate_key();
  std::string output;
  for (const net::CertificatePointer& authority : *authorities) {
    X509* const certificate = authority.get();
    X509_EXTENSION_free(
        X509_delete_ext(certificate, X509_get_ext_by_NID(certificate, NID_name_constraints, -1)));
    if (!extension || !X509_set_version(certificate, X509_VERSION_3) ||
        !X509_add_ext(certificate, extension.get(), -1) ||
        X509_sign(certificate, key.get(), EVP_sha256()) <= 0)
      return make_openssl_error("constrain the node authority");
    output += encode_object(PEM_write_bio_X509, certificate);
  }
  return output;
}

Result<net::CertificateInfo> read_certificate_file(const std::filesystem::path& path) {
  const Result<std::string> pem = net::read_text_file(path);
  if (!pem) return pem.error();
  const CertificatePointer certificate(decode_pem(*pem, PEM_read_bio_X509));
  if (!certificate) return make_openssl_error("parse " + path.string());
  return net::read_certificate_info(*certificate);
}

bool is_pem_file_normalized(const std::filesystem::path& path) {
  // net::read_text_file() would remove a byte order mark.
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.view() == net::normalize_pem(text.view());
}

Result<> normalize_pem_file(const std::filesystem::path& path) {
  if (is_pem_file_normalized(path)) return {};
  const Result<std::string> pem = net::read_text_file(path);
  if (!pem) return pem.error();
  const auto mode = static_cast<mode_t>(std::filesystem::status(path).permissions());
  return net::write_file_atomically(path, net::normalize_pem(*pem), mode, net::IfExists::kReplace);
}

Result<> save_credential(const Credential& credential, const std::filesystem::path& path_prefix,
                         net::IfExists if_exists) {
  const std::string key_path = get_key_path(path_prefix);
  Result<> saved =
      net::write_file_atomically(key_path, credential.private_key_pem, 0600, if_exists);
  if (!saved) return saved;
  saved = save_certificate(credential.certificate_pem, path_prefix, if_exists);
  if (!saved && if_exists == net::IfExists::kFail) std::remove(key_path.c_str());
  return saved;
}

Result<> save_certificate(std::string_view pem, const std::filesystem::path& path_prefix,
                          net::IfExists if_exists) {
  return net::write_file_atomically(get_certificate_path(path_prefix), pem, 0600, if_exists);
}

}  // namespace sigedge::cluster
