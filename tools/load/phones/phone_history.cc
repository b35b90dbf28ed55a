#include "load/phones/phone_history.h"

#include <fmt/format.h>

#include "base/quote.h"

namespace sigedge::load {
namespace {

// These bound the section of a busy phone.
constexpr std::ptrdiff_t kMaxEntryCountBefore = 30;
constexpr std::ptrdiff_t kMaxMessageEntryCount = 400;
constexpr std::ptrdiff_t kMaxEntryCountAfter = 20;

constexpr std::array kRouteFlagNames = {"open",   "answering", "unvalidated", "probing",
                                        "missed", "failed",    "unavailable", "minority"};

std::uint8_t get_route_flags(const client::Path& path) {
  const std::array<bool, kRouteFlagNames.size()> flags = {
      path.state != client::Path::State::kClosed,
      path.is_answering(),
      path.was_contacted() && path.state != client::Path::State::kOpen,
      path.is_probing,
      path.miss_count != 0,
      path.has_failed(),
      path.is_unavailable,
      path.is_minority()};
  std::uint8_t mask = 0;
  for (std::size_t index = 0; index < flags.size(); ++index)
    mask |= (flags[index] ? 1U : 0U) << index;
  return mask;
}

// Returns the name and the value of the flag that a history shows for `frame`.
std::pair<std::string_view, bool> get_main_flag(const Frame& frame) {
  if (const auto* status = std::get_if<PhoneStatusFrame>(&frame))
    return {"quiet", status->is_quiet};
  if (const auto* name = std::get_if<GatewayNameFrame>(&frame))
    return {"retransmission", name->is_retransmission};
  if (const auto* ack = std::get_if<AckFrame>(&frame))
    return {"partial", ack->missing_fragments != 0};
  if (const auto* challenge = std::get_if<PathChallengeFrame>(&frame))
    return {"address change", challenge->is_address_change};
  return {};
}

// Returns "Ack" for sigedge::AckFrame.
template <typename T>
std::string_view get_frame_name() {
  std::string_view name = __PRETTY_FUNCTION__;
  name = name.substr(0, name.rfind("Frame"));
  return name.substr(name.rfind(':') + 1);
}

// Returns the names of each frame type and of its main flag.
template <typename... Types>
auto list_frame_names(const std::variant<Types...>& /*frame*/) {
  return std::array{
      std::pair(get_frame_name<Types>(), get_main_flag(Frame(std::in_place_type<Types>)).first)...};
}

// A route's key saves a key derivation, which takes several times as long as the decryption.
FrameList decrypt_with_route_key(ByteView content, const DatagramHeader& header,
                                 const client::RouteTable& routes, PlaintextBuffer& buffer) {
  for (const client::Route& route : routes) {
    if (route.entry.epoch != header.epoch) continue;
    return checker::decrypt_frames(
        header.direction == Direction::kUplink ? route.uplink_key : route.downlink_key, content,
        buffer);
  }
  return {};
}

}  // namespace

void PhoneHistory::record_datagram(std::uint32_t phone_index, RunTime time, Datagram datagram,
                                   ByteView content, const checker::FlowSecret& flow_secret,
                                   const client::RouteTable* routes) {
  if (time < 0s) return;
  const DatagramHeader header = *decode_datagram_header(content);
  PlaintextBuffer buffer;
  FrameList frames;
  if (routes != nullptr) frames = decrypt_with_route_key(content, header, *routes, buffer);
  if (frames.empty()) frames = checker::decrypt_frames(flow_secret, content, buffer);

  datagram.direction = header.direction;
  for (const Frame& frame : frames) {
    if (get_main_flag(frame).second) datagram.flag_mask |= 1U << datagram.frame_count;
    datagram.frame_indexes[datagram.frame_count++] = frame.index();
  }
  if (const auto* fragment = find_frame<FragmentFrame>(frames)) {
    datagram.message_number = fragment->message_id.number;
    datagram.fragment_index = fragment->index;
    if (fragment->index == 0) {
      to_string_view(fragment->content)
          .copy(datagram.message_prefix.data(), datagram.message_prefix.size());
    }
  } else if (const auto* ack = find_frame<AckFrame>(frames)) {
    datagram.message_number = ack->message_id.number;
  }
  append_entry(phone_index, time, datagram);
}

void PhoneHistory::record_routes(std::uint32_t phone_index, RunTime time,
                                 const client::RouteTable& routes) {
  if (time < 0s) return;
  Routes entry;
  std::uint32_t hash = 0;
  for (const client::Route& route : routes) {
    const std::optional<std::uint16_t> proxy_index = context_.find_proxy_index(route.entry.address);
    if (!proxy_index || entry.count == entry.states.size()) continue;
    const RouteState state{*proxy_index, get_route_flags(route.path), route.path.timeout_count};
    entry.states[entry.count++] = state;
    hash = absl::HashOf(hash, state.proxy_index, state.flag_mask, state.timeout_count);
  }
  if (std::exchange(route_hashes_[phone_index], hash) != hash)
    append_entry(phone_index, time, entry);
}

void PhoneHistory::record_note(std::uint32_t phone_index, RunTime time, std::string_view text,
                               std::string_view detail) {
  if (time >= 0s) append_entry(phone_index, time, Note{text, detail});
}

std::string PhoneHistory::format_incidents(std::span<const checker::Incident> incidents) const {
  absl::flat_hash_map<std::uint32_t, std::vector<Entry>> entries_by_phone;
  for (const checker::Incident& incident : incidents)
    entries_by_phone.try_emplace(incident.phone_index);
  for (const Entry& entry : entries_) {
    const auto phone = entries_by_phone.find(entry.phone_index);
    if (phone != entries_by_phone.end()) phone->second.push_back(entry);
  }

  std::string text;
  for (const checker::Incident& incident : incidents) {
    text += fmt::format("== {}\n", incident.description);
    const std::vector<Entry>& entries = entries_by_phone[incident.phone_index];
    const auto get_time = [](const Entry& entry) { return RunTime(entry.time); };
    auto first = std::ranges::lower_bound(entries, incident.interval.start, {}, get_time);
    auto last = std::ranges::upper_bound(first, entries.end(), incident.interval.end, {}, get_time);
    std::ranges::advance(first, -kMaxEntryCountBefore, entries.begin());
    std::ranges::advance(last, kMaxEntryCountAfter, entries.end());
    std::ptrdiff_t message_entry_count = 0;
    for (const Entry& entry : std::span(first, last)) {
      const auto* const datagram = std::get_if<Datagram>(&entry.content);
      if (datagram != nullptr && datagram->message_number != 0 &&
          ++message_entry_count >= kMaxMessageEntryCount) {
        if (message_entry_count == kMaxMessageEntryCount)
          text += "  (further messages are omitted)\n";
        continue;
      }
      text += fmt::format(
          "{} {:8.4f}  {}\n", incident.interval.contains({entry.time, entry.time}) ? '*' : ' ',
          checker::to_seconds(entry.time),
          std::visit([](const auto& content) { return format_entry(content); }, entry.content));
    }
    text += '\n';
  }
  return text;
}

void PhoneHistory::append_entry(std::uint32_t phone_index, RunTime time,
                                decltype(Entry::content) content) {
  entries_.push_back(
      {std::chrono::floor<decltype(Entry::time)>(time), phone_index, std::move(content)});
}

std::string PhoneHistory::format_entry(const Datagram& datagram) {
  std::string text =
      fmt::format("{} proxy:{}{}", datagram.direction == Direction::kUplink ? "->" : "<-",
                  datagram.proxy_index, datagram.transport == Transport::kTcp ? " on TCP" : "");
  const auto frame_names = list_frame_names(Frame{});
  for (std::size_t index = 0; index < datagram.frame_count; ++index) {
    const auto& [frame_name, flag_name] = frame_names.at(datagram.frame_indexes[index]);
    text += fmt::format(" {}", frame_name);
    if ((datagram.flag_mask >> index & 1) != 0) text += fmt::format("({})", flag_name);
  }
  if (datagram.message_number != 0) text += fmt::format(", message {}", datagram.message_number);
  if (datagram.fragment_index != 0) text += fmt::format(", fragment {}", datagram.fragment_index);
  if (const auto& prefix = datagram.message_prefix; prefix[0] != 0) {
    text += ' ' + quote_text(std::string_view(prefix.data(), prefix.size()));
  }
  return text + (datagram.is_lost ? ", LOST in the access network" : "");
}

std::string PhoneHistory::format_entry(const Routes& routes) {
  std::string text = "   routes:";
  for (const RouteState& state : std::span(routes.states).first(routes.count)) {
    std::vector<std::string> names;
    for (std::size_t index = 0; index < kRouteFlagNames.size(); ++index) {
      if ((state.flag_mask >> index & 1) != 0) names.emplace_back(kRouteFlagNames[index]);
    }
    if (state.timeout_count > 0) names.push_back(fmt::format("timeouts={}", state.timeout_count));
    text += fmt::format(" {}[{}]", state.proxy_index, fmt::join(names, " "));
  }
  return text;
}

std::string PhoneHistory::format_entry(const Note& note) {
  return fmt::format("   {}{}", note.first, note.second);
}

}  // namespace sigedge::load
