#pragma once

#include "fuzz/fixtures.h"
#include "protocol/transport.h"
#include "protocol/wire/datagram.h"
#include "protocol/wire/frames.h"
#include "protocol/wire/trunk_messages.h"

namespace sigedge::fuzz {

// Client epochs are the numbers below it.
inline constexpr std::uint8_t kClientEpochCount = 3;

// Turns a fuzzer's input into what an authenticated but hostile peer might send. Most values come
// from small ranges, so that they match the receiver's state, and some are extreme.
class ValueGenerator {
 public:
  explicit ValueGenerator(ByteView input) : reader_(input) {}

  [[nodiscard]] bool has_input() const { return reader_.has_remaining(); }
  [[nodiscard]] MonotonicTime get_time() const { return now_; }
  void advance_time();
  // Lets later values repeat the random numbers in `datagram`, which must be authentic.
  DatagramHeader learn_from_datagram(ByteView datagram);
  void learn_number(std::uint64_t number) { learned_numbers_.push_back(number); }

  // Returns a value in [0, count).
  std::uint8_t generate_index(std::size_t count) { return reader_.read_u8() % count; }
  bool generate_bool() { return generate_index(2) == 1; }
  std::uint64_t generate_number();
  ClusterTime generate_cluster_time();
  Transport generate_transport() { return Transport{generate_index(2)}; }
  Epoch generate_epoch() { return {{generate_index(4)}}; }
  EndpointId generate_endpoint();
  RouteList generate_routes();
  HomeList generate_homes();
  Bytes generate_message();
  // Returns encoded frames of at most `max_size` bytes, which may be malformed.
  Bytes generate_frames(std::size_t max_size);
  // Returns an authentic datagram. Every flow secret is zero.
  Bytes generate_datagram(const DatagramHeader& header, std::uint64_t echo = 0);
  Bytes generate_trunk_message();

 private:
  Frame generate_frame();
  FragmentFrame generate_fragment();
  Duration generate_duration() { return 1ms * (1 << generate_index(20)) - 1ms; }
  GatewayId generate_gateway_id();
  AdmissionLevel generate_admission_level();
  RouteCapacity generate_capacity();
  RelayedFrame generate_relayed_frame(ByteView frames);

  ByteReader reader_;
  MonotonicTime now_ = kStartTime;
  std::vector<std::uint64_t> learned_numbers_{0};
};

}  // namespace sigedge::fuzz
