// The datagram envelope: a cleartext header, encrypted frames and an authentication tag.
#pragma once

#include <optional>

#include "crypto/aead.h"
#include "crypto/hash.h"
#include "protocol/identifiers.h"
#include "protocol/limits.h"
#include "protocol/wire/request_label.h"

namespace sigedge {

// The values are the first byte of an ordinary datagram.
enum class Direction : std::uint8_t { kUplink = 0x10, kDownlink = 0x11 };

// Each class has its own queue in a proxy, which serves them in the order ordinary, path check,
// keepalive, new route. No class therefore gains over an ordinary datagram. Twice the value is
// added to the first byte of an uplink datagram. One with a request label is ordinary.
enum class TrafficClass : std::uint8_t { kOrdinary, kKeepalive, kPathCheck, kNewRoute };
inline constexpr std::size_t kTrafficClassCount = 4;

inline constexpr std::size_t kDatagramFlowIdOffset = 1;

// Random in each process that resumes a saved flow, and selects that process's keys (I2). It is 0
// in the process that made the handshake.
enum class ClientEpoch : std::uint64_t {};
// Set in the first byte of an uplink datagram whose client epoch is not 0.
inline constexpr std::uint8_t kResumedTypeBit = 0x80;

struct DatagramHeader {
  Direction direction{};
  FlowId flow_id;
  Epoch epoch;
  std::uint64_t sequence_number = 0;
  TrafficClass traffic_class{};
  ClientEpoch client_epoch{};  // Only an uplink datagram names it.
};

using DatagramBuffer = ByteArray<kMaxResumedDatagramSize>;
using PlaintextBuffer = ByteArray<kMaxPlaintextSize>;

// Returns nothing if the size or the first byte of `datagram` is invalid. The header is not
// authentic until open_datagram() succeeds.
std::optional<DatagramHeader> decode_datagram_header(ByteView datagram);

// The result is arbitrary if the first byte of `datagram` is invalid.
inline TrafficClass get_traffic_class(ByteView datagram) {
  if (datagram.empty() || is_request_label(datagram[0])) return TrafficClass::kOrdinary;
  return static_cast<TrafficClass>(datagram[0] / 2 % kTrafficClassCount);
}

AeadKey derive_traffic_key(const SecretKey& flow_secret, Direction direction, const FlowId& flow_id,
                           const Epoch& epoch, ClientEpoch client_epoch = {});

// Returns the plaintext, which is in `buffer`, or nothing if `datagram` is not authentic. Requires
// that decode_datagram_header() accepted `datagram`.
std::optional<ByteView> open_datagram(const AeadKey& key, ByteView datagram,
                                      PlaintextBuffer& buffer);

// Owns the one counter from which a proxy worker, or one flow of a phone, takes the sequence
// numbers for all of its keys (I2). It cannot be copied or reset, because either would reuse
// nonces.
class DatagramSealer {
 public:
  DatagramSealer(Direction direction, std::uint64_t first_sequence_number,
                 ClientEpoch client_epoch = {})
      : direction_(direction),
        client_epoch_(client_epoch),
        next_sequence_number_(first_sequence_number) {}
  DatagramSealer(const DatagramSealer&) = delete;
  DatagramSealer& operator=(const DatagramSealer&) = delete;

  // Returns the datagram, which is in `buffer`. A `request_label` other than 0 is its first byte.
  ByteView seal_datagram(const AeadKey& key, const FlowId& flow_id, const Epoch& epoch,
                         ByteView plaintext, DatagramBuffer& buffer,
                         TrafficClass traffic_class = {}, std::uint8_t request_label = 0);

  void skip_sequence_numbers(std::uint64_t count) { next_sequence_number_ += count; }

  [[nodiscard]] ClientEpoch get_client_epoch() const { return client_epoch_; }
  [[nodiscard]] std::uint64_t get_next_sequence_number() const { return next_sequence_number_; }

 private:
  Direction direction_;
  ClientEpoch client_epoch_;
  std::uint64_t next_sequence_number_;
};

}  // namespace sigedge
