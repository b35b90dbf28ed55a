#pragma once

#include <map>

#include "control/revocations/record_replica.h"
#include "simulator/nodes/host.h"

namespace sigedge::simulator {

struct World;

// Runs a control::RecordReplica in every store, proxy and gateway of Profile::kControl, and checks
// the proxies' answers against the commands that have succeeded. It stands in for
// control::AdminRecordWatch, for etcd, and for `flow revoke` and `flow restore`.
class RevocationPlane {
 public:
  explicit RevocationPlane(World& world);

  // Call once the new process of `host` runs.
  void start_node(Host& host);
  // Returns what a proxy's lifecycle gets, which is null until its copy is current.
  [[nodiscard]] std::shared_ptr<const Revocations> get_view(const Host& proxy) const;

  // Revokes or restores a random identity, from a machine whose wall clock may be wrong. Does
  // nothing while a command runs.
  void start_command();
  // Replaces the state directory of the stopped `host` with an earlier one. Only the snapshot of a
  // whole disk keeps the mark that it is intact.
  void restore_backup(const Host& host, bool is_snapshot);
  // Runs `cluster init`, as the runbook says, if every store has lost the latest command.
  void supply_lost_records();
  void stop_etcd(Duration duration);
  // Offers a random proxy a handshake of a random identity. Throws a Violation, also later.
  void check_admission();

 private:
  struct Disk {
    std::vector<std::pair<std::string, std::string>> records;  // Names and values.
    std::uint64_t digest = 0;
    bool was_current = false;
    bool is_intact = false;
  };
  struct Node {
    std::optional<control::RecordReplica> replica;  // Of the latest process.
    std::vector<Disk> disks{1};                     // The last is in use.
    std::shared_ptr<const Revocations> view;
    std::optional<std::pair<std::uint64_t, bool>> published_state;
    bool has_read_etcd = false;
    bool has_etcd_timed_out = false;
  };
  struct Command {
    std::string identity;
    bool is_revocation = false;
    Duration deadline{};
    std::set<std::uint64_t> digests;  // Of sets that have the change.
    std::set<const Host*> confirmed_hosts;
  };

  [[nodiscard]] std::vector<StoreNode> list_stores() const;
  void poll_sources(Host& host);
  // Delivers `message` after a delay, and its answer while `remaining_count` is above 0.
  void send_message(Host& sender, Host& receiver, const Bytes& message, int remaining_count);
  void handle_change(Host& host);
  // Returns false while etcd is down.
  bool exchange_with_etcd(control::AdminRecords& records);
  // Returns the hosts that the command reaches.
  std::vector<Host*> exchange_with_nodes();
  void poll_confirmation();

  World& world_;
  SecretKey signing_key_{Bytes(32, 1)};
  std::map<const Host*, Node> nodes_;  // Nothing depends on its order.
  control::AdminRecords etcd_records_{derive_public_key(signing_key_)};
  Duration etcd_stopped_until_{};
  control::RecordReplica plan_{"admin", derive_public_key(signing_key_)};
  std::optional<Command> command_;
  // By identity: whether it is revoked. A command removes its entry until it succeeds.
  std::map<std::string, bool> confirmed_states_;
  std::size_t command_count_ = 0;
};

}  // namespace sigedge::simulator
