#pragma once

#include "control/etcd/prefix_mirror.h"
#include "control/etcd/signed_values.h"
#include "control/etcd/value_file.h"

namespace sigedge::control {

// Tells `tls_context` the latest address that each store with an alias has registered, and saves
// those for a restart without etcd. The administrator signs the alias into the partition map, so a
// process with the store's name on another host receives no connection.
class StoreAddressWatch {
 public:
  // `prefix` is that of the stores' registrations.
  StoreAddressWatch(PrefixMirror& mirror, std::string prefix, StateFiles& files,
                    const ValueVerifier& verifier, std::shared_ptr<net::TlsContext> tls_context);

 private:
  void update_addresses();
  void apply_record(const std::string& encoded);

  const PrefixMirror& mirror_;
  std::string prefix_;
  StateFiles& files_;
  const ValueVerifier& verifier_;
  std::shared_ptr<net::TlsContext> tls_context_;
  NamedValues records_;  // By store name. They have only the StoreRegistration.
};

}  // namespace sigedge::control
