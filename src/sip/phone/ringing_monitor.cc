#include "sip/phone/ringing_monitor.h"

namespace sigedge::sip {
namespace {

constexpr std::string_view kQueryCallIdPrefix = "sigedge-ringing-";
constexpr Duration kQueryInterval = 10s;
// A node that pauses for less than kLossConfirmationDelay keeps its calls.
constexpr int kRequiredLossReportCount = 2;
constexpr Duration kLossConfirmationDelay = 5s;
// Further calls are not monitored.
constexpr std::size_t kMaxMonitoredBytes = std::size_t{16} << 20;

std::string make_query_call_id(const Message& message) {
  return std::string(kQueryCallIdPrefix) + encode_hex(make_request_key(message, "INVITE"));
}

// The first Via is the gateway's.
std::string_view get_core_branch(const Message& invite) {
  const auto vias = invite.get_elements(HeaderType::kVia);
  const std::optional<Via> via = vias.size() < 2 ? std::nullopt : parse_via(vias[1]);
  return via && is_token(via->branch) ? via->branch : "query";
}

// The route set and the To tag lead it to the call's node, or to a substitute if that has failed.
// Max-Forwards ends it there, and its own Call-ID keeps it out of the call's dialog.
Bytes make_query(const Message& invite, std::string_view call_id, std::uint32_t ringing_seconds) {
  const std::string number = std::to_string(ringing_seconds);
  std::string text;
  append_parts(text,
               {"OPTIONS sip:ringing.invalid SIP/2.0\r\n",
                "Via: SIP/2.0/TCP ringing.invalid;branch=z9hG4bK", call_id, "-", number, kCrlf});
  for (const std::string_view route : invite.get_elements(HeaderType::kRecordRoute)) {
    append_parts(text, {"Route: ", route, kCrlf});
  }
  append_parts(text,
               {"Max-Forwards: 1\r\n", "From: <sip:anonymous@anonymous.invalid>;tag=query\r\n",
                "To: <sip:ringing.invalid>;tag=", get_core_branch(invite), "\r\nCall-ID: ", call_id,
                "\r\nCSeq: ", number, " OPTIONS\r\nContent-Length: 0\r\n\r\n"});
  return copy_bytes(to_byte_view(text));
}

}  // namespace

bool RingingMonitor::receive_message(MonotonicTime now, const Message& message) {
  if (!message.is_valid()) return true;
  if (is_initial_invite(message) && invite_byte_count_ < kMaxMonitoredBytes) {
    const auto [entry, is_new] =
        calls_.try_emplace(make_query_call_id(message), Call{std::string(message.text), now});
    if (is_new) invite_byte_count_ += message.text.size();
    schedule_request(entry, now + kQueryInterval);
  }
  const std::string_view call_id = message.get_value(HeaderType::kCallId);
  if (message.is_request() || !call_id.starts_with(kQueryCallIdPrefix)) return true;

  const auto entry = calls_.find(call_id);
  if (entry == calls_.end() || message.status_code < 200 ||
      message.cseq_number != entry->second.pending_cseq_number) {
    return false;
  }
  Call& call = entry->second;
  call.pending_cseq_number = 0;
  const Header* reason = message.find_header("Sigedge-Reason");
  if (reason != nullptr && reason->value == "call-cancelled") {
    call.loss_report_count = kRequiredLossReportCount;
    schedule_request(entry, now);
  } else if (reason == nullptr || reason->value != "call-lost") {
    call.loss_report_count = 0;
  } else {
    const bool is_confirmed = ++call.loss_report_count >= kRequiredLossReportCount;
    schedule_request(entry, is_confirmed ? now : now + kLossConfirmationDelay);
  }
  return false;
}

void RingingMonitor::record_sent_message(const Message& message) {
  if (calls_.empty() || !message.is_valid() || message.status_code < 200 ||
      message.cseq_method != "INVITE") {
    return;
  }
  const auto entry = calls_.find(make_query_call_id(message));
  if (entry != calls_.end()) erase_call(entry);
}

std::optional<RingingMonitor::Request> RingingMonitor::take_due_request(MonotonicTime now) {
  while (get_next_deadline() <= now) {
    const auto entry = calls_.find(deadlines_.begin()->second);
    Call& call = entry->second;
    const Message invite = parse_message(call.invite);
    if (call.loss_report_count >= kRequiredLossReportCount) {
      Request cancel{Side::kPeer, make_cancel(invite)};
      erase_call(entry);
      return cancel;
    }
    if (now - call.started_at < kRingingTimeout) {
      call.pending_cseq_number = (now - call.started_at) / 1s;
      schedule_request(entry, now + kQueryInterval);
      return Request{Side::kFlow, make_query(invite, entry->first, call.pending_cseq_number)};
    }
    erase_call(entry);
  }
  return std::nullopt;
}

void RingingMonitor::schedule_request(Calls::iterator entry, MonotonicTime due_at) {
  deadlines_.erase({std::exchange(entry->second.due_at, due_at), entry->first});
  deadlines_.emplace(due_at, entry->first);
}

void RingingMonitor::erase_call(Calls::iterator entry) {
  invite_byte_count_ -= entry->second.invite.size();
  deadlines_.erase({entry->second.due_at, entry->first});
  calls_.erase(entry);
}

}  // namespace sigedge::sip
