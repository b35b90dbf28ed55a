// Two ways in which the administrator's records reach a node without etcd. Values are in the form
// of encode_named_values().
//
// A node fetches them from stores. A proxy that reaches no store can neither grant nor load a flow.
//
//   request   u64 digest of the records that the client has, name of the last record received
//   reply     u64 digest of the store's records, u8 1 if more follow, values
//
// The reply has no values if the digests are equal. It is empty if the store has none to offer yet.
// An up-to-date store adds the name "current" to the last values, and one whose saved records have
// never been up to date adds "incomplete". Earlier releases skip both.
//
// A command pushes them to the node's admin port.
//
//   request   values
//   reply     u64 digest of the node's records
//
// A command can also fetch them from that port, as from a store.
#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "control/admin_records.h"
#include "net/message_channel.h"

namespace sigedge::control {

inline constexpr const char* kRecordAlpn = "sigedge-records/1";
inline constexpr const char* kRecordPushAlpn = "sigedge-record-push/1";
// In a store's replies and file until its records have first been current.
inline constexpr const char* kIncompleteMarkerName = "incomplete";

// Returns the unit in which `stores` may miss a confirmed record: the zone of `store` if they span
// at least 3 zones, and otherwise its name. A store that starts asks those outside its own unit.
std::string_view get_failure_domain(const StoreNode& store, const std::vector<StoreNode>& stores);

// Returns the reply to a fetch. `marker_name`, unless it is empty, is added to the last page.
Bytes make_record_reply(ByteView request, std::uint64_t digest, const NamedValues& values,
                        std::string_view marker_name = {});

// Thread-safe.
class RecordServer {
 public:
  // Until `is_current`, the records may lack a confirmed one, and only stores and commands receive
  // them.
  void set_records(const AdminRecords& records, bool is_current, bool is_incomplete = false);
  [[nodiscard]] Bytes answer_request(ByteView request, net::NodeRole requester) const;
  [[nodiscard]] bool has_admin_request() const { return has_admin_request_; }

 private:
  mutable std::mutex mutex_;
  std::optional<std::uint64_t> digest_;
  bool is_current_ = false;
  bool is_incomplete_ = false;
  mutable std::atomic<bool> has_admin_request_ = false;
  NamedValues values_;
};

class RecordFetcher {
 public:
  // Returns whether the values are valid. With `is_last`, the store has no other records.
  using PageCallback = std::function<bool(const NamedValues& values, bool is_last)>;

  // A store that has not answered for this long is unavailable.
  static constexpr Duration kTimeout = 5s;

  // `digest` is that of the records that the caller has. No callback may destroy the fetcher. An
  // element of `stores` may also have the name and the admin address of any node.
  RecordFetcher(net::EventLoop& loop, const std::shared_ptr<const net::TlsContext>& tls_context,
                const std::vector<StoreNode>& stores, std::uint64_t digest, PageCallback on_page);

  // Asks each store that is connected and has answered. A store is also asked when it connects.
  void request_records();
  // For each store that has supplied all of its records, by name: whether it was up to date.
  [[nodiscard]] const std::map<std::string, bool>& get_answers() const { return answers_; }
  [[nodiscard]] bool is_answer_incomplete(const std::string& name) const {
    return incomplete_names_.contains(name);
  }
  [[nodiscard]] Duration get_age() const { return net::read_monotonic_time() - start_time_; }
  [[nodiscard]] bool has_timed_out(Duration timeout = kTimeout) const {
    return net::read_monotonic_time() - last_progress_time_ >= timeout;
  }

 private:
  struct Source {
    std::string name;
    std::uint64_t known_digest = 0;
    std::uint64_t first_page_digest = 0;
    std::optional<std::string> last_name;  // Set while a request is outstanding.
    std::optional<net::ChannelClient> channel;
  };

  static void request_page(Source& source, const std::string& last_name);
  void handle_reply(Source& source, ByteView reply);

  PageCallback on_page_;
  MonotonicTime start_time_ = net::read_monotonic_time();
  MonotonicTime last_progress_time_ = start_time_;
  std::map<std::string, bool> answers_;
  std::set<std::string> incomplete_names_;
  std::list<Source> sources_;
};

struct PushTarget {
  std::string name;
  net::NodeRole role{};
  SocketAddress admin_address;
};

// Sends `first_values`, and then pages of `records` until the node has their digest. It blocks.
Result<> push_records(const std::shared_ptr<const net::TlsContext>& tls_context,
                      const PushTarget& target, const NamedValues& first_values,
                      const AdminRecords& records);

}  // namespace sigedge::control
