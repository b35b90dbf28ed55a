// The connections and files of a RecordReplica. Nodes connect to the stores' ports, and commands to
// the nodes' admin ports.
#pragma once

#include "control/revocations/legacy_records.h"
#include "net/message_channel.h"

namespace sigedge::control {

inline constexpr const char* kRecordAlpn = "sigedge-records/2";

// Merges the batches in the directory "revocations" beside `path`, and the named records in `path`.
// Returns the latter, or nothing if the file does not exist.
Result<std::optional<NamedValues>> load_records(const std::string& path, AdminRecords& records);
// Writes only the batches that are new, and then deletes those that they supersede.
Result<> save_records(const std::string& path, const NamedValues& values,
                      const Revocations& revocations);
// The mark holds the files' status change times, which no program can set. Restoring files from a
// backup therefore invalidates it, although restoring a snapshot of their whole disk does not.
Result<> mark_records_intact(const std::string& path);
bool has_intact_records(const std::string& path);

// The client's side of the exchange with one peer.
class RecordLink {
 public:
  // `on_reply` runs after each reply, except between a legacy peer's pages. It must not destroy the
  // link, and receives the error of an invalid record.
  using ReplyCallback = std::function<void(const std::optional<Error>&)>;
  RecordLink(net::EventLoop& loop, const std::shared_ptr<const net::TlsContext>& tls_context,
             RecordReplica& replica, RecordPeer peer, ReplyCallback on_reply);

  // Starts an exchange unless one is in progress. So does each new connection.
  void start_exchange();
  [[nodiscard]] bool is_busy() const { return reply_deadline_ != kNoDeadline; }
  [[nodiscard]] bool is_legacy() const { return channel_.get_alpn() == kLegacyFetchAlpn; }
  [[nodiscard]] const RecordPeer& get_peer() const { return peer_; }

 private:
  void send_request(ByteView request);
  void handle_reply(ByteView reply);

  RecordReplica& replica_;
  RecordPeer peer_;
  ReplyCallback on_reply_;
  MonotonicTime reply_deadline_;
  std::optional<std::pair<std::uint64_t, std::uint64_t>> digests_;  // As of the previous reply.
  LegacyFetch legacy_fetch_;
  net::ChannelClient channel_;
};

// Makes `links`, which are by name, those to `peers`, and starts an exchange on each.
void update_record_links(std::map<std::string, RecordLink>& links,
                         const std::vector<RecordPeer>& peers, net::EventLoop& loop,
                         const std::shared_ptr<const net::TlsContext>& tls_context,
                         RecordReplica& replica, const RecordLink::ReplyCallback& on_reply);

}  // namespace sigedge::control
