#include "net/crl.h"

#include <malloc.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "net/file.h"
#include "net/tls_credentials.h"

namespace sigedge::net {
namespace {

using CrlPointer = OpensslPointer<X509_CRL, X509_CRL_free>;

constexpr std::size_t kMaxCrlFileSize = std::size_t{512} << 20;

Result<std::vector<CrlPointer>> parse_lists(const std::string& contents) {
  std::vector<CrlPointer> lists;
  const unsigned char* position = to_byte_view(contents).data();
  const unsigned char* const end = position + contents.size();
  while (X509_CRL* list = d2i_X509_CRL(nullptr, &position, end - position))
    lists.emplace_back(list);
  ERR_clear_error();
  bool is_complete = position == end;
  if (lists.empty()) {
    const std::string pem = normalize_pem(contents);
    const OpensslPointer<BIO, BIO_free> input(
        BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
    while (X509_CRL* list = PEM_read_bio_X509_CRL(input.get(), nullptr, nullptr, nullptr))
      lists.emplace_back(list);
    is_complete = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
    ERR_clear_error();
  }
  if (is_complete && !lists.empty()) return lists;
  return make_error("list {} is malformed, expected a CRL in DER or PEM (BEGIN X509 CRL)",
                    lists.size() + 1);
}

Result<> add_list(X509_CRL& list, const std::vector<CertificatePointer>& authorities,
                  ClusterTime now, CrlFile& file) {
  const X509_NAME* const issuer = X509_CRL_get_issuer(&list);
  const bool is_signed = std::ranges::any_of(authorities, [&](const CertificatePointer& authority) {
    return X509_NAME_cmp(X509_get_subject_name(authority.get()), issuer) == 0 &&
           X509_CRL_verify(&list, X509_get0_pubkey(authority.get())) == 1;
  });
  ERR_clear_error();
  if (!is_signed) return Error{"its signature is not that of a certificate in tls.phone_authority"};
  const OpensslPointer<ISSUING_DIST_POINT, ISSUING_DIST_POINT_free> scope(
      static_cast<ISSUING_DIST_POINT*>(
          X509_CRL_get_ext_d2i(&list, NID_issuing_distribution_point, nullptr, nullptr)));
  const int critical_index = X509_CRL_get_ext_by_critical(&list, 1, -1);
  const int critical_count = (critical_index >= 0 ? 1 : 0) +
                             (X509_CRL_get_ext_by_critical(&list, 1, critical_index) >= 0 ? 1 : 0);
  if (X509_CRL_get_ext_by_NID(&list, NID_delta_crl, -1) >= 0 ||
      (scope && scope->indirectCRL != 0) || critical_count > (scope ? 1 : 0)) {
    return Error{"it is a delta or indirect list or has an unknown critical extension"};
  }
  if (const ASN1_TIME* const next_update = X509_CRL_get0_nextUpdate(&list)) {
    file.next_update = std::min(file.next_update, convert_asn1_time(*next_update));
    if (file.next_update <= now)
      return make_error("it is outdated: its next update was due {} s ago",
                        (now - file.next_update) / 1s);
  }
  const OpensslPointer<ASN1_INTEGER, ASN1_INTEGER_free> number(
      static_cast<ASN1_INTEGER*>(X509_CRL_get_ext_d2i(&list, NID_crl_number, nullptr, nullptr)));
  const std::uint32_t issuer_hash = hash_issuer_name(*issuer);
  file.editions[issuer_hash] = std::max(
      file.editions[issuer_hash],
      {convert_asn1_time(*X509_CRL_get0_lastUpdate(&list)), ASN1_INTEGER_get(number.get())});
  const STACK_OF(X509_REVOKED)* const entries = X509_CRL_get_REVOKED(&list);
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    const ASN1_INTEGER& serial =
        *X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index));
    file.revoked_ids.push_back(make_certificate_id(issuer_hash, format_serial_number(serial)));
  }
  return {};
}

Result<> add_lists(const std::string& contents, const std::vector<CertificatePointer>& authorities,
                   ClusterTime now, const CrlFile* previous, CrlFile& file) {
  const Result<std::vector<CrlPointer>> lists = parse_lists(contents);
  if (!lists) return lists.error();
  for (std::size_t index = 0; index < lists->size(); ++index) {
    if (const Result<> added = add_list(*(*lists)[index], authorities, now, file); !added)
      return make_error("list {}: {}", index + 1, added.error().message);
  }
  for (std::size_t index = 0; previous != nullptr && index < authorities.size(); ++index) {
    const std::uint32_t issuer = hash_issuer_name(*X509_get_subject_name(authorities[index].get()));
    const auto loaded = previous->editions.find(issuer);
    if (loaded == previous->editions.end() || file.editions[issuer] >= loaded->second) continue;
    return make_error("the list of authority {} is missing or older than the loaded one",
                      index + 1);
  }
  std::ranges::sort(file.revoked_ids);
  file.revoked_ids.shrink_to_fit();
  return {};
}

}  // namespace

Result<std::shared_ptr<const CrlFile>> CrlFile::load(const std::string& path,
                                                     const std::string& authority_path,
                                                     ClusterTime now, const CrlFile* previous) {
  if (path.empty()) return std::shared_ptr<const CrlFile>();
  const Result<std::string> authority_pem = read_text_file(authority_path);
  const auto authorities =
      authority_pem ? parse_certificates(*authority_pem, authority_path) : authority_pem.error();
  if (!authorities) return authorities.error();
  const Result<std::string> contents = read_text_file(path, kMaxCrlFileSize);
  if (!contents) return contents.error();
  const auto file = std::make_shared<CrlFile>();
  const Result<> added = add_lists(*contents, *authorities, now, previous, *file);
  malloc_trim(0);  // OpenSSL has freed several small blocks for each entry.
  if (!added) return make_error("cannot load {}: {}", path, added.error().message);
  return {file};
}

}  // namespace sigedge::net
