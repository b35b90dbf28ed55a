#pragma once

#include <deque>
#include <variant>

#include "checker/checks/datagram_decryption.h"
#include "client/routes/route_table.h"
#include "load/generator/generator_context.h"

namespace sigedge::load {

// Records the datagrams, route changes and handshakes of one thread's phones, and formats those
// that explain an incident. All phones append to one log, so that recording causes no cache miss.
// Not thread-safe.
class PhoneHistory {
 public:
  struct Datagram {
    std::uint16_t proxy_index = 0;
    Transport transport = Transport::kUdp;
    bool is_lost = false;  // In the access network, or at the NAT.
    Direction direction{};
    std::uint8_t frame_count = 0;
    std::array<std::uint8_t, kMaxFrameCount> frame_indexes{};  // In the variant `Frame`.
    std::uint8_t flag_mask = 0;                                // Bit i is the main flag of frame i.
    std::uint8_t fragment_index = 0;
    std::uint32_t message_number = 0;
    std::array<char, 11> message_prefix{};  // Up to the end of a response's status code.
  };

  // `context` must outlive the history.
  PhoneHistory(const GeneratorContext& context, std::size_t phone_count)
      : context_(context), route_hashes_(phone_count) {}

  // Each of these ignores a negative `time`.
  // `datagram` needs only its first three fields. `routes` may be null.
  void record_datagram(std::uint32_t phone_index, RunTime time, Datagram datagram, ByteView content,
                       const checker::FlowSecret& flow_secret, const client::RouteTable* routes);
  // Ignores routes that have not changed.
  void record_routes(std::uint32_t phone_index, RunTime time, const client::RouteTable& routes);
  // `text` and `detail` must have static storage.
  void record_note(std::uint32_t phone_index, RunTime time, std::string_view text,
                   std::string_view detail = {});

  // Returns one section of text for each incident.
  [[nodiscard]] std::string format_incidents(std::span<const checker::Incident> incidents) const;

 private:
  struct RouteState {
    std::uint16_t proxy_index = 0;
    std::uint8_t flag_mask = 0;
    std::uint8_t timeout_count = 0;
  };
  struct Routes {
    std::array<RouteState, 7> states;
    std::uint16_t count = 0;
  };
  using Note = std::pair<std::string_view, std::string_view>;

  struct Entry {
    std::chrono::duration<std::uint32_t, std::ratio<1, 10'000>> time;
    std::uint32_t phone_index = 0;
    std::variant<Datagram, Routes, Note> content;
  };

  void append_entry(std::uint32_t phone_index, RunTime time, decltype(Entry::content) content);
  static std::string format_entry(const Datagram& datagram);
  static std::string format_entry(const Routes& routes);
  static std::string format_entry(const Note& note);

  const GeneratorContext& context_;
  std::deque<Entry> entries_;
  std::vector<std::uint32_t> route_hashes_;
};

}  // namespace sigedge::load
