#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/socket_address.h"
#include "net/certificate.h"

namespace sigedge::net {

// Paths of PEM files.
struct TlsFiles {
  // The holder's certificate, then any intermediates. Empty for a client that has none, and no key.
  std::string certificate;
  std::string key;        // Its unencrypted RSA or ECDSA private key.
  std::string authority;  // The authorities that are trusted to issue peers' certificates.
  std::string node_name;  // Tells peers which node holds a shared certificate.
};

// The contents of the same three files.
struct TlsPem {
  std::string_view certificate;
  std::string_view key;
  std::string_view authority;
};

// Credentials for mutual TLS 1.3, as client or server, without session resumption. Thread-safe.
class TlsContext {
 public:
  static Result<std::shared_ptr<TlsContext>> load(const TlsFiles& files);
  static Result<std::shared_ptr<TlsContext>> parse(const TlsPem& pem);
  // For a client without a certificate.
  static Result<std::shared_ptr<TlsContext>> parse_authority(std::string_view pem);

  // Reads the files given to load() again, for later sessions. On an error, including one from the
  // optional `check_candidate`, which receives the new credentials, nothing changes.
  using CandidateCheck = std::function<Result<>(const TlsContext& candidate)>;
  Result<> reload(const CandidateCheck& check_candidate = {});

  [[nodiscard]] bool has_certificate() const;
  // Describes the holder's own certificate, and is empty without one.
  [[nodiscard]] CertificateInfo get_certificate_info() const;

  // Rejects every node certificate that has one of `names`, which may be patterns, also after
  // reload().
  void exclude_nodes(std::set<std::string> names);
  [[nodiscard]] bool is_excluded(const std::string& name) const;

  // A channel to the node `name` at `alias` then connects to `address`.
  void set_peer_address(std::string name, const SocketAddress& alias, const SocketAddress& address);
  // Returns `address` unless it is a known alias of the node `name`.
  [[nodiscard]] SocketAddress resolve_peer_address(const std::string& name,
                                                   const SocketAddress& address) const;

  // An immutable snapshot, for the implementations in this directory.
  struct Credentials;
  [[nodiscard]] std::shared_ptr<const Credentials> get_credentials() const;

 private:
  TlsContext() = default;
  static Result<std::shared_ptr<TlsContext>> create(
      const Result<std::shared_ptr<Credentials>>& credentials);

  TlsFiles files_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Credentials> credentials_;
  // The alias and the address of each node.
  std::map<std::string, std::pair<SocketAddress, SocketAddress>> peer_addresses_;
};

}  // namespace sigedge::net
