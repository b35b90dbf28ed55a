#include "trunk/worker_trunks.h"

#include "base/byte_io.h"
#include "base/overloaded.h"
#include "net/buffer.h"
#include "protocol/wire/frames.h"
#include "trunk/trunk_hubs.h"

namespace sigedge::trunk {
namespace {

// A worker that finds this much input has fallen behind.
constexpr std::size_t kMinBacklogSize = std::size_t{256} << 10;

// A gateway's has no identity, and must not wait: if the gateway fails meanwhile, the phone repeats
// a request that the core already has.
bool is_phone_acknowledgement(ByteView message) {
  const std::optional<TrunkMessage> decoded = decode_trunk_message(message);
  const RelayedFrame* relayed = decoded ? find_relayed_frame(*decoded) : nullptr;
  return relayed != nullptr && !relayed->identity.empty() && !relayed->frame.empty() &&
         relayed->frame.front() == AckFrame::kType;
}

}  // namespace

WorkerTrunks::WorkerTrunks(net::EventLoop& loop, TrunkHubs& hubs, std::size_t worker_index,
                           TrunkCallbacks callbacks)
    : loop_(loop), hubs_(hubs), worker_index_(worker_index), callbacks_(std::move(callbacks)) {
  for (std::size_t index = 0; index < hubs.get_hub_count(); ++index) {
    hubs.get_hub(index).attach_worker(worker_index, *this);
  }
}

bool WorkerTrunks::send_message(TrunkId trunk_id, ByteView message) {
  const auto entry = connections_.find(get_connection_id(trunk_id));
  if (entry == connections_.end()) return false;
  Connection& connection = entry->second;
  Trunk& trunk = connection.trunks[get_peer_index(trunk_id)];
  if (!trunk.is_open ||
      connection.count_queued_bytes(worker_index_, trunk_id) + message.size() > kMaxTrunkQueueSize)
    return false;
  if (connection.batch.is_empty()) written_ids_.push_back(entry->first);
  connection.batch.add_message(get_peer_index(trunk_id), message);
  connection.is_batch_urgent = connection.is_batch_urgent || !is_phone_acknowledgement(message);
  trunk.written_byte_count += message.size();
  output_task_.schedule();
  return true;
}

void WorkerTrunks::close_trunk(TrunkId trunk_id) {
  const auto entry = connections_.find(get_connection_id(trunk_id));
  if (entry == connections_.end()) return;
  entry->second.trunks[get_peer_index(trunk_id)].is_open = false;
  hubs_.get_connection_hub(entry->first).request_close(entry->first);
}

TrunkLoad WorkerTrunks::get_load(TrunkId trunk_id) const {
  const Connection* connection = find_connection(trunk_id);
  if (connection == nullptr) return {};
  return {connection->count_queued_bytes(worker_index_, trunk_id), connection->shared->link_delay,
          connection->shared->send_delay};
}

void WorkerTrunks::append_input(Bytes& input, TrunkId trunk_id, ByteView message) {
  ByteArray<sizeof(TrunkId) + 2> header;
  ByteWriter writer(header);
  writer.write_u64(trunk_id);
  writer.write_u16(message.size());
  net::append_bytes(input, header);
  net::append_bytes(input, message);
}

void WorkerTrunks::post_event(Event event) {
  if (const auto* input = std::get_if<Bytes>(&event)) unread_byte_count_ += input->size();
  hubs_.get_hub(0).hand_over(loop_, [this, event = std::move(event)]() mutable {
    events_.push_back(std::move(event));
    event_task_.schedule();
  });
}

std::size_t WorkerTrunks::Connection::count_queued_bytes(std::size_t worker_index,
                                                         TrunkId trunk_id) const {
  const std::size_t peer_index = get_peer_index(trunk_id);
  return trunks[peer_index].written_byte_count -
         shared->get_dequeued_byte_count(worker_index, peer_index).load(std::memory_order_relaxed);
}

const WorkerTrunks::Connection* WorkerTrunks::find_connection(TrunkId trunk_id) const {
  const auto entry = connections_.find(get_connection_id(trunk_id));
  return entry != connections_.end() && entry->second.trunks[get_peer_index(trunk_id)].is_open
             ? &entry->second
             : nullptr;
}

void WorkerTrunks::handle_events() {
  std::size_t byte_count = 0;
  for (; !events_.empty(); events_.pop_front()) {
    std::visit(Overloaded{[&](const std::shared_ptr<SharedConnection>& shared) {
                            open_connection(shared);
                          },
                          [&](const ClosedConnection& closed) { close_connection(closed.id); },
                          [&](const Bytes& input) {
                            deliver_messages(input);
                            byte_count += input.size();
                          }},
               events_.front());
  }
  unread_byte_count_ -= byte_count;
  if (byte_count >= kMinBacklogSize) loop_.report_backlog();
}

void WorkerTrunks::open_connection(const std::shared_ptr<SharedConnection>& shared) {
  const std::size_t trunk_count = shared->peer_worker_count;
  connections_.emplace(shared->id, Connection{shared, EnvelopeBatch(worker_index_, trunk_count),
                                              std::vector<Trunk>(trunk_count)});
  for (std::size_t index = 0; index < trunk_count; ++index) {
    callbacks_.on_open(make_trunk_id(shared->id, index), shared->peer);
  }
}

void WorkerTrunks::close_connection(ConnectionId id) {
  const std::vector<Trunk> trunks = std::move(connections_.extract(id).mapped().trunks);
  for (std::size_t index = 0; index < trunks.size(); ++index) {
    if (trunks[index].is_open) callbacks_.on_close(make_trunk_id(id, index));
  }
}

void WorkerTrunks::deliver_messages(ByteView input) {
  ByteReader reader(input);
  while (reader.has_remaining()) {
    std::array<TrunkId, 64> trunk_ids;
    std::array<ByteView, trunk_ids.size()> messages;
    std::size_t count = 0;
    for (; count < messages.size() && reader.has_remaining(); ++count) {
      trunk_ids[count] = reader.read_u64();
      messages[count] = reader.read_bytes(reader.read_u16());
    }
    if (callbacks_.on_batch) callbacks_.on_batch(std::span(messages).first(count));
    for (std::size_t index = 0; index < count; ++index) {
      if (find_connection(trunk_ids[index]) != nullptr)
        callbacks_.on_message(trunk_ids[index], messages[index]);
    }
  }
}

void WorkerTrunks::publish_output() {
  for (const ConnectionId id : written_ids_) {
    const auto entry = connections_.find(id);
    if (entry == connections_.end()) continue;
    SharedConnection& shared = *entry->second.shared;
    const std::scoped_lock lock(shared.outbox_mutex);
    entry->second.batch.move_entries(shared.outbox);
    shared.is_outbox_urgent |= std::exchange(entry->second.is_batch_urgent, false);
  }
  for (const ConnectionId id : written_ids_) hubs_.get_connection_hub(id).request_write();
  written_ids_.clear();
}

}  // namespace sigedge::trunk
