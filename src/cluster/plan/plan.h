// A cluster's nodes, credentials and configuration files, in one relocatable directory:
//
//   plan.json  agent.toml  config/proxy-0.toml ...
//   credentials/{node-ca,phone-ca,admin,phone,proxy-0,...}.{crt,key}
//   credentials/{cluster-keys,cluster-keys.proxy,cluster-keys.gateway,admin-signing-key}.toml
//   data/store-0/ ...  logs/proxy-0.log ...  cluster.json      (written when the cluster runs)
//
// A plan with cells also has cells.toml, and credentials/cell-1-keys.toml and so on. Node names are
// unique across its cells.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/socket_address.h"
#include "base/time.h"
#include "crypto/signature.h"
#include "net/certificate.h"
#include "net/file_descriptor.h"
#include "protocol/routing/cell_map.h"
#include "protocol/transport.h"

namespace sigedge::cluster {

// kControl is an etcd member. No node has kAdmin.
using Role = net::NodeRole;

Result<Role> parse_role(std::string_view name);
std::string make_node_name(Role role, std::size_t index);

struct Host {
  std::string name;
  IpAddress ip;  // With `dns_name`, its alias (net/address_alias.h).
  // The host runs `node_names`, and its share of `roles`. If both are empty, it may run any node.
  std::vector<Role> roles;
  std::vector<std::string> node_names;
  std::vector<IpAddress> public_ips;      // Of a one-to-one NAT. Its proxies advertise them.
  std::optional<std::size_t> zone_index;  // If empty, its index in the plan decides.
  std::string dns_name;                   // If not empty, the host's address can change.
  CellId cell_id{};                       // `roles` applies to the nodes of this cell.

  [[nodiscard]] std::string format_address() const;
};

// Parses NAME[=ADDRESS][@PUBLIC_IP...][/TARGET+TARGET...], where TARGET is ROLE, ROLE:INDEX or
// cell:ID. Resolves NAME if there is no ADDRESS, unless one of `known_hosts` has that name. An
// ADDRESS that is not an IP address becomes `dns_name`.
Result<Host> resolve_host(std::string_view text, const std::vector<Host>& known_hosts = {});

inline constexpr std::uint16_t kDefaultBasePort = 7400;

struct RoleOptions {
  std::size_t count = 1;
  // Nodes with the next indexes. They are configured, but not started or in the partition map.
  std::size_t spare_count = 0;
  std::size_t worker_count = 0;  // With 0, each node derives it from its share of the host's CPUs.
};

struct CellOptions {
  CellId id{};  // Its index in PlanOptions::cells.
  std::string name;
  std::string region;
  std::uint16_t weight = Cell().weight;
  std::optional<CellId> partner;
  std::vector<std::string> core_addresses;  // Of its gateways. The default is the plan's.
  std::size_t initial_store_count = 0;      // Set when its nodes are assigned.
  bool is_joining = false;                  // Its weight and partner are not yet in force.
  bool is_removed = false;                  // Its nodes are then spares, and its ID stays unused.
};

struct PlanOptions {
  // Empty means a single cell that has no cell map. The counts below are those of each cell.
  std::vector<CellOptions> cells;
  RoleOptions proxies{.count = 3};
  RoleOptions stores{.count = 3};
  RoleOptions gateways;
  RoleOptions listeners{.count = 0};
  std::size_t control_count = 1;
  // A cell's node i of each role, and its host i, are in zone i % zone_count. A node runs on a host
  // of its zone if one accepts its role, and otherwise on any that does.
  std::size_t zone_count = 3;

  // Empty means one host, "localhost", with the loopback address.
  std::vector<Host> hosts;
  bool use_ipv6 = false;  // Without `hosts`: ::1 instead of 127.0.0.1.
  // Without `hosts`: each node listens on its own address in 127.0.0.0/8.
  bool use_distinct_ips = false;
  // The first of each host's consecutive ports. 0 selects free ports of this machine.
  std::uint16_t base_port = 0;

