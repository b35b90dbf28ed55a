// The part of TlsContext that reads files. The rest, and TlsSession, perform no I/O.

#include "net/file.h"
#include "net/tls_credentials.h"

namespace sigedge::net {

Result<std::shared_ptr<TlsContext>> TlsContext::load(const TlsFiles& files) {
  std::shared_ptr<TlsContext> context(new TlsContext);
  context->files_ = files;
  if (const Result<> result = context->reload(); !result) return result.error();
  return context;
}

Result<> TlsContext::reload(const CandidateCheck& check_candidate) {
  const Result<std::string> certificate = read_text_file(files_.certificate);
  if (!certificate) return certificate.error();
  const Result<std::string> key = read_text_file(files_.key);
  if (!key) return key.error();
  const Result<std::string> authority = read_text_file(files_.authority);
  if (!authority) return authority.error();
  auto credentials = Credentials::parse({*certificate, *key, *authority}, files_);
  if (!credentials) return credentials.error();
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
