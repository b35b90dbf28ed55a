#pragma once

#include <functional>
#include <map>

#include "gateway/relay/relay.h"

namespace sigedge::gateway {

// Finds out whether a proxy of this cell has a flow of an endpoint, without sending it a message.
// A proxy counts as lacking it only if it says so, or stays silent for as long as ends a trunk. It
// performs no I/O and reads no clock.
class PresenceQueries {
 public:
  using Callback = std::function<void(bool is_present)>;

  explicit PresenceQueries(Relay& relay) : relay_(relay) {}

  // The candidates are asked first, whatever the `scope`, and only briefly. A later run_callbacks()
  // invokes `callback` once.
  void start_query(MonotonicTime now, const EndpointId& endpoint, QueryScope scope,
                   Callback callback);
  // As in RelayOutput. It does not call the Relay.
  void record_report(std::uint32_t query_number, bool is_present);
  void handle_tick(MonotonicTime now);
  // The callbacks may call this object.
  void run_callbacks(MonotonicTime now);

  [[nodiscard]] bool has_callbacks() const { return !finished_queries_.empty(); }

 private:
  struct Query {
    EndpointId endpoint;
    bool may_ask_all = false;
    Callback callback;
    MonotonicTime expires_at;
    std::size_t awaited_count = 0;
    bool is_present = false;
  };

  void send_query(MonotonicTime now, Query query, QueryScope scope);

  Relay& relay_;
  std::map<std::uint32_t, Query> queries_;  // The unfinished ones, by number.
  std::uint32_t query_count_ = 0;
  std::vector<Query> finished_queries_;
};

}  // namespace sigedge::gateway
