#include "store/replica/query.h"

namespace sigedge::store {
namespace {

std::optional<FetchReply> answer_fetch(const Storage& storage, const FetchRequest& request) {
  auto records = storage.scan_bucket(request.first, kMaxBatchSize + 1);
  if (!records) return std::nullopt;
  FetchReply reply{.id = request.id, .records = *std::move(records)};
  if (reply.records.size() > kMaxBatchSize) {
    reply.next = reply.records.back().flow_id;
    reply.records.pop_back();
  }
  std::erase_if(reply.records, [&](const SealedRecord& record) {
    return std::binary_search(request.known_flow_ids.begin(), request.known_flow_ids.end(),
                              record.flow_id);
  });
  return reply;
}

}  // namespace

std::optional<Request> decode_permitted_request(ByteView message, Requester requester,
                                                std::string_view requester_name) {
  std::optional<Request> request = decode_request(message);
  if (auto* status = request ? std::get_if<StatusRequest>(&request->body) : nullptr) {
    status->client_name = requester_name;
    status->is_from_store = requester == Requester::kStore;
  }
  if (!request || std::holds_alternative<CopyRequest>(request->body)) return std::nullopt;
  if (requester == Requester::kStore) return request;
  const bool is_for_clients = std::holds_alternative<StatusRequest>(request->body) ||
                              std::holds_alternative<WriteRequest>(request->body) ||
                              std::holds_alternative<ReadRequest>(request->body);
  return is_for_clients ? std::move(request) : std::nullopt;
}

std::optional<Request> decode_guest_request(ByteView message, CellId guest_cell) {
  std::optional<Request> request = decode_request(message);
  if (!request) return std::nullopt;
  request->guest_cell = guest_cell;
  const auto is_own = [&](const SealedRecord& record) {
    return get_record_home(record) == guest_cell;
  };
  const auto* copy = std::get_if<CopyRequest>(&request->body);
  const bool is_permitted = copy != nullptr
                                ? std::ranges::all_of(copy->records, is_own)
                                : std::holds_alternative<StatusRequest>(request->body) ||
                                      std::holds_alternative<DigestRequest>(request->body);
  return is_permitted ? std::move(request) : std::nullopt;
}

std::optional<Reply> answer_query(MonotonicTime now, const ReplicaSnapshot& snapshot,
                                  const Storage& storage, const Request& request) {
  const auto make_reply = [&](Reply::Body body) {
    return Reply{snapshot.get_map_version(), request.sent_at, std::move(body)};
  };
  if (request.guest_cell && std::holds_alternative<StatusRequest>(request.body)) {
    return make_reply(StatusReply{
        .status = {.is_ready = snapshot.status.is_ready,
                   .is_writable = snapshot.status.is_writable,
                   .serving = snapshot.status.serving},
        .map = request.map_version < snapshot.get_map_version() ? snapshot.map : nullptr});
  }
  if (const auto* read = std::get_if<ReadRequest>(&request.body)) {
    auto records = snapshot.readable.any() ? storage.read_records(read->flow_ids) : Error{};
    if (!records) return make_reply(make_read_reply(snapshot, request.map_version, *read, {}));
    return make_reply(make_read_reply(snapshot, request.map_version, *read, *std::move(records)));
  }
  if (const auto* fetch = std::get_if<FetchRequest>(&request.body);
      fetch != nullptr && snapshot.knows_exclusions) {
    if (auto reply = answer_fetch(storage, *fetch)) return make_reply(*std::move(reply));
  }
  if (const auto* status = std::get_if<StatusRequest>(&request.body);
      status != nullptr && !snapshot.needs_client_time &&
      status->label.get_generation_number() <= snapshot.time_label.get_generation_number()) {
    return make_reply(make_status_reply(now, snapshot, *status, request.map_version));
  }
  return std::nullopt;
}

ReadReply make_read_reply(const ReplicaSnapshot& snapshot, std::uint64_t requester_map_version,
                          const ReadRequest& request,
                          std::vector<std::optional<SealedRecord>> records) {
  ReadReply reply;
  reply.results.reserve(request.ids.size());
  for (const RequestId id : request.ids) reply.results.push_back({.id = id});
  for (std::size_t index = 0; index < records.size(); ++index) {
    OperationResult& result = reply.results[index];
    const std::size_t partition_index = get_partition_index(request.flow_ids[index]);
    if (!snapshot.readable[partition_index]) continue;
    result.record = std::move(records[index]);
    if (result.record) {
      result.outcome = Outcome::kFound;
    } else if (snapshot.complete[partition_index] &&
               snapshot.is_current(partition_index, requester_map_version)) {
      result.outcome = Outcome::kAbsent;
    }
  }
  return reply;
}

StatusReply make_status_reply(MonotonicTime now, const ReplicaSnapshot& snapshot,
                              const StatusRequest& request, std::uint64_t requester_map_version) {
  std::optional<CopyStatus> copy_status;
  if (const std::optional<CopyProgress>& progress = snapshot.copy_progress;
      progress && request.is_from_store) {
    copy_status = {progress->partner, progress->eligible, progress->assigned,
                   now - std::min(now, progress->copied_until)};
  }
  return {.status = snapshot.status,
          .time = ClusterTime(now.time_since_epoch() + snapshot.clock_offset),
          .map = requester_map_version < snapshot.get_map_version() ? snapshot.map : nullptr,
          .label = snapshot.time_label.select_for_peer(request.label),
          .copy_status = copy_status};
}

}  // namespace sigedge::store
