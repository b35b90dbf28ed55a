// etcd's CPU time while 1,000 of 3,000 proxy leases expire, with each burst policy. See journal
// 0031. It applies to commit c6ae7de; from the repository root, after a release build:
//
//   g++ -std=c++20 -Isrc -Itests journal/alternatives/etcd_watch_fanout.cc -o fanout \
//     build/release/src/{control,service,net,protocol,crypto,base}/*.a \
//     $(pkg-config --libs absl_strings openssl spdlog tomlplusplus) -lhttp_parser && ./fanout
#include <list>

#include "control/prefix_mirror.h"
#include "unit/control/etcd_cluster.h"

using namespace sigedge;
using namespace sigedge::control;

int main() {
  constexpr int kWatcherCount = 40;
  const test::CertificateDirectory directory;
  const test::EtcdCluster etcd(directory, 1);
  etcd.run_command("etcdctl get unrelated");
  net::EventLoop loop;
  EtcdClient client(loop, etcd.get_endpoints(),
                    directory.create_node_context(net::NodeRole::kProxy));

  const auto call_etcd = [&](const EtcdRequest& request) {
    std::optional<EtcdResponse> response;
    client.send_request(request, [&](Result<EtcdResponse> result) { response = *result; });
    loop.run_until([&] { return response.has_value(); }, 1min);
    return *response;
  };
  const auto read_etcd_cpu_ms = [&] {
    clockid_t clock_id;
    timespec time;
    clock_getcpuclockid(etcd.get_process_id(0), &clock_id);
    clock_gettime(clock_id, &time);
    return time.tv_sec * 1000 + time.tv_nsec / 1'000'000;
  };
  const auto make_key = [](int index) { return fmt::format("/sigedge/proxy/proxy:{}", index); };
  const auto write_keys = [&](int first, int end) {
    for (int index = first; index < end; ++index) {
      call_etcd(make_put_request({make_key(index), std::string(190, 'x')}));
    }
  };

  write_keys(1000, 3000);
  using enum PrefixMirror::BurstPolicy;
  for (const auto& [name, watcher_count, policy] :
       {std::tuple("no watcher", 0, kStayConnected),
        std::tuple("stay connected", kWatcherCount, kStayConnected),
        std::tuple("suspend", kWatcherCount, kSuspendOnBurst)}) {
    write_keys(0, 1000);
    const auto start_ms = read_etcd_cpu_ms();
    std::list<PrefixMirror> mirrors;
    const auto wait_for_last_key = [&](bool is_present) {
      for (const PrefixMirror& mirror : mirrors) {
        SIGEDGE_CHECK(loop.run_until(
            [&] { return (mirror.find_entry(make_key(999)) != nullptr) == is_present; }, 5min));
      }
    };
    for (int index = 0; index < watcher_count; ++index) {
      mirrors.emplace_back(client, "/sigedge/proxy/", policy).subscribe([] {});
    }
    wait_for_last_key(true);
    const auto listed_ms = read_etcd_cpu_ms();
    // Like a lease expiry, each deletion has its own revision. They span a third of the TTL.
    for (int index = 0; index < 1000; ++index) {
      call_etcd(make_delete_request(make_key(index)));
      loop.run_until([] { return false; }, 2ms);
    }
    wait_for_last_key(false);
    fmt::print("{}: initial lists {} ms, deletions {} ms\n", name, listed_ms - start_ms,
               read_etcd_cpu_ms() - listed_ms);
  }
}
