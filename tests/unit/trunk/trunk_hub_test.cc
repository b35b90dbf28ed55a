#include "trunk/trunk_hub.h"

#include <gmock/gmock.h>

#include <future>
#include <set>

#include "proxy/gateways/trunk_connector.h"
#include "support/certificate_directory.h"
#include "trunk/trunk_acceptor.h"

namespace sigedge::trunk {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

const SocketAddress kAnyPort = *parse_socket_address("127.0.0.1:0");

struct RecordingWorker {
  RecordingWorker(net::EventLoop& loop, TrunkHubs& hubs, std::size_t index)
      : trunks(loop, hubs, index,
               {.on_open = [this](TrunkId id, const auto&) { open_ids.insert(id); },
                .on_message =
                    [this](TrunkId id, ByteView message) {
                      messages.emplace_back(get_peer_index(id), to_string_view(message));
                    },
                .on_close = [this](TrunkId id) { open_ids.erase(id); }}) {}

  void send_to_all(std::string_view message) {
    for (const TrunkId id : open_ids) EXPECT_TRUE(trunks.send_message(id, to_byte_view(message)));
  }

  std::set<TrunkId> open_ids;
  std::vector<std::pair<std::size_t, std::string>> messages;  // With the index of the sender.
  WorkerTrunks trunks;
};

// All workers run on `loop`, and the hub on its own thread if there are several.
struct Process {
  Process(net::EventLoop& loop, std::size_t worker_count, std::size_t hub_count = 1)
      : hubs(hub_count, worker_count, loop, metrics) {
    for (std::size_t index = 0; index < worker_count; ++index)
      workers.emplace_back(loop, hubs, index);
  }
  ~Process() { hubs.stop_threads(); }

  [[nodiscard]] bool has_trunks(std::size_t count) const {
    return std::ranges::all_of(
        workers, [&](const RecordingWorker& worker) { return worker.open_ids.size() == count; });
  }

  service::MetricsRegistry metrics;
  TrunkHubs hubs;
  TrunkHub& hub = hubs.get_hub(0);
  std::deque<RecordingWorker> workers;
  std::optional<TrunkAcceptor> acceptor;
  std::optional<proxy::TrunkConnector> connector;
};

class TrunkHubTest : public testing::Test {
 protected:
  std::vector<net::FileDescriptor> listen_on_ports(std::size_t count) {
    std::vector<net::FileDescriptor> sockets;
    for (std::size_t index = 0; index < count; ++index) {
      sockets.push_back(*net::listen_tcp_socket(kAnyPort));
      addresses_.emplace(net::get_local_address(sockets.back()), "gateway:0");
    }
    std::ranges::sort(sockets, {},
                      [](const auto& socket) { return net::get_local_address(socket); });
    return sockets;
  }

  void start_gateway(net::EventLoop& loop, std::size_t worker_count) {
    gateway_.emplace(loop, worker_count, worker_count);
    gateway_->hub.get_loop().post(
        [this, sockets = std::make_shared<std::vector<net::FileDescriptor>>(
                   listen_on_ports(worker_count))] {
          gateway_->acceptor.emplace(gateway_->hubs, gateway_context_, std::move(*sockets));
        });
  }

  void start_proxy(std::size_t worker_count) {
    proxy_.emplace(loop_, worker_count);
    proxy_->connector.emplace(proxy_->hub, proxy_context_);
    for (std::size_t index = 0; index < worker_count; ++index) {
      proxy_->connector->set_gateways(index, addresses_);
    }
  }

  void connect_processes(std::size_t proxy_worker_count, std::size_t gateway_worker_count) {
    start_gateway(loop_, gateway_worker_count);
    start_proxy(proxy_worker_count);
    wait_until([&] {
      return proxy_->has_trunks(gateway_worker_count) && gateway_->has_trunks(proxy_worker_count);
    });
  }

  void wait_until(const std::function<bool()>& condition) {
    const MonotonicTime deadline = net::read_monotonic_time() + 20s;
    while (!loop_.run_until(condition, 10ms)) {
      if (net::read_monotonic_time() > deadline) throw std::runtime_error("timeout after 20 s");
    }
  }

