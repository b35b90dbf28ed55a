// The part of TlsContext that reads files. The rest, and TlsSession, perform no I/O.

#include "net/file.h"
#include "net/tls_credentials.h"

namespace sigedge::net {
namespace {

Result<std::shared_ptr<TlsContext::Credentials>> read_credentials(const TlsFiles& files) {
  const Result<std::string> authority = read_text_file(files.authority);
  if (files.certificate.empty() && files.key.empty()) {
    if (!authority) return authority.error();
    return TlsContext::Credentials::parse_authority(*authority, files.authority);
  }
  const Result<std::string> certificate = read_text_file(files.certificate);
  if (!certificate) return certificate.error();
  const Result<std::string> key = read_text_file(files.key);
  if (!key) return key.error();
  if (!authority) return authority.error();
  return TlsContext::Credentials::parse({*certificate, *key, *authority}, files);
}

}  // namespace

Result<std::shared_ptr<TlsContext>> TlsContext::load(const TlsFiles& files) {
  std::shared_ptr<TlsContext> context(new TlsContext);
  context->files_ = files;
  if (const Result<> result = context->reload(); !result) return result.error();
  return context;
}

Result<> TlsContext::reload(const CandidateCheck& check_candidate) {
  auto credentials = read_credentials(files_);
  if (!credentials) return credentials.error();
  (*credentials)->node_name = files_.node_name;
  if (check_candidate) {
    TlsContext candidate;
    candidate.credentials_ = *credentials;
    if (Result<> result = check_candidate(candidate); !result) return result;
  }
  const std::lock_guard lock(mutex_);
  if (credentials_) (*credentials)->excluded_names = credentials_->excluded_names;
  credentials_ = *std::move(credentials);
  return {};
}

}  // namespace sigedge::net
