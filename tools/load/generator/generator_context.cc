#include "load/generator/generator_context.h"

#include <unistd.h>

#include <algorithm>
#include <thread>

#include "cluster/plan/certificates.h"
#include "net/file.h"
#include "service/key_ring_file.h"

namespace sigedge::load {
namespace {

constexpr std::size_t kPhonesPerThread = 500'000;
constexpr std::size_t kMessagesPerThreadPerS = 30'000;
constexpr std::size_t kMaxDefaultPhoneThreadCount = 12;
constexpr std::size_t kHandshakesPerGeneratorThread = 48;
constexpr std::size_t kHandshakesPerProxyThread = 128;

// Every shard must choose the same phone thread count, so that does not depend on the machine.
void apply_generator_defaults(Scenario& scenario, std::size_t shard_count) {
  const auto set_default = [](std::size_t& value, std::size_t default_value) {
    if (value == 0) value = std::max<std::size_t>(default_value, 1);
  };
  const std::size_t phone_count = scenario.phones.count / shard_count;
  const auto [uplink_rate, downlink_rate] = scenario.traffic.rates_per_s.values;
  const auto message_rate = static_cast<std::size_t>((uplink_rate + downlink_rate) / shard_count);

  GeneratorSettings& settings = scenario.generator;
  set_default(settings.phone_thread_count,
              std::min(1 + phone_count / kPhonesPerThread + message_rate / kMessagesPerThreadPerS,
                       kMaxDefaultPhoneThreadCount));
  settings.phone_thread_count = std::min(settings.phone_thread_count, phone_count);
  set_default(settings.core_thread_count, settings.phone_thread_count / 3);
  set_default(settings.handshake_thread_count, std::thread::hardware_concurrency() / 2);
  // More concurrency than the proxies' threads can use would only cause refusals.
  const std::size_t proxy_thread_count = scenario.topology.get_cell_count() *
                                         scenario.cluster.initial_node_counts[Role::kProxy] *
                                         scenario.cluster.handshake_thread_count;
  set_default(settings.connect_concurrency,
              std::min(kHandshakesPerGeneratorThread * settings.handshake_thread_count,
                       kHandshakesPerProxyThread * proxy_thread_count / shard_count));
}

std::ptrdiff_t count_available_descriptors(const Scenario& scenario) {
  // For the core's connections, event loops and files.
  constexpr std::size_t kReservedDescriptorCount = 256;
  constexpr std::size_t kDescriptorsPerThread = 2 * kMaxPhoneSocketCount;
  std::size_t reserved_count =
      kReservedDescriptorCount + kDescriptorsPerThread * scenario.generator.phone_thread_count;
  for (const Event& event : scenario.events) {
    if (event.action == Action::kStallConnections || event.action == Action::kStreamReplay)
      reserved_count += event.count;
  }
  if (scenario.listener_phones) reserved_count += scenario.listener_phones->count;
  return std::max<std::ptrdiff_t>(sysconf(_SC_OPEN_MAX) - reserved_count, 0);
}

Result<PhoneCredentials> issue_phone_credentials(const cluster::Plan& plan) {
  const auto authority = cluster::Authority::load(plan.get_credential_path("phone-ca"));
  if (!authority) return authority.error();
  const auto node_authority_pem = net::read_text_file(plan.get_credential_path("node-ca.crt"));
  if (!node_authority_pem) return node_authority_pem.error();

  const auto credential =
      authority->issue_credential(cluster::make_phone_profile("sip:phone@load.test"));
  if (!credential) return credential.error();
  const auto tls_context = net::TlsContext::parse(
      {credential->certificate_pem, credential->private_key_pem, *node_authority_pem});
  if (!tls_context) return tls_context.error();
  return PhoneCredentials{*tls_context, authority->get_credential().private_key_pem};
}

}  // namespace

IpAddress AddressPool::get_address(std::size_t index) const {
  IpAddress address = first;
  const MutableByteView suffix = MutableByteView(address.bytes).last(4);
  ByteWriter(suffix).write_u32(ByteReader(suffix).read_u32() + index % size);
  return address;
}

Lane GeneratorContext::get_lane(std::size_t thread_index) const {
  return {thread_index * shard.get_count() + shard.index,
          scenario.generator.phone_thread_count * shard.get_count()};
}

std::optional<std::uint16_t> GeneratorContext::find_proxy_index(
    const SocketAddress& address) const {
  const auto entry = proxy_indexes.find(address);
  return entry == proxy_indexes.end() ? std::nullopt : std::optional(entry->second);
}

Result<GeneratorContext> make_generator_context(const Scenario& scenario, const cluster::Plan& plan,
                                                ShardLayout shard) {
  if (scenario.phones.count < shard.get_count()) {
    return make_error("phones.count is {}, expected at least the shard count ({})",
                      scenario.phones.count, shard.get_count());
  }
  GeneratorContext context{
      .scenario = scenario, .shard = std::move(shard), .service_name = plan.options.service_name};
  apply_generator_defaults(context.scenario, context.shard.get_count());
  context.descriptors =
      std::make_unique<std::counting_semaphore<>>(count_available_descriptors(context.scenario));

  for (const cluster::Node& node : plan.nodes) {
    if (node.role == Role::kGateway) context.gateway_addresses.push_back(node.address);
    if (node.role == Role::kListener) context.listeners.push_back(node);
    if (node.role != Role::kProxy) continue;
    context.proxy_addresses.push_back(node.address);
    if (!node.is_spare) context.client_options.proxy_addresses.push_back(node.address);
    context.proxy_indexes[node.address] = node.index;
  }
  context.gateway_preference_ends =
      std::make_unique<std::vector<std::atomic<MonotonicTime>>>(context.gateway_addresses.size());
  for (auto& preference_end : *context.gateway_preference_ends) preference_end = kNoDeadline;

  const auto key_ring = service::load_key_ring(plan.get_credential_path(cluster::kKeyRingFileName));
  if (!key_ring) return key_ring.error();
  context.key_ring = *key_ring;
  Result<PhoneCredentials> credentials = issue_phone_credentials(plan);
  if (!credentials) return credentials.error();
  context.phone_credentials = *std::move(credentials);
  return context;
}

}  // namespace sigedge::load