  test::CertificateDirectory certificates_;
  std::shared_ptr<const net::TlsContext> gateway_context_ =
      certificates_.create_node_context(net::NodeRole::kGateway);
  std::shared_ptr<const net::TlsContext> proxy_context_ =
      certificates_.create_node_context(net::NodeRole::kProxy);
  net::EventLoop loop_;
  net::EventLoop stalled_loop_;
  proxy::TrunkAddresses addresses_;
  std::optional<Process> gateway_;
  std::optional<Process> proxy_;
};

TEST_F(TrunkHubTest, JoinsEachPairOfWorkersThroughOneConnection) {
  connect_processes(3, 2);
  for (std::size_t index = 0; index < 3; ++index)
    proxy_->workers[index].send_to_all(std::to_string(index));
  RecordingWorker& sender = gateway_->workers[1];
  sender.trunks.send_message(*sender.open_ids.rbegin(), to_byte_view("reply"));
  wait_until([&] {
    return gateway_->workers[0].messages.size() + sender.messages.size() == 6 &&
           !proxy_->workers[2].messages.empty() && !gateway_->hub.list_samples().empty();
  });
  for (const RecordingWorker& worker : gateway_->workers) {
    EXPECT_THAT(worker.messages,
                UnorderedElementsAre(std::pair(0, "0"), std::pair(1, "1"), std::pair(2, "2")));
  }
  EXPECT_THAT(proxy_->workers[2].messages, ElementsAre(std::pair(1, "reply")));
  EXPECT_TRUE(proxy_->workers[0].messages.empty());
  EXPECT_EQ(gateway_->hub.list_samples().size(), 1);
}

TEST_F(TrunkHubTest, DividesTheConnectionsAmongTheHubs) {
  connect_processes(1, 2);
  Process other_proxy(loop_, 1);
  other_proxy.connector.emplace(other_proxy.hub, proxy_context_).set_gateways(0, addresses_);
  wait_until([&] {
    return gateway_->has_trunks(2) && gateway_->hub.list_samples().size() == 1 &&
           gateway_->hubs.get_hub(1).list_samples().size() == 1;
  });
  gateway_->workers[0].send_to_all("message");
  wait_until([&] {
    return proxy_->workers[0].messages.size() == 1 && other_proxy.workers[0].messages.size() == 1;
  });
}

TEST_F(TrunkHubTest, ReopensAllTrunksAfterOneWorkerClosesOne) {
  connect_processes(2, 1);
  RecordingWorker& worker = proxy_->workers[1];
  const TrunkId closed_id = *worker.open_ids.begin();
  const TrunkId other_id = *gateway_->workers[0].open_ids.begin();
  worker.trunks.close_trunk(closed_id);
  EXPECT_FALSE(worker.trunks.send_message(closed_id, to_byte_view("late")));
  // It gets no on_close for `closed_id`.
  wait_until([&] { return worker.open_ids.size() == 2 && gateway_->has_trunks(2); });
  EXPECT_FALSE(gateway_->workers[0].open_ids.contains(other_id));
  EXPECT_EQ(proxy_->workers[0].open_ids.size(), 1);
}

TEST_F(TrunkHubTest, KeepsTheBacklogOfAStalledWorkerAtItsSenderAndLosesNothing) {
  start_gateway(stalled_loop_, 2);
  start_proxy(1);
  wait_until([&] { return proxy_->has_trunks(2); });
  WorkerTrunks& trunks = proxy_->workers[0].trunks;
  const TrunkId trunk_id = *proxy_->workers[0].open_ids.begin();
  const Bytes message(1000);
  std::size_t sent_count = 0;
  for (; trunks.send_message(trunk_id, message); ++sent_count) {
    if (sent_count % 100 == 0) loop_.run_once();
  }
  EXPECT_GT(trunks.get_load(trunk_id).queued_byte_count, kMaxTrunkQueueSize - message.size());
  EXPECT_EQ(trunks.get_load(trunk_id + 1).queued_byte_count, 0);
  EXPECT_LT(gateway_->workers[0].trunks.get_unread_byte_count(), 5 << 20);
  wait_until([&] {
    stalled_loop_.run_once();
    return gateway_->workers[0].messages.size() == sent_count;
  });
  wait_until([&] { return trunks.get_load(trunk_id).queued_byte_count == 0; });
}

TEST_F(TrunkHubTest, ServesAnUnsharedConnectionAtTheWorkerOfItsPort) {
  start_gateway(loop_, 2);
  std::string reply;
  net::ChannelClient client(
      loop_, addresses_.rbegin()->first,
      {.tls_context = proxy_context_,
       .peer_roles = {net::NodeRole::kGateway},
       .alpn = std::string(kUnsharedAlpn)},
      {.on_message = [&](ByteView message) { reply = to_string_view(message); }});
  wait_until([&] { return client.send_message(to_byte_view("request")); });
  RecordingWorker& worker = gateway_->workers[1];
  wait_until([&] { return !worker.messages.empty(); });
  worker.send_to_all("reply");
  wait_until([&] { return !reply.empty(); });
  EXPECT_THAT(worker.messages, ElementsAre(std::pair(0, "request")));
  EXPECT_EQ(reply, "reply");
  EXPECT_TRUE(gateway_->workers[0].open_ids.empty());
}

TEST_F(TrunkHubTest, ConnectsEachPairOfWorkersOnlyUntilTheGatewaySharesConnections) {
  std::multiset<std::string> messages;
  std::deque<net::ChannelServer> servers;
  for (net::FileDescriptor& socket : listen_on_ports(2)) {
    servers.emplace_back(
        loop_, std::move(socket),
        net::ChannelOptions{.tls_context = gateway_context_,
                            .peer_roles = {net::NodeRole::kProxy},
                            .alpn = std::string(kUnsharedAlpn)},
        net::ChannelServerCallbacks{.on_message = [&](net::ChannelId, ByteView message) {
          messages.emplace(to_string_view(message));
        }});
  }
  start_proxy(2);
  wait_until([&] { return proxy_->has_trunks(2); });
  proxy_->workers[0].send_to_all("first");
  proxy_->workers[1].send_to_all("second");
  wait_until([&] { return messages.size() == 4; });
  EXPECT_THAT(messages, ElementsAre("first", "first", "second", "second"));

  servers.clear();
  wait_until([&] { return proxy_->has_trunks(0); });
  std::vector<net::FileDescriptor> sockets;
  sockets.push_back(*net::listen_tcp_socket(addresses_.begin()->first));
  gateway_.emplace(loop_, 1);
  gateway_->acceptor.emplace(gateway_->hubs, gateway_context_, std::move(sockets));
  wait_until([&] {
    return proxy_->has_trunks(1) && gateway_->has_trunks(2) &&
           gateway_->hub.list_samples().size() == 1;
  });
}

}  // namespace
}  // namespace sigedge::trunk
