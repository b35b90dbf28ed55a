#include "store/connection_worker.h"

#include "control/revocations/record_exchange.h"
#include "service/log.h"

namespace sigedge::store {
namespace {

// A large request is read by several threads, each of which replies for its part. Small
// requests share a task, because waking a thread costs as much as several reads.
constexpr std::size_t kMaxReadsPerTask = 32;
// Refusing later reads keeps an overloaded disk working on those that a client still waits for.
constexpr Duration kMaxReadQueueDelay = 250ms;

}  // namespace

ConnectionWorker::ConnectionWorker(std::shared_ptr<const net::TlsContext> tls_context,
                                   control::RecordServer admin_records, Duration batch_interval,
                                   const DiskStorage& storage,
                                   const SharedValue<ReplicaSnapshot>& snapshot,
                                   const SharedValue<CellMap>& cell_map, GuestPacer& guest_pacer,
                                   ReaderPool& readers, WriteBatcher& writes, StoreMetrics& metrics,
                                   ForwardRequests forward_requests)
    : options_{.tls_context = std::move(tls_context),
               .peer_roles = {net::NodeRole::kProxy, net::NodeRole::kStore, net::NodeRole::kAdmin},
               .alpn = kStoreAlpn,
               .fallback_alpns = {kCopyAlpn, control::kRecordAlpn, control::kLegacyFetchAlpn},
               .extra_roles_by_alpn = {{control::kRecordAlpn, net::NodeRole::kGateway},
                                       {control::kRecordAlpn, net::NodeRole::kListener},
                                       {control::kLegacyFetchAlpn, net::NodeRole::kGateway}},
               .cross_cell_alpns = {kCopyAlpn, control::kRecordAlpn}},
      admin_records_(std::make_shared<control::RecordServer>(std::move(admin_records))),
      storage_(storage),
      snapshot_(snapshot),
      cell_map_(cell_map),
      guest_pacer_(guest_pacer),
      readers_(readers),
      writes_(writes),
      metrics_(metrics),
      forward_requests_(std::move(forward_requests)) {
  thread_.enable_monitoring();
  thread_.run_and_wait([&] { thread_.get_loop().set_batch_interval(batch_interval); });
}

ConnectionWorker::~ConnectionWorker() {
  thread_.stop();
  metrics_.connections.add_value(-static_cast<double>(connections_.size()));
}

void ConnectionWorker::add_connection(ConnectionId connection_id, net::FileDescriptor socket) {
  ++connection_count_;
  const auto shared_socket = std::make_shared<net::FileDescriptor>(std::move(socket));
  thread_.get_loop().post([=, this] { open_channel(connection_id, std::move(*shared_socket)); });
}

void ConnectionWorker::post_reply(ConnectionId connection_id, Bytes message) {
  thread_.get_loop().post(
      [this, connection_id, message = std::move(message)] { send_reply(connection_id, message); });
}

void ConnectionWorker::open_channel(ConnectionId connection_id, net::FileDescriptor socket) {
  Connection& connection = connections_[connection_id];
  const auto on_open = [this, connection_id, &connection](const net::CertificateInfo& peer) {
    connection.role = peer.role;
    connection.peer_name = peer.identity;
    connection.cell = CellId{peer.cell_id};
    if (connection.channel->get_alpn() == kCopyAlpn)
      open_guest_connection(connection_id, connection);
  };
  const auto on_message = [this, connection_id, &connection](ByteView message) {
    const std::string_view alpn = connection.channel->get_alpn();
    if (alpn == kCopyAlpn) return handle_guest_message(connection_id, connection, message);
    if (alpn == kStoreAlpn) {
      const bool is_proxy = connection.role == net::NodeRole::kProxy;
      // The proxy can have been excluded while this store was stopped.
      if (is_proxy && !snapshot_.get_value()->knows_exclusions)
        return remove_connection(connection_id);
      const Requester requester = is_proxy ? Requester::kClient : Requester::kStore;
      return dispatch_request(connection_id,
                              decode_permitted_request(message, requester, connection.peer_name),
                              message.size());
    }
    const bool is_in_other_cell = connection.role == net::NodeRole::kStore &&
                                  connection.cell != cell_map_.get_value()->get_local_cell().id;
    (*admin_records_)({connection.peer_name, *connection.role, {}, is_in_other_cell}, alpn, message,
                      [this, connection_id, server = std::weak_ptr(admin_records_)](Bytes reply) {
                        if (!server.expired()) post_reply(connection_id, std::move(reply));
                      });
  };
  const auto on_close = [this, connection_id, &connection](const Error& reason) {
    if (!connection.role) service::log_warning("connection rejected", {{"error", reason}});
    remove_connection(connection_id);
  };
  connection.channel.emplace(
      thread_.get_loop(), std::move(socket), options_,
      net::ChannelCallbacks{.on_open = on_open, .on_message = on_message, .on_close = on_close});
  metrics_.connections.add_value(1);
}

void ConnectionWorker::remove_connection(ConnectionId connection_id) {
  metrics_.connections.add_value(-1);
  --connection_count_;
  connections_.erase(connection_id);
}

// Each guest store has one connection here, which is not read before its cell's turn.
void ConnectionWorker::open_guest_connection(ConnectionId connection_id, Connection& connection) {
  const auto previous = std::ranges::find_if(connections_, [&](const auto& entry) {
    return entry.first != connection_id && entry.second.resume_timer &&
           entry.second.peer_name == connection.peer_name;
  });
  if (previous != connections_.end()) remove_connection(previous->first);
  connection.resume_timer.emplace(thread_.get_loop(),
                                  [&connection] { connection.channel->set_read_paused(false); });
  pace_guest(connection, 0, 0);
}

void ConnectionWorker::handle_guest_message(ConnectionId connection_id, Connection& connection,
                                            ByteView message) {
  if (connection.role != net::NodeRole::kStore ||
      !cell_map_.get_value()->is_guest_cell(connection.cell)) {
    service::log_warning(
        "copies rejected: the peer is no store of a cell whose partner is this cell",
        {{"peer", connection.peer_name}});
    return remove_connection(connection_id);
  }
  if (!snapshot_.get_value()->knows_exclusions) return remove_connection(connection_id);
  std::optional<Request> request = decode_guest_request(message, connection.cell);
  const auto* copy = request ? std::get_if<CopyRequest>(&request->body) : nullptr;
  pace_guest(connection, message.size(), copy != nullptr ? copy->records.size() : 0);
  dispatch_request(connection_id, std::move(request), message.size());
}

void ConnectionWorker::pace_guest(Connection& connection, std::size_t size,
                                  std::size_t record_count) {
  const MonotonicTime now = net::read_monotonic_time();
  const MonotonicTime resume_at =
      guest_pacer_.charge_message(now, connection.cell, size, record_count);
  if (resume_at <= now) return;
  connection.channel->set_read_paused(true);
  connection.resume_timer->start_at(resume_at);
}

void ConnectionWorker::dispatch_request(ConnectionId connection_id, std::optional<Request> request,
                                        std::size_t size) {
  if (!request) return metrics_.invalid_requests.increment();
  if (const auto* reads = std::get_if<ReadRequest>(&request->body)) {
    handle_reads(connection_id, *request, *reads);
  } else if (std::holds_alternative<WriteRequest>(request->body)) {
    if (!writes_.add_write(net::read_monotonic_time(), {connection_id, *std::move(request)}))
      metrics_.request_queue_drops.increment();
  } else if (std::holds_alternative<FetchRequest>(request->body)) {
    submit_queries({{connection_id, *std::move(request)}});
  } else if (const auto reply = answer_query(net::read_monotonic_time(), *snapshot_.get_value(),
                                             storage_, *request)) {
    send_reply(connection_id, encode_reply(*reply));
  } else {
    replica_requests_.push_back({connection_id, *std::move(request)});
    replica_request_size_ += size;
  }
  flush_task_.schedule();
}

void ConnectionWorker::handle_reads(ConnectionId connection_id, const Request& request,
                                    const ReadRequest& reads) {
  std::vector<std::optional<SealedRecord>> records = storage_.read_resident_records(reads.flow_ids);
  ReadRequest resident;
  bool is_part_open = false;  // Whether the last of `reads_` is of this request.
  for (std::size_t index = 0; index < records.size(); ++index) {
    ReadRequest* part = &resident;
    if (!records[index]) {
      if (read_record_count_ == kMaxReadsPerTask) flush_reads();
      if (!std::exchange(is_part_open, true) || reads_.empty())
        reads_.push_back({connection_id, {request.map_version, request.sent_at, ReadRequest()}});
      part = &std::get<ReadRequest>(reads_.back().request.body);
      ++read_record_count_;
    }
    part->ids.push_back(reads.ids[index]);
    part->flow_ids.push_back(reads.flow_ids[index]);
  }
  if (resident.ids.empty()) return;
  std::erase(records, std::nullopt);
  const std::shared_ptr<const ReplicaSnapshot> snapshot = snapshot_.get_value();
  ReadReply reply = make_read_reply(*snapshot, request.map_version, resident, std::move(records));
  count_reads(reply);
  send_reply(connection_id,
             encode_reply({snapshot->get_map_version(), request.sent_at, std::move(reply)}));
}

void ConnectionWorker::submit_queries(std::vector<ReceivedRequest> queries) {
  const std::size_t query_count = queries.size();
  auto task = [this, queries = std::move(queries), submitted_at = net::read_monotonic_time()] {
    for (const auto& [connection_id, request] : queries) {
      run_query(connection_id, request, submitted_at);
    }
  };
  if (!readers_.submit_task(std::move(task))) metrics_.request_queue_drops.increment(query_count);
}

void ConnectionWorker::flush_reads() {
  if (std::exchange(read_record_count_, 0) > 0) submit_queries(std::exchange(reads_, {}));
}

void ConnectionWorker::flush_requests() {
  flush_reads();
  if (replica_requests_.empty()) return;
  forward_requests_(std::exchange(replica_requests_, {}), std::exchange(replica_request_size_, 0));
}

void ConnectionWorker::run_query(ConnectionId connection_id, const Request& request,
                                 MonotonicTime submitted_at) {
  const MonotonicTime now = net::read_monotonic_time();
  ReplicaSnapshot snapshot = *snapshot_.get_value();
  if (now - submitted_at > kMaxReadQueueDelay) snapshot.readable.reset();
  const std::optional<Reply> reply = answer_query(now, snapshot, storage_, request);
  if (!reply) return;
  if (const auto* reads = std::get_if<ReadReply>(&reply->body)) count_reads(*reads);
  post_reply(connection_id, encode_reply(*reply));
}

void ConnectionWorker::count_reads(const ReadReply& reply) {
  const auto count_outcome = [&](Outcome outcome) {
    return std::count_if(reply.results.begin(), reply.results.end(),
                         [&](const OperationResult& result) { return result.outcome == outcome; });
  };
  metrics_.found_reads.increment(count_outcome(Outcome::kFound));
  metrics_.absent_reads.increment(count_outcome(Outcome::kAbsent));
  metrics_.unavailable_reads.increment(count_outcome(Outcome::kUnavailable));
}

void ConnectionWorker::send_reply(ConnectionId connection_id, ByteView message) {
  const auto entry = connections_.find(connection_id);
  if (entry != connections_.end() && !entry->second.channel->send_message(message)) {
    metrics_.send_queue_drops.increment();
  }
}

}  // namespace sigedge::store
