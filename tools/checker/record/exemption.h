#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace sigedge::checker {

// The conditions of P2 that can be missing for a late or lost message.
enum class Exemption : std::uint8_t {
  kNoGateway,
  kNoProxy,
  kOverload,
  kStalledGateway,
  kNoRoute,
  kNoRecord,
  kNoOpenRoute,
  kRegionCut,
};

constexpr std::string_view describe_exemption(Exemption exemption) {
  constexpr std::array<std::string_view, 8> kDescriptions = {
      "every gateway had failed",
      "every proxy had failed",
      "a node or its link was overloaded",
      "the gateway that the core chose was paused or cut off",
      "every proxy in the phone's route list had failed",
      "the phone had no open route, and its record may have had no ready replica",
      "no running proxy had an open route to the phone",
      "the core's region was cut off from the one that served the phone"};
  return kDescriptions.at(static_cast<std::size_t>(exemption));
}

}  // namespace sigedge::checker
