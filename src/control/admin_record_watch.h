#pragma once

#include <atomic>

#include "control/record_exchange.h"
#include "control/value_repairer.h"
#include "service/node_config.h"

namespace sigedge::control {

// Keeps a node's copy of the administrator's records current, from its disk, etcd and the stores.
// It applies exclusions to `tls_context`, and writes back what etcd has lost.
class AdminRecordWatch {
 public:
  // `mirror` covers the shared prefix.
  AdminRecordWatch(EtcdClient& client, PrefixMirror& mirror, StateFiles& files,
                   const service::NodeConfig& config, std::shared_ptr<net::TlsContext> tls_context);

  // `subscriber` runs after each change of get_records() or is_current().
  void subscribe(net::Task subscriber) { subscribers_.push_back(std::move(subscriber)); }
  // Call it periodically. While etcd is unavailable, it asks some of the stores of `map`.
  void poll_stores(const PartitionMap& map);

  [[nodiscard]] const AdminRecords& get_records() const { return records_; }
  // Whether etcd or a store has answered since the process started.
  [[nodiscard]] bool is_current() const { return is_current_; }
  [[nodiscard]] std::uint64_t get_saved_digest() const { return *saved_digest_; }
  [[nodiscard]] std::shared_ptr<const RecordServer> get_server() const { return server_; }

 private:
  // Returns whether every value was valid.
  bool merge_values(const auto& values);
  void publish_records();
  void apply_records();

  EtcdClient& client_;
  PrefixMirror& mirror_;
  StateFiles& files_;
  const service::NodeConfig& config_;
  std::shared_ptr<net::TlsContext> tls_context_;
  std::vector<net::Task> subscribers_;

  AdminRecords records_;
  bool is_current_ = false;
  bool has_unpublished_change_ = false;
  std::shared_ptr<std::atomic<std::uint64_t>> saved_digest_ =
      std::make_shared<std::atomic<std::uint64_t>>(0);
  std::shared_ptr<RecordServer> server_ = std::make_shared<RecordServer>();
  ValueRepairer repairer_;
  std::optional<RecordFetcher> fetcher_;
};

}  // namespace sigedge::control
