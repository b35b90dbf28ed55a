#include "net/crl.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <future>

#include "net/file.h"
#include "net/tls_credentials.h"

namespace sigedge::net {
namespace {

using CrlPointer = OpensslPointer<X509_CRL, X509_CRL_free>;

constexpr std::size_t kMaxCrlFileSize = std::size_t{512} << 20;
constexpr Duration kMaxClockLead = 5min;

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
  const ClusterTime issued_at = convert_asn1_time(*X509_CRL_get0_lastUpdate(&list));
  if (issued_at > now + kMaxClockLead)
    return make_error("it is dated {} s in the future", (issued_at - now) / 1s);
  std::string key = fmt::format("{:08x}", issuer_hash);
  if (scope) {
    const ASN1_OCTET_STRING* const data = X509_EXTENSION_get_data(X509_CRL_get_ext(
        &list, X509_CRL_get_ext_by_NID(&list, NID_issuing_distribution_point, -1)));
    key += encode_hex(ByteView(ASN1_STRING_get0_data(data), ASN1_STRING_length(data)));
  }
  file.revisions[key] =
      std::max(file.revisions[key], fmt::format("{:020}.{:020}", issued_at.time_since_epoch() / 1s,
                                                ASN1_INTEGER_get(number.get())));
  const STACK_OF(X509_REVOKED)* const entries = X509_CRL_get_REVOKED(&list);
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    const ASN1_INTEGER& serial =
        *X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index));
    file.revoked_ids.push_back(make_certificate_id(issuer_hash, format_serial_number(serial)));
  }
  return {};
}

Result<> add_lists(const std::string& contents, const std::vector<CertificatePointer>& authorities,
                   ClusterTime now, const CrlFile::Revisions& previous, CrlFile& file) {
  const Result<std::vector<CrlPointer>> lists = parse_lists(contents);
  if (!lists) return lists.error();
  for (std::size_t index = 0; index < lists->size(); ++index) {
    if (const Result<> added = add_list(*(*lists)[index], authorities, now, file); !added)
      return make_error("list {}: {}", index + 1, added.error().message);
  }
  for (std::size_t index = 0; index < authorities.size(); ++index) {
    const std::string issuer =
        fmt::format("{:08x}", hash_issuer_name(*X509_get_subject_name(authorities[index].get())));
    for (const auto& [key, revision] : previous) {
      // A list without a scope succeeds all of its issuer's.
      const auto list = file.revisions.find(file.revisions.contains(key) ? key : issuer);
      if (!key.starts_with(issuer) || (list != file.revisions.end() && list->second >= revision))
        continue;
      return make_error(
          "a list of authority {} is missing or older than in state_directory/phone-crl",
          index + 1);
    }
  }
  std::ranges::sort(file.revoked_ids);
  file.revoked_ids.shrink_to_fit();
  return {};
}

}  // namespace

Result<std::shared_ptr<const CrlFile>> CrlFile::load(const std::string& path,
                                                     const std::string& authority_path,
                                                     ClusterTime now,
                                                     const CrlFile::Revisions& previous) {
  const Result<std::string> authority_pem = read_text_file(authority_path);
  const auto authorities =
      authority_pem ? parse_certificates(*authority_pem, authority_path) : authority_pem.error();
  if (!authorities) return authorities.error();
  const Result<std::string> contents = read_text_file(path, kMaxCrlFileSize);
  if (!contents) return contents.error();
  const auto file = std::make_shared<CrlFile>();
  // OpenSSL allocates about 150 bytes per entry, which jemalloc releases when their thread exits.
  const auto parse_file = [&] { return add_lists(*contents, *authorities, now, previous, *file); };
  const Result<> added = std::async(parse_file).get();
  if (!added) return make_error("cannot load {}: {}", path, added.error().message);
  return {file};
}

}  // namespace sigedge::net
