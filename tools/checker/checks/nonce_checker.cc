#include "checker/checks/nonce_checker.h"

#include "base/prefetch.h"

namespace sigedge::checker {
namespace {

constexpr std::size_t kRecentObservationCount = 1 << 18;
constexpr std::uint32_t kFirstSequenceNumberCount = 4096;

// A counter's consecutive numbers get neighbouring slots, which saves cache and TLB misses.
std::size_t get_slot_index(const DatagramHeader& header) {
  return (absl::HashOf(header.sequence_number >> 32, header.epoch) + header.sequence_number) %
         kRecentObservationCount;
}

}  // namespace

NonceChecker::NonceChecker(RunRecord& record)
    : record_(record), recent_observations_(kRecentObservationCount) {}

void NonceChecker::prefetch_slot(const DatagramHeader& header) const {
  prefetch_memory(&recent_observations_[get_slot_index(header)], 1);
}

bool NonceChecker::check_datagram(std::size_t proxy_index, const DatagramHeader& header,
                                  ByteView datagram) {
  EpochState& epoch = epochs_[header.epoch];
  if (epoch.epoch_number == 0) {
    epoch = {proxy_index, static_cast<std::uint32_t>(epochs_.size())};
  } else if (epoch.proxy_index != proxy_index) {
    record_.add_violation("P3: two proxies sealed datagrams under one epoch (I1)",
                          fmt::format("epoch {} from proxy:{} and proxy:{}",
                                      to_string(header.epoch), epoch.proxy_index, proxy_index));
  }

  const std::uint64_t sequence_number = header.sequence_number;
  const Observation current{sequence_number, epoch.epoch_number,
                            ByteReader(datagram.last(4)).read_u32()};
  Observation& slot = static_cast<std::uint32_t>(sequence_number) < kFirstSequenceNumberCount
                          ? epoch.first_observations[sequence_number]
                          : recent_observations_[get_slot_index(header)];
  const Observation previous = std::exchange(slot, current);
  if (previous.sequence_number != sequence_number || previous.epoch_number != epoch.epoch_number) {
    return true;
  }
  if (previous.tag_suffix == current.tag_suffix) return false;
  record_.add_violation("P3: two datagrams have the same epoch and sequence number (I2)",
                        fmt::format("epoch {}, sequence number {}, from proxy:{}",
                                    to_string(header.epoch), sequence_number, proxy_index));
  return true;
}

}  // namespace sigedge::checker
