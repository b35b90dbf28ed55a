#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "control/etcd/records.h"
#include "net/crl.h"
#include "net/event_loop.h"
#include "protocol/records/partition_map.h"
#include "service/metrics.h"
#include "service/node_config.h"

namespace sigedge::service {
class Node;
}  // namespace sigedge::service

namespace sigedge::control {

struct RecordPeer;

// Answers a request of a record protocol. It is thread-safe, and replies on the client's loop.
using RecordServer = std::function<void(const RecordPeer& peer, std::string_view alpn,
                                        ByteView request, std::function<void(Bytes)> send_reply)>;

// In `state_directory`, from a request of `sigedge drain` until the node's next start.
inline constexpr const char* kDrainedFileName = "drained";
inline constexpr const char* kMapVersionMetric = "sigedge_control_map_version";

// Loads `tls.phone_crl` as net::CrlFile::load() does, against the revisions in `state_directory`.
// Returns null if `path` is empty.
Result<std::shared_ptr<const net::CrlFile>> load_phone_crl(const service::NodeConfig& config,
                                                           const std::string& path,
                                                           const std::string& authority_path);

template <typename View>
using ViewCallback = std::function<void(std::shared_ptr<const View>)>;

// A node's connection to the control plane. It follows the rules in net/event_loop.h,
// fails over between etcd members, and retries for as long as it exists.
//
// Each watch_...() method may be called once. Its callback receives an immutable view once etcd has
// answered, and again after changes, which are coalesced. While etcd is down it is not invoked, so
// the last view stays in force. If etcd is silent for the first second, a proxy receives the views
// that its previous process saved in `state_directory`.
class ControlClient {
 public:
  // Excludes nodes from `tls_context` as the administrator's records say.
  ControlClient(net::EventLoop& loop, const service::NodeConfig& config,
                const std::shared_ptr<net::TlsContext>& tls_context);
  ControlClient(const ControlClient&) = delete;
  ControlClient& operator=(const ControlClient&) = delete;
  ~ControlClient();

  // Increments the generation counter. The first generation is 1. An etcd restore can repeat one.
  void allocate_generation(std::function<void(std::uint32_t generation)> callback);

  // Registers this node under a lease, or updates its registration. It is written again after a
  // lease expiry or an etcd restore.
  void register_member(Member member);
  // Removes the registration from every view at once. Invokes `callback` within 1 s, even if etcd
  // is down.
  void unregister_member(net::Task callback);
  // Whether etcd has stored the registration at least once.
  [[nodiscard]] bool has_registered() const;
  // Whether etcd answers, and accepts writes.
  [[nodiscard]] bool is_connected() const;
  // Adds metrics, and exchanges records with commands and other cells. `node` must have the same
  // loop, and outlive the client.
  void serve_admin_port(service::Node& node);

  // Members are ordered by name. One whose lease expired stays for half of `lease_ttl`, so that it
  // can register again, or for six times `lease_ttl` if most leases expired. Expiry alone never
  // empties a view.
  void watch_proxies(ViewCallback<std::vector<ProxyMember>> callback);
  void watch_gateways(ViewCallback<std::vector<GatewayMember>> callback);
  void watch_listeners(ViewCallback<std::vector<ListenerMember>> callback);

  // These two views never go back to an older state. Revocations come from commands and the stores,
  // not from etcd. Except on a gateway, their first view waits until they are current.
  void watch_revocations(ViewCallback<Revocations> callback);
  // The views of revocations also have `crl`, which may be null.
  void set_phone_crl(std::shared_ptr<const net::CrlFile> crl);
  // As net::CrlFile::load(). An error changes nothing.
  Result<> reload_phone_crl(const std::string& path, const std::string& authority_path);
  // The view is null if no map has been written yet.
  void watch_partition_map(ViewCallback<PartitionMap> callback);

  // Compare-and-swap: writes `map` if there is no map or the stored version is less than
  // `map.version`. Makes one attempt; after an error, the watch shows the outcome.
  void write_partition_map(const PartitionMap& map, std::function<void(Result<>)> callback);
  // Returns the bounds of the maps that stores send, or null without `admin_public_key`. The
  // callback of watch_partition_map() also runs when they change.
  [[nodiscard]] std::shared_ptr<const StoreList> get_store_list() const;
  // For stores: checks `map` against get_store_list().
  Result<> check_offered_map(const PartitionMap& map);
  // For stores: `stores` supply the administrator's records until a partition map is known.
  void set_record_sources(std::vector<StoreNode> stores);
  // For stores: as AdminRecordWatch::knows_exclusions().
  [[nodiscard]] bool knows_exclusions() const;
  // For a store's channels with kRecordAlpn.
  [[nodiscard]] RecordServer get_record_server() const;

  // Invokes `callback` when `sigedge drain` names this node, after deleting the request.
  void watch_drain_request(net::Task callback);

 private:
  struct State;

  void add_metrics(service::MetricsRegistry& metrics);

  std::shared_ptr<State> state_;
};

}  // namespace sigedge::control
