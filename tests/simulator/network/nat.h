#pragma once

#include <algorithm>
#include <map>

#include "base/socket_address.h"
#include "base/time.h"

namespace sigedge::simulator {

enum class NatType : std::uint8_t { kNone, kPortRestricted, kSymmetric };

// The address translation in front of one phone. Only outbound datagrams refresh a mapping.
class Nat {
 public:
  Nat(NatType type, const IpAddress& public_ip, Duration mapping_timeout)
      : type_(type), public_ip_(public_ip), mapping_timeout_(mapping_timeout) {}

  // Returns the source address that `destination` sees.
  SocketAddress translate_outbound(Duration time, const SocketAddress& destination) {
    Mapping& mapping = mappings_[destination];
    if (type_ == NatType::kSymmetric) {
      refresh_mapping(time, mapping);
    } else {
      if (type_ != NatType::kNone) refresh_mapping(time, shared_mapping_);
      mapping = shared_mapping_;
    }
    return {public_ip_, mapping.port};
  }

  [[nodiscard]] bool admits_inbound(Duration time, const SocketAddress& source,
                                    const SocketAddress& destination) const {
    if (destination.ip != public_ip_) return false;
    if (type_ == NatType::kNone) return true;
    const auto mapping = mappings_.find(source);
    return mapping != mappings_.end() && mapping->second.port == destination.port &&
           time < mapping->second.expires_at;
  }

  // A TCP connection has a port of its own, which does not expire.
  SocketAddress allocate_tcp_source() { return {public_ip_, ++last_port_}; }
  [[nodiscard]] bool has_ip(const IpAddress& ip) const { return ip == public_ip_; }

  // Returns how many mappings were replaced after they had expired.
  [[nodiscard]] std::size_t get_expiry_count() const { return expiry_count_; }

  void change_address() {
    ++public_ip_.bytes.back();
    mappings_.clear();
  }

 private:
  struct Mapping {
    std::uint16_t port = 1024;
    Duration expires_at{};
  };

  void refresh_mapping(Duration time, Mapping& mapping) {
    if (time >= mapping.expires_at) {
      if (mapping.expires_at > 0s) ++expiry_count_;
      mapping.port = ++last_port_;
    }
    mapping.expires_at = time + mapping_timeout_;
  }

  NatType type_;
  IpAddress public_ip_;
  Duration mapping_timeout_;
  std::uint16_t last_port_ = 1024;
  std::size_t expiry_count_ = 0;
  Mapping shared_mapping_;  // For UDP to every destination, unless the NAT is symmetric.
  std::map<SocketAddress, Mapping> mappings_;
};

}  // namespace sigedge::simulator
