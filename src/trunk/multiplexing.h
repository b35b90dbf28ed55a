// How the trunks between two processes share one connection. docs/trunk.md is the specification.
#pragma once

#include <bit>
#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/wire/trunk_messages.h"

namespace sigedge::trunk {

inline constexpr std::string_view kSharedAlpn = "sigedge-trunk/3";
// Of release 0.4.0: the connection has one trunk, and its messages have no header.
inline constexpr std::string_view kUnsharedAlpn = "sigedge-trunk/2";

inline constexpr std::size_t kMaxWorkerCount = 64;
inline constexpr std::size_t kMaxChannelMessageSize =
    kMaxTrunkMessageSize + 1 + kMaxWorkerCount / 8;

// A trunk message from one worker to some workers of the other process.
struct Envelope {
  std::size_t sender_index = 0;
  std::uint64_t receiver_mask = 0;  // Not 0. Bit i is the worker with index i.
  ByteView message;
};

void for_each_index(std::uint64_t mask, const auto& function) {
  for (; mask != 0; mask &= mask - 1) function(std::countr_zero(mask));
}

// The first message of each side. It is repeated when `write_interval` changes.
struct ConnectionSettings {
  std::size_t worker_count = 1;
  Duration write_interval{};  // The sender asks for this time between the other side's writes.
};

Bytes encode_settings(const ConnectionSettings& settings);
// Returns nothing if `bytes` is malformed or names a worker that does not exist.
std::optional<std::variant<Envelope, ConnectionSettings>> decode_channel_message(
    ByteView bytes, std::size_t sender_count, std::size_t receiver_count);

// The envelopes of one worker for one connection. Identical messages for several receivers share
// one, so a status or report crosses the link once. Each receiver's messages stay in order.
class EnvelopeBatch {
 public:
  struct Entry {
    Envelope envelope;
    ByteView encoding;
  };

  EnvelopeBatch(std::size_t sender_index, std::size_t receiver_count)
      : sender_index_(sender_index), receiver_count_(receiver_count) {}

  void add_message(std::size_t receiver_index, ByteView message);
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  // Appends the batch to `queue`, and empties it.
  void move_entries(Bytes& queue);
  // Removes the first entry from `queue`, which holds what move_entries() has appended.
  static Entry take_entry(ByteView& queue, std::size_t receiver_count);
  static void append_entry(Bytes& queue, const Entry& entry);

 private:
  std::size_t sender_index_;
  std::size_t receiver_count_;
  Bytes entries_;  // Each has a u16 size.
  std::vector<std::size_t> entry_offsets_;
};

}  // namespace sigedge::trunk