  std::string service_name = "edge.sigedge.test";
  // HOST:PORT of each member; gateways resolve them. create_plan() adds those of `cells`.
  std::vector<std::string> core_addresses;
  Transport core_transport = Transport::kTcp;
  bool core_uses_tls = false;  // Requires TCP.
  // HOST[:PORT] that names all gateways in SIP headers. Empty means the address of gateway:0.
  std::string gateway_name;
  bool standby_keepalive = true;
  std::optional<Duration> keepalive_interval;
  std::optional<Duration> flow_lifetime;
  // Each is TARGET.KEY=VALUE. TARGET is a role, a node name or "agent"; KEY is a dotted TOML key
  // and VALUE a TOML value: "proxy:1.log_level=\"debug\"". For control, KEY is an etcd flag.
  std::vector<std::string> overrides;
};

struct Node {
  std::string name;  // ROLE:INDEX; also its name in etcd and in the partition map.
  Role role = Role::kProxy;
  std::size_t index = 0;
  CellId cell_id{};
  std::size_t zone_index = 0;
  std::string host_name;
  bool is_spare = false;
  bool is_excluded = false;          // By `sigedge exclude`. It is then a spare for ever.
  bool is_joining = false;           // Added, and not yet seen ready by `sigedge add`.
  bool has_entered_map = false;      // `sigedge add` has put this store into the partition map.
  std::size_t activation_count = 0;  // Raised by `add` and `drain`; a node starts once for each.
  // A proxy's UDP and handshake port, a gateway's or listener's SIP port, a store's or etcd's
  // client port.
  SocketAddress address;
  SocketAddress admin_address;
  // An etcd member's peer port, the first of a gateway's trunk ports, or a listener's WSS port.
  SocketAddress peer_address;
  // A gateway's port for the gateways of other cells, in a plan that has cells.
  std::optional<SocketAddress> cell_address;
  // Of its host. The addresses are then as of the latest resolve_dns_names().
  std::string dns_name;
  std::string zone_name;  // Only of a running node that the plan lacks.

  // Returns one of its addresses as HOST:PORT, with `dns_name` if there is one.
  [[nodiscard]] std::string format_address(const SocketAddress& own_address) const;
  [[nodiscard]] bool has_unresolved_name() const;
  // Returns a count above every earlier one of this node, in any copy of the plan.
  [[nodiscard]] std::size_t make_next_activation_count() const;
  [[nodiscard]] std::string get_zone_name() const;
  // Returns ROLE-INDEX, which names the node's files.
  [[nodiscard]] std::string get_file_stem() const;
};

inline constexpr std::string_view kKeyRingFileName = "cluster-keys.toml";
inline constexpr std::string_view kSigningKeyFileName = "admin-signing-key.toml";
inline constexpr std::string_view kAdminRecordFileName = "admin-records";
inline constexpr std::string_view kNodeRevocationListFileName = "node-ca.crl";

class PortReservation;

struct Plan {
  std::filesystem::path directory;  // Absolute.
  PlanOptions options;
  std::vector<Node> nodes;
  // A plan of release 0.1.0 lacks these two until upgrade_plan().
  std::string cluster_id;
  std::optional<PublicKey> admin_public_key;
  // Keeps other clusters on this machine off the free ports while any copy of the plan exists.
  std::shared_ptr<PortReservation> port_reservation;

  [[nodiscard]] bool has_cells() const { return !options.cells.empty(); }
  [[nodiscard]] bool is_cell_removed(CellId id) const {
    return has_cells() && get_cell(id).is_removed;
  }
  // Both require has_cells().
  [[nodiscard]] const CellOptions& get_cell(CellId id) const;
  [[nodiscard]] CellOptions& get_cell(CellId id);
  // `name` is a cell's name or ID. Removed cells are not found.
  [[nodiscard]] Result<CellId> find_cell(std::string_view name) const;
  // Returns `text`, after the cell's name if the plan has cells.
  [[nodiscard]] std::string label_text(CellId id, const std::string& text) const;
  // Returns the cells of `nodes` that are not removed.
  [[nodiscard]] std::vector<CellId> list_cell_ids() const;
  // Returns a copy with only the nodes of that cell, as operations on a running cluster need it.
  [[nodiscard]] Plan select_cell(CellId id) const;
  [[nodiscard]] std::vector<Plan> list_cell_plans() const;
  // Returns the cell of a plan that has the nodes of only one.
  [[nodiscard]] CellId get_cell_id() const {
    return nodes.empty() ? CellId{} : nodes.front().cell_id;
  }
  // Returns the number of earlier nodes with the role and the cell of `node`.
  [[nodiscard]] std::size_t get_index_in_cell(const Node& node) const;
  [[nodiscard]] const std::vector<std::string>& get_core_addresses(CellId id) const;

