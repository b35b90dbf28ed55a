#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "net/certificate.h"
#include "protocol/wire/trunk_messages.h"

namespace sigedge::trunk {

// Not 0, and never reused by one process.
using ConnectionId = std::uint64_t;

// A worker has one trunk for each worker of the peer.
constexpr TrunkId make_trunk_id(ConnectionId id, std::size_t peer_index) {
  return id << 8 | peer_index;
}
constexpr ConnectionId get_connection_id(TrunkId trunk_id) { return trunk_id >> 8; }
constexpr std::size_t get_peer_index(TrunkId trunk_id) { return trunk_id & 0xff; }

// What the hub and the workers share of one open connection.
struct SharedConnection {
  SharedConnection(ConnectionId connection_id, net::CertificateInfo certificate,
                   std::size_t worker_count, std::size_t peer_count)
      : id(connection_id),
        peer(std::move(certificate)),
        peer_worker_count(peer_count),
        dequeued_byte_counts(worker_count * peer_count) {}

  // Of the messages of one trunk that have left the queue. Only the hub writes it.
  std::atomic<std::uint64_t>& get_dequeued_byte_count(std::size_t worker_index,
                                                      std::size_t peer_index) {
    return dequeued_byte_counts[worker_index * peer_worker_count + peer_index];
  }

  const ConnectionId id;
  const net::CertificateInfo peer;
  const std::size_t peer_worker_count;
  std::vector<std::atomic<std::uint64_t>> dequeued_byte_counts;
  // As in TrunkLoad.
  std::atomic<Duration> link_delay{};
  std::atomic<Duration> send_delay{};

  std::mutex outbox_mutex;
  Bytes outbox;                   // From EnvelopeBatch::move_entries().
  bool is_outbox_urgent = false;  // It has more than phones' acknowledgements.
};

}  // namespace sigedge::trunk
