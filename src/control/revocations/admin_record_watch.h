#pragma once

#include <atomic>

#include "control/etcd/value_repairer.h"
#include "control/revocations/record_exchange.h"
#include "service/node_config.h"

namespace sigedge::control {

// A node's RecordReplica, with its files, its links to the stores, and etcd. It applies exclusions
// to `tls_context`, and writes back the named records that etcd has lost.
class AdminRecordWatch {
 public:
  // `mirror` covers the shared prefix.
  AdminRecordWatch(EtcdClient& client, PrefixMirror& mirror, StateFiles& files,
                   const service::NodeConfig& config, std::shared_ptr<net::TlsContext> tls_context);

  // `subscriber` runs after each change of get_records() or is_current().
  void subscribe(net::Task subscriber) { subscribers_.push_back(std::move(subscriber)); }
  // Call it periodically. A store also polls other cells of `cell_map`.
  void poll_stores(const std::vector<StoreNode>& stores, const CellMap& cell_map);
  // Returns the reply to a request of a record protocol, which is empty if it is refused.
  Bytes answer_request(const RecordPeer& peer, std::string_view alpn, ByteView request);

  [[nodiscard]] const AdminRecords& get_records() const { return replica_.get_records(); }
  [[nodiscard]] bool is_current() const { return replica_.is_current(); }
  // Whether the records are current, or come from two of: a disk that has been current, etcd, and
  // all failure domains but one. Without `admin_public_key` there are no exclusions.
  [[nodiscard]] bool knows_exclusions() const;
  [[nodiscard]] std::uint64_t get_saved_digest() const { return *saved_digest_; }

 private:
  void merge_values(const auto& values);
  void handle_change(const std::optional<Error>& error = {});

  EtcdClient& client_;
  PrefixMirror& mirror_;
  StateFiles& files_;
  const service::NodeConfig& config_;
  std::string prefix_;
  std::shared_ptr<net::TlsContext> tls_context_;
  std::vector<net::Task> subscribers_;

  RecordReplica replica_;
  bool was_current_ = false;  // In an earlier process with this state directory.
  bool has_read_etcd_ = false;
  MonotonicTime start_time_ = net::read_monotonic_time();
  std::optional<std::pair<std::uint64_t, bool>> published_state_;  // Digest and is_current().
  std::shared_ptr<std::atomic<std::uint64_t>> saved_digest_ =
      std::make_shared<std::atomic<std::uint64_t>>(0);
  ValueRepairer repairer_;
  std::vector<StoreNode> stores_;
  std::map<std::string, RecordLink> links_;
};

}  // namespace sigedge::control