  [[nodiscard]] Result<const Node*> find_node(std::string_view name) const;
  // Returns at least one node. An empty `host_name` selects every host.
  [[nodiscard]] Result<std::vector<const Node*>> find_host_nodes(std::string_view host_name) const;
  // Returns the `address` of each node of `role`, except spares.
  [[nodiscard]] std::vector<SocketAddress> get_addresses(Role role) const;

  // Returns the path of, for example, "node-ca.crt", or the path prefix "phone-ca".
  [[nodiscard]] std::filesystem::path get_credential_path(std::string_view file_name) const;
  [[nodiscard]] std::filesystem::path get_config_path(const Node& node) const;
  // Returns nothing for a role that has no disk.
  [[nodiscard]] std::optional<std::filesystem::path> get_data_directory(const Node& node) const;
  // Returns where a proxy, store or gateway saves what eases its restart.
  [[nodiscard]] std::filesystem::path get_state_directory(const Node& node) const;
  // Returns the file with the cluster keys of a proxy, gateway or listener.
  [[nodiscard]] std::filesystem::path get_key_ring_path(Role role, CellId cell_id = {}) const;
  // Returns the administrator's file, from which those derive.
  [[nodiscard]] std::filesystem::path get_cell_key_ring_path(CellId cell_id) const;
  [[nodiscard]] std::string get_gateway_name() const;
};

// Gives the nodes of each host with a `dns_name` its current address, or its alias if it has none.
// load_plan() calls it. Blocks on DNS.
void resolve_dns_names(Plan& plan);

// Writes fresh credentials and configuration files. `directory` must hold no plan.
Result<Plan> create_plan(const PlanOptions& options, const std::filesystem::path& directory);
Result<Plan> load_plan(const std::filesystem::path& directory);
// Writes a key ring with one fresh key to `path`, which must not exist.
Result<> create_key_ring(const std::string& path, CellId cell_id = {});
// Sets `cluster_id` and `admin_public_key`, and creates the signing key unless its file exists.
Result<> create_cluster_identity(Plan& plan);
// Applies `change` to the plan as it is on disk, excluding concurrent changes, and saves it. The
// proxies in agent.toml, and cells.toml, follow the change. `plan` then has all cells.
Result<> update_plan(Plan& plan, const std::function<Result<>()>& change);
// Writes the configuration of a new node. It issues the credential, or checks the supplied one if
// the plan lacks the authority's key.
Result<> write_new_node_files(const Plan& plan, const Node& node);
// Gives every node a certificate that names its cell, or checks the supplied ones.
Result<> certify_node_cells(const Plan& plan);
// Replaces the key and certificate of every node and of the admin.
Result<> renew_node_credentials(const Plan& plan);
// Returns the files and subdirectories of `directory` that belong to a plan.
std::vector<std::filesystem::path> list_plan_entries(const std::filesystem::path& directory);
// Copies the plan without the private keys that the nodes of `host_name` do not need.
Result<> export_plan(const Plan& plan, std::string_view host_name,
                     const std::filesystem::path& output_directory);

struct ActivatedNode {
  Node node;
  net::FileDescriptor lock;  // While it is open, no other command selects `node` by its role.
};

// Makes `target`, ROLE or ROLE:INDEX, an active node of `plan`, and writes the files that it lacks.
// ROLE selects a joining node, or else the first spare, or else a new node, of `cell_id` and on
// `host` if that is given. It inherits the edits in the files of its role; `report_differing_key`
// receives each other key. If `check_new_node` rejects a new node, no file changes.
Result<ActivatedNode> activate_node(
    Plan& plan, std::string_view target, CellId cell_id, const std::optional<Host>& host,
    const std::function<void(const std::string&)>& report_differing_key,
    const std::function<Result<>(const Node&)>& check_new_node);
// Call it once the node `name` is ready. An etcd member can then also found a new etcd cluster.
Result<> finish_join(Plan& plan, const std::string& name);
// Makes the node `name` a spare, unless its activation count is at least `activation_count`.
Result<> deactivate_node(Plan& plan, std::string_view name, std::size_t activation_count);
// Makes each node a spare that has recorded a drain in its state directory. `sigedge drain` changes
// only its own copy of the plan.
Result<> deactivate_drained_nodes(Plan& plan);

}  // namespace sigedge::cluster
