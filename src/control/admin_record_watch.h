#pragma once

#include <atomic>

#include "control/record_exchange.h"
#include "control/value_repairer.h"
#include "service/node_config.h"

namespace sigedge::control {

// Keeps a node's copy of the administrator's records current, from its disk, etcd, the stores and
// commands. It applies exclusions to `tls_context`, and writes back what etcd has lost.
class AdminRecordWatch {
 public:
  // `mirror` covers the shared prefix.
  AdminRecordWatch(EtcdClient& client, PrefixMirror& mirror, StateFiles& files,
                   const service::NodeConfig& config, std::shared_ptr<net::TlsContext> tls_context);

  // `subscriber` runs after each change of get_records() or is_current().
  void subscribe(net::Task subscriber) { subscribers_.push_back(std::move(subscriber)); }
  // Call it periodically, with at least one store. It asks some of them while etcd is unavailable,
  // and until enough have answered, because an excluded etcd member would withhold its exclusion.
  void poll_stores(const std::vector<StoreNode>& stores);
  void add_pushed_values(const NamedValues& values);

  [[nodiscard]] const AdminRecords& get_records() const { return records_; }
  // Whether enough stores have answered since the process started. etcd's answer is not enough: it
  // lacks the records that were confirmed during its outage or lost with its data.
  [[nodiscard]] bool is_current() const { return is_current_; }
  // Whether the records are current, or were in the process that saved them, or etcd and another
  // failure domain have answered. Without `admin_public_key` there are no exclusions.
  [[nodiscard]] bool knows_exclusions() const {
    return is_current_ || was_current_ || has_two_sources_ || !config_.control.admin_public_key;
  }
  [[nodiscard]] std::uint64_t get_saved_digest() const { return *saved_digest_; }
  [[nodiscard]] std::shared_ptr<const RecordServer> get_server() const { return server_; }

 private:
  // Returns whether every value was valid.
  bool merge_values(const auto& values);
  void count_peer_answers(const std::vector<StoreNode>& stores);
  void mark_current();
  [[nodiscard]] bool is_incomplete() const {
    return !is_current_ && !was_current_ && config_.control.admin_public_key;
  }
  void publish_changes();
  void apply_records();

  EtcdClient& client_;
  PrefixMirror& mirror_;
  StateFiles& files_;
  const service::NodeConfig& config_;
  std::string prefix_;
  std::shared_ptr<net::TlsContext> tls_context_;
  std::vector<net::Task> subscribers_;

  AdminRecords records_;
  bool is_current_ = false;
  bool was_current_ = false;
  bool has_read_etcd_ = false;
  bool has_two_sources_ = false;
  bool has_fetched_ = false;                // From enough stores.
  std::set<std::string> answered_domains_;  // Of the stores that have answered this store.
  bool has_unpublished_change_ = false;
  std::shared_ptr<std::atomic<std::uint64_t>> saved_digest_ =
      std::make_shared<std::atomic<std::uint64_t>>(0);
  std::shared_ptr<RecordServer> server_ = std::make_shared<RecordServer>();
  ValueRepairer repairer_;
  std::optional<RecordFetcher> fetcher_;
};

}  // namespace sigedge::control
