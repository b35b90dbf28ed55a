// Compares Placement with multi-probe consistent hashing, whose lookup time is O(1).
// Compile with -O2 -Isrc, and link the libraries of sigedge-load.
#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <ctime>
#include <random>

#include "protocol/placement.h"

using namespace sigedge;

constexpr std::size_t kZoneCount = 3;

// One zone. An endpoint belongs to the point that follows any of its probes most closely.
class MultiProbeRing {
 public:
  MultiProbeRing(std::size_t node_count, int point_count, std::mt19937_64& random) {
    for (std::uint32_t index = 0; index < node_count * point_count; ++index) {
      points_.emplace_back(random(), index % node_count);
    }
    std::ranges::sort(points_);
    shift_ = 32 - std::bit_width(points_.size());
    for (std::uint64_t start = 0, index = 0; start >> 32 == 0; start += 1ULL << shift_) {
      while (index < points_.size() && points_[index].first < start) ++index;
      first_indexes_.push_back(index);
    }
  }

  std::uint32_t find_node(std::uint64_t seed, int probe_count) const {
    std::uint64_t best = UINT64_MAX;
    for (int probe = 0; probe < probe_count; ++probe) {
      seed = seed * 6364136223846793005 + 1442695040888963407;
      const std::uint32_t position = seed >> 32;
      std::size_t index = first_indexes_[position >> shift_];
      while (index < points_.size() && points_[index].first < position) ++index;
      const auto [point, node] = points_[index == points_.size() ? 0 : index];
      best = std::min(best, std::uint64_t{point - position} << 32 | node);
    }
    return best;
  }

 private:
  std::vector<std::pair<std::uint32_t, std::uint32_t>> points_;
  std::vector<std::uint32_t> first_indexes_;  // By the top bits of a position.
  int shift_;
};

double measure_cpu_us(std::size_t call_count, auto function) {
  const std::clock_t start = std::clock();
  for (std::size_t index = 0; index < call_count; ++index) function();
  return 1.0 * (std::clock() - start) / call_count;
}

int main() {
  std::mt19937_64 random;
  for (const std::size_t node_count : {3, 24, 300, 3000}) {
    std::vector<Placement::Node> nodes;
    for (std::size_t index = 0; index < node_count; ++index) {
      nodes.push_back({ProxyId{random()}, std::to_string(index % kZoneCount)});
    }
    const Placement placement(nodes);
    std::uint64_t checksum = 0;
    const auto rank_proxies = [&](std::size_t count) {
      const EndpointId endpoint{std::bit_cast<ByteArray<16>>(std::array{checksum, random()})};
      for (const ProxyId id : placement.rank_proxies(endpoint, count)) {
        checksum = checksum * 31 + static_cast<std::uint64_t>(id);
      }
    };
    for (std::size_t count = 0; count < 100; ++count) rank_proxies(count);
    const double time_us = measure_cpu_us(50'000, [&] { rank_proxies(3); });
    fmt::print("{} proxies: rendezvous {:.2f} us ({:x})", node_count, time_us, checksum >> 48);

    for (const auto [point_count, probe_count] : {std::pair{32, 32}, {128, 8}}) {
      std::vector<MultiProbeRing> rings;
      const double build_us = kZoneCount * measure_cpu_us(kZoneCount, [&] {
                                rings.emplace_back(node_count / kZoneCount, point_count, random);
                              });
      std::vector<int> loads(node_count);
      const std::size_t call_count = std::max<std::size_t>(100'000, 500 * node_count);
      const double lookup_us = measure_cpu_us(call_count, [&] {
        const std::uint64_t seed = random();
        for (std::size_t zone = 0; zone < kZoneCount; ++zone) {
          ++loads[rings[zone].find_node(seed, probe_count) * kZoneCount + zone];
        }
      });
      const auto [minimum, maximum] = std::ranges::minmax(loads);
      const double mean = 1.0 * call_count * kZoneCount / node_count;
      fmt::print("; {}x{}: {:.2f} us, build {:.1f} ms, load {:.2f} to {:.2f}", point_count,
                 probe_count, lookup_us, build_us / 1e3, minimum / mean, maximum / mean);
    }
    fmt::print("\n");
  }
}
