// How copies of the administrator's records synchronize, and when one is current. No I/O.
//
// A client sends make_request() periodically. Both sides then answer each other's messages, the
// client for as long as the copies differ and one of them changes.
//
//   message   u8 flags, u64 digest, u32 count and the u64 IDs of the sender's records, then for
//   each
//             record that the receiver lacks: u32 size and name, u32 size and value
//
// The flags are 1 if the sender is current, 2 if it lists its IDs, 4 if it omits no record that the
// receiver lacks, and 8 if its disk is intact.
#pragma once

#include "control/revocations/admin_records.h"

namespace sigedge::control {

struct RecordPeer {
  std::string name;
  net::NodeRole role{};
  SocketAddress address;
  bool is_in_other_cell = false;  // It supplies records, but makes no copy current.

  friend bool operator==(const RecordPeer&, const RecordPeer&) = default;
};

// Returns the unit in which `stores` may miss a confirmed record: the zone of `store` if they span
// at least 3 zones, and otherwise its name.
std::string_view get_failure_domain(const StoreNode& store, const std::vector<StoreNode>& stores);

// A process is current if it has every confirmed record. It stays so, because a command is
// confirmed only by every running node. Its disk can miss records, or be from a backup.
class RecordReplica {
 public:
  struct Response {
    Bytes message;
    std::uint64_t peer_digest = 0;
    std::optional<Error> error;  // Of the first record that was invalid.
  };

  // etcd names the latest revocation, unless that was made without it.
  enum class EtcdState : std::uint8_t { kAwaited, kSilent, kRead };

  RecordReplica(std::string name, const std::optional<PublicKey>& admin_public_key,
                CellId cell_id = {});

  [[nodiscard]] AdminRecords& get_records() { return records_; }
  [[nodiscard]] const AdminRecords& get_records() const { return records_; }

  Bytes make_request() { return make_message(/*lists_ids=*/false, nullptr); }
  // Returns nothing if `message` is malformed.
  std::optional<Response> handle_message(const RecordPeer& peer, ByteView message);
  // Notes that this copy has every record of `peer`.
  void add_answer(const RecordPeer& peer, bool is_peer_current, bool is_peer_intact = false);
  [[nodiscard]] bool has_answer(const std::string& name) const { return answers_.contains(name); }
  [[nodiscard]] bool has_other_cell_answer() const { return has_other_cell_answer_; }
  // Whether a confirmed revocation is known to be missing, and no current node says otherwise.
  [[nodiscard]] bool has_lost_revocation() const;

  // Returns the number of failure domains of `stores` without an answer, or without an intact one.
  [[nodiscard]] std::size_t count_silent_domains(const std::vector<StoreNode>& stores,
                                                 bool needs_intact_disk = false) const;
  // The copy becomes current once it has the records of a current store or administrator. Unless
  // etcd is awaited, so do those of every failure domain, or of all but one together with
  //  - another current node, whose exclusion those domains would know, or
  //  - etcd, if their disks are intact.
  // Disks never suffice while they lack an announced revocation.
  void update_current(const std::vector<StoreNode>& stores, EtcdState etcd_state);
  // States that the loaded files are the last that a current process saved.
  void set_intact() { answers_[name_].is_intact = true; }
  [[nodiscard]] bool is_intact() const { return answers_.at(name_).is_intact; }
  void set_current() { is_current_ = true; }
  [[nodiscard]] bool is_current() const { return is_current_; }

 private:
  struct Answer {
    net::NodeRole role{};
    bool is_current = false;
    bool is_intact = false;
  };

  Bytes make_message(bool lists_ids, const std::vector<std::uint64_t>* peer_ids);

  std::string name_;
  AdminRecords records_;
  bool is_current_ = false;
  bool has_other_cell_answer_ = false;
  std::map<std::string, Answer> answers_{{name_, {}}};
  std::uint64_t next_id_;  // Pages rotate, so that a record that peers reject hides no other.
};

}  // namespace sigedge::control
