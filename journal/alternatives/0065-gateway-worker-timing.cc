// Prints the CPU time per message of one saturated gateway worker, kernel included. Scripted
// proxies and a scripted core use real TLS and TCP on loopback, and alternate with it on one
// thread. 0065-build-variants.sh builds it.
//
// Usage: PROGRAM CLUSTER_DIRECTORY/credentials PHONE_COUNT TRUNK_COUNT
#include <deque>
#include <numeric>
#include <random>

#include "gateway/worker.h"
#include "load/test_message.h"
#include "sip/tokens.h"

using namespace sigedge;

double read_thread_cpu_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

int main(int, char** arguments) {
  constexpr std::size_t kBatchSize = 50, kMessageCount = 200'000;  // In each direction.
  const std::string directory = arguments[1];
  const std::size_t phone_count = std::stoul(arguments[2]), trunk_count = std::stoul(arguments[3]);
  const auto get_tls_files = [&](const std::string& name) {
    return net::TlsFiles{directory + name + ".crt", directory + name + ".key",
                         directory + "/node-ca.crt"};
  };
  const SocketAddress any_port{*parse_ip_address("127.0.0.1"), 0};
  net::EventLoop worker_loop, peer_loop;

  std::optional<net::TcpStream> core;
  const auto core_listener = *net::TcpListener::listen(
      peer_loop, any_port, [&](net::FileDescriptor socket, const SocketAddress&) {
        core.emplace(peer_loop, std::move(socket),
                     net::TcpStreamCallbacks{.on_data = [](ByteView data) { return data.size(); }});
      });
  const gateway::GatewayConfig config{.node = {.role = net::NodeRole::kGateway,
                                               .name = "gateway:0",
                                               .admin_address = any_port,
                                               .log_level = service::LogLevel::kError,
                                               .key_ring_path = directory + "/cluster-keys.toml",
                                               .tls = get_tls_files("/gateway-0")},
                                      .sip = {"127.0.0.1:5060"},
                                      .core_address = core_listener->get_local_address()};
  const auto node = *service::Node::create(config.node);
  gateway::WorkerContext context{config, *node};
  net::FileDescriptor trunk_listener = *net::listen_tcp_socket(any_port);
  const SocketAddress trunk_address = net::get_local_address(trunk_listener);
  context.workers.push_back(
      std::make_unique<gateway::Worker>(worker_loop, context, 0, std::move(trunk_listener),
                                        *sip_transport::bind_sip_socket(any_port)));

  std::vector<EndpointId> endpoints;
  for (std::size_t index = 0; index < phone_count; ++index) {
    endpoints.push_back(make_endpoint_id(std::to_string(index), {}));
  }
  struct DelayedAck {
    std::size_t trunk_index;
    EndpointId endpoint;
    MessageId message_id;
  };
  std::deque<DelayedAck> delayed_acks;
  std::size_t uplink_count = 0, downlink_count = 0, status_count = 0;
  std::deque<net::MessageChannel> trunks;
  const net::ChannelOptions options{*net::TlsContext::load(get_tls_files("/proxy-0")),
                                    {net::NodeRole::kGateway},
                                    std::string(kTrunkAlpn)};
  for (std::size_t index = 0; index < trunk_count; ++index) {
    const auto handle_message = [&, index](ByteView bytes) {
      const TrunkMessage message = *decode_trunk_message(bytes);
      const auto* relayed = std::get_if<RelayedFrame>(&message);
      if (relayed == nullptr) return void(++status_count);
      ByteReader reader(relayed->frame);
      const FrameList frames = read_frames(reader);
      const auto* fragment = find_frame<FragmentFrame>(frames);
      ++(fragment != nullptr ? downlink_count : uplink_count);
      if (fragment) delayed_acks.push_back({index, relayed->endpoint, fragment->message_id});
    };
    trunks.emplace_back(peer_loop, trunk_address, options,
                        net::ChannelCallbacks{.on_message = handle_message});
  }
  TrunkMessageBuffer buffer, frame_buffer;
  const auto send_frame = [&](std::size_t index, const EndpointId& endpoint, const Frame& frame) {
    ByteWriter writer(frame_buffer);
    write_frame(writer, frame);
    trunks[index].send_message(encode_trunk_message(
        RelayedFrame{endpoint, "sip:phone-123456@load.test", writer.get_written()}, buffer));
  };
  net::Timer heartbeat_timer(peer_loop, [&] {
    for (std::size_t index = 0; index < trunk_count; ++index) {
      trunks[index].send_message(
          encode_trunk_message(ProxyStatus{make_proxy_id(std::to_string(index)), 0, 1,
                                           net::read_wall_time(), std::to_string(index % 3)},
                               buffer));
    }
  });
  heartbeat_timer.start_periodic(300ms);
  while (status_count < 2 * trunk_count) worker_loop.run_once(1ms), peer_loop.run_once();

  std::mt19937_64 random;
  const Bytes uplink = load::make_test_message({{}, "sip:phone-123456@load.test", "phone"}, 800);
  std::vector<double> iteration_times_us;
  for (std::uint64_t number = 1; number <= kMessageCount; ++number) {
    send_frame(random() % trunk_count, endpoints[random() % phone_count],
               FragmentFrame{{1, number}, net::read_wall_time() + kSendTimeout, 0, 1, uplink});
    const std::string token =
        sip::make_endpoint_token(*node->get_key_ring(), endpoints[random() % phone_count]);
    core->write(load::make_test_message(
        {{0, number}, "sip:core@load.test", "core", "sip:" + token + "@127.0.0.1;lr"}, 800));
    if (number % kBatchSize != 0) continue;
    for (; delayed_acks.size() > 1000; delayed_acks.pop_front()) {
      const DelayedAck& ack = delayed_acks.front();
      send_frame(ack.trunk_index, ack.endpoint, AckFrame{ack.message_id});
    }
    peer_loop.run_once();
    const double start_us = read_thread_cpu_us();
    worker_loop.run_once();
    iteration_times_us.push_back(read_thread_cpu_us() - start_us);
  }
  std::ranges::sort(iteration_times_us);
  const double total_us = std::reduce(iteration_times_us.begin(), iteration_times_us.end());
  fmt::print(
      "us per message: mean {:.2f}, p10 {:.2f}; longest iteration {:.1f} ms; {} + {} relayed\n",
      total_us / (2 * kMessageCount),
      iteration_times_us[iteration_times_us.size() / 10] / (2 * kBatchSize),
      iteration_times_us.back() / 1e3, uplink_count, downlink_count);
}
