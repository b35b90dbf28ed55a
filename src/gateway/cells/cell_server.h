#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <map>

#include "gateway/cells/cell_link_output.h"
#include "gateway/cells/cell_messages.h"
#include "gateway/cells/cell_presence.h"
#include "protocol/routing/cell_map.h"

namespace sigedge::gateway {

// Answers the requests of other cells' gateways. It drops one whose deadline has passed, so a link
// or a pause delays no message beyond the time at which its sender gives it up. It performs no I/O
// and reads no clock.
class CellServer {
 public:
  using UplinkCallback = std::function<void(const UplinkMessage& message)>;

  // `submit_uplink` is as RelayOutput::deliver_message(), and complete_uplink() may follow it.
  CellServer(Relay& relay, PresenceQueries& presence, CellLinkOutput& output,
             UplinkCallback submit_uplink)
      : relay_(relay),
        presence_(presence),
        output_(output),
        submit_uplink_(std::move(submit_uplink)) {}

  // Closes the links of the cells that `map` lacks. Precedes any other call.
  void set_cell_map(std::shared_ptr<const CellMap> map);

  // `cell` is that of the peer's certificate.
  void handle_accept(MonotonicTime now, CellLinkId link_id, CellId cell);
  // These two ignore a `link_id` that is not this object's.
  void handle_message(MonotonicTime now, CellLinkId link_id,
                      const std::optional<CellMessage>& message);
  void handle_close(CellLinkId link_id) { links_.erase(link_id); }
  void handle_tick(const LinkStatus& status);

  // None of these four calls the Relay. The first returns whether the message was another cell's.
  bool try_complete_send(std::uint64_t message_number, SendOutcome outcome);
  void report_search(std::uint64_t message_number);
  void complete_uplink(const MessageKey& key, CellOutcome outcome, CoreNodeId core_node);
  void report_path(const EndpointId& endpoint);

  [[nodiscard]] std::size_t count_links() const { return links_.size(); }
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }

 private:
  struct Link {
    CellId cell{};
    MonotonicTime heard_at;
  };
  struct Requester {
    CellLinkId link_id;
    std::uint64_t request_number;
  };
  struct PendingUplink {
    Requester requester;
    MonotonicTime deadline;
  };

  // The peers may then have closed their links, and sent the requests elsewhere.
  [[nodiscard]] bool was_paused(MonotonicTime now) const {
    return now - last_tick_at_ > kLinkPingTimeout;
  }
  void serve_request(MonotonicTime now, const Requester& requester, const CellRequest& request);
  void serve_downlink(MonotonicTime now, const Requester& requester, const CellRequest& request);
  void add_watch(const EndpointId& endpoint, CellLinkId link_id);
  void send_status(MonotonicTime now, CellLinkId link_id);
  void send_reply(const Requester& requester, CellOutcome outcome, CoreNodeId core_node = {});
  void send_message(CellLinkId link_id, const CellMessage& message);
  void close_links(const std::function<bool(const Link&)>& should_close);

  Relay& relay_;
  PresenceQueries& presence_;
  CellLinkOutput& output_;
  UplinkCallback submit_uplink_;
  std::shared_ptr<const CellMap> map_;
  std::map<CellLinkId, Link> links_;
  LinkStatus status_;
  MonotonicTime last_tick_at_;
  WorkClassifier classifier_;
  absl::flat_hash_map<std::uint64_t, Requester> downlinks_;  // By the Relay's message number.
  absl::btree_map<PeerMessageId, PendingUplink> uplinks_;
  ExpiringMap<EndpointId, absl::InlinedVector<CellLinkId, 2>> watches_{PathWatch::kMinLifetime};
  std::uint64_t request_count_ = 0;
};

}  // namespace sigedge::gateway
