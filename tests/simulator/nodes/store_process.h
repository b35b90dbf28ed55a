#pragma once

#include "simulator/network/store_connections.h"
#include "store/replica/replica.h"

namespace sigedge::simulator {

// Runs a store::Replica on its host's disk. A crash loses the commit that has not been synced.
class StoreProcess final : public Process, private store::Storage, private store::MemoryTimeOutput {
 public:
  StoreProcess(World& world, Host& host);

  void accept_stream(Stream& stream) override;
  void update_view() override;
  [[nodiscard]] bool is_ready() const { return replica_.get_snapshot().status.is_ready; }
  [[nodiscard]] std::optional<ClusterTime> read_cluster_time() const {
    return replica_.get_cluster_time(host_.read_clock());
  }

 private:
  [[nodiscard]] Result<std::vector<std::optional<SealedRecord>>> read_records(
      std::span<const FlowId> flow_ids) const override {
    return storage_.read_records(flow_ids);
  }
  [[nodiscard]] Result<std::vector<SealedRecord>> scan_bucket(
      const FlowId& first, std::size_t max_count) const override {
    return storage_.scan_bucket(first, max_count);
  }
  void start_commit(std::shared_ptr<const store::Commit> commit) override;
  void send_reply(store::ConnectionId connection_id, Bytes message) override;
  void save_time(const store::StoredTime& time) override;
  void propose_map(const PartitionMap& map) override;

  World& world_;
  Host& host_;
  StoreHardware& hardware_;
  store::MemoryStorage storage_{hardware_.disk};
  bool has_refused_batch_ = false;
  StoreConnections peer_connections_;
  StoreConnections partner_connections_;
  std::vector<Stream*> accepted_streams_;  // By ConnectionId.
  store::Replica replica_;
};

}  // namespace sigedge::simulator
