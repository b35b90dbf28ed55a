#pragma once

#include "control/etcd/etcd_client.h"
#include "net/loop_thread.h"
#include "service/node_config.h"

namespace sigedge::control {

// Resolves the host names of control.endpoints periodically, on its own thread, for `client`.
// Create and destroy it on the loop of `client`.
class EndpointResolver {
 public:
  EndpointResolver(EtcdClient& client, service::AddressesByName endpoints_by_name);
  ~EndpointResolver() { thread_.stop(); }

 private:
  void resolve_names();

  EtcdClient& client_;
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
  service::AddressesByName endpoints_by_name_;  // Used on `thread_`.
  net::LoopThread thread_{"etcd-resolver"};
  net::Timer timer_{thread_.get_loop(), [this] { resolve_names(); }};
};

}  // namespace sigedge::control
