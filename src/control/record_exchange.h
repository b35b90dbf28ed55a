// Stores pass the administrator's records to proxies and stores that cannot reach etcd. A proxy
// that reaches no store can neither grant nor load a flow.
//
//   request   u64 digest of the records that the client has, name of the last record received
//   reply     u64 digest of the store's records, u8 1 if more follow, encode_named_values()
//
// The reply has no records if the digests are equal, and is empty if the store has yet to learn
// any.
#pragma once

#include <list>
#include <mutex>

#include "control/admin_records.h"
#include "net/message_channel.h"

namespace sigedge::control {

inline constexpr const char* kRecordAlpn = "sigedge-records/1";

// Thread-safe.
class RecordServer {
 public:
  void set_records(const AdminRecords& records);
  [[nodiscard]] Bytes answer_request(ByteView request) const;

 private:
  mutable std::mutex mutex_;
  std::optional<std::uint64_t> digest_;
  NamedValues values_;
};

class RecordFetcher {
 public:
  // Returns whether the values are valid. With `is_last`, the store has no other records.
  using PageCallback = std::function<bool(const NamedValues& values, bool is_last)>;

  // `digest` is that of the records that the caller has. No callback may destroy the fetcher.
  RecordFetcher(net::EventLoop& loop, const std::shared_ptr<const net::TlsContext>& tls_context,
                const std::vector<StoreNode>& stores, std::uint64_t digest, PageCallback on_page);

  // Asks each store that is connected and has answered. A store is also asked when it connects.
  void request_records();
  [[nodiscard]] MonotonicTime get_last_progress_time() const { return last_progress_time_; }

 private:
  struct Source {
    std::uint64_t known_digest = 0;
    std::uint64_t first_page_digest = 0;
    std::optional<std::string> last_name;  // Set while a request is outstanding.
    std::optional<net::ChannelClient> channel;
  };

  static void request_page(Source& source, const std::string& last_name);
  void handle_reply(Source& source, ByteView reply);

  PageCallback on_page_;
  MonotonicTime last_progress_time_ = net::read_monotonic_time();
  std::list<Source> sources_;
};

}  // namespace sigedge::control
