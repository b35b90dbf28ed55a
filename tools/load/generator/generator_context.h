#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <semaphore>

#include "client/client.h"
#include "client/handshake/handshake.h"
#include "crypto/key_ring.h"
#include "load/generator/lane.h"
#include "load/handshakes/certificate_issuer.h"
#include "load/scenario/scenario.h"

namespace sigedge::load {

// Consecutive addresses of this machine.
struct AddressPool {
  IpAddress first;
  std::uint32_t size = 1;

  // `index` wraps around.
  [[nodiscard]] IpAddress get_address(std::size_t index) const;
};

// The part that this process plays in a run. A local run has one shard.
struct ShardLayout {
  std::size_t index = 0;
  std::vector<SocketAddress> core_addresses;  // One for each shard.
  AddressPool phone_addresses;

  [[nodiscard]] std::size_t get_count() const { return core_addresses.size(); }
  [[nodiscard]] const SocketAddress& get_core_address() const { return core_addresses[index]; }
};

// What all threads of a generator share. Thread-safe.
struct GeneratorContext {
  Scenario scenario;  // Its generator settings have no defaults left.
  ShardLayout shard;
  std::string service_name;
  client::ClientOptions client_options;
  std::shared_ptr<const KeyRing> key_ring;
  PhoneCredentials phone_credentials;
  // By node index, including the nodes that are added later.
  std::vector<SocketAddress> proxy_addresses;
  std::vector<SocketAddress> gateway_addresses;
  std::vector<cluster::Node> listeners;
  // By gateway index, according to its probes. It is kNoDeadline before any states a preference.
  std::unique_ptr<std::vector<std::atomic<MonotonicTime>>> gateway_preference_ends;
  absl::flat_hash_map<SocketAddress, std::uint16_t> proxy_indexes;
  // Counts the file descriptors that are left for handshakes and fallback streams.
  std::unique_ptr<std::counting_semaphore<>> descriptors;

  [[nodiscard]] Lane get_lane(std::size_t thread_index) const;
  [[nodiscard]] std::optional<std::uint16_t> find_proxy_index(const SocketAddress& address) const;
};

// Certifies the phones' key with the plan's authority.
Result<GeneratorContext> make_generator_context(const Scenario& scenario, const cluster::Plan& plan,
                                                ShardLayout shard);

}  // namespace sigedge::load
