#include "agent/retransmitter.h"

namespace sigedge::agent {
namespace {

constexpr Duration kTimerT1 = 500ms;
constexpr Duration kTimerT2 = 4s;
constexpr Duration kTransactionTimeout = 64 * kTimerT1;
constexpr std::size_t kMaxStoredByteCount = std::size_t{16} << 20;

auto make_transaction_key(const sip::Message& message, std::string_view awaited_method) {
  return std::tuple(std::string(message.top_via.branch),
                    std::string(message.get_value(sip::HeaderType::kCallId)), message.cseq_number,
                    std::string(awaited_method));
}

}  // namespace

Retransmitter::Retransmitter(net::EventLoop& loop, service::MetricsRegistry& metrics,
                             SendFunction send)
    : loop_(loop),
      send_(std::move(send)),
      retransmission_count_(metrics.add_counter("sigedge_agent_retransmissions_total",
                                                "SIP retransmissions for a phone on TCP.")),
      overflow_count_(metrics.add_counter(
          "sigedge_agent_retransmission_overflows_total",
          "Messages that were sent only once because the retransmission table was full.")) {}

void Retransmitter::send_message(Bytes message) {
  const sip::Message parsed = sip::parse_message(to_string_view(message));
  // The phone repeats a 2xx response to an INVITE, and its ACK, on any transport.
  const bool awaits_response = parsed.is_request() && parsed.method != "ACK";
  const bool awaits_ack = parsed.status_code >= 300 && parsed.cseq_method == "INVITE";
  const bool is_full = stored_byte_count_ + message.size() > kMaxStoredByteCount;
  if ((!awaits_response && !awaits_ack) || is_full) {
    if (awaits_response || awaits_ack) overflow_count_.increment();
    send_(std::move(message));
    return;
  }

  const TransactionKey key = make_transaction_key(parsed, awaits_ack ? "ACK" : parsed.method);
  remove_transaction(key);
  Transaction& transaction =
      transactions_.try_emplace(key, loop_, [this, key] { handle_timeout(key); }).first->second;
  transaction.interval = kTimerT1;
  transaction.max_interval = parsed.method == "INVITE" ? kTransactionTimeout : kTimerT2;
  transaction.expires_at = net::read_monotonic_time() + kTransactionTimeout;
  stored_byte_count_ += message.size();
  transaction.message = std::move(message);
  transmit_copy(key, transaction);
}

void Retransmitter::handle_send_complete(std::uint64_t message_number) {
  const auto key = keys_by_message_number_.extract(message_number);
  if (key.empty()) return;
  const auto entry = transactions_.find(key.mapped());
  if (entry != transactions_.end()) start_timer(entry->second);
}

void Retransmitter::handle_downlink(std::string_view text) {
  if (transactions_.empty()) return;
  const sip::Message message = sip::parse_message(text);
  if (message.is_request() && message.method != "ACK") return;
  const TransactionKey key = make_transaction_key(message, message.cseq_method);
  if (message.is_request() || message.status_code >= 200 || message.cseq_method == "INVITE") {
    remove_transaction(key);
  } else if (const auto entry = transactions_.find(key); entry != transactions_.end()) {
    // Only a retransmission makes the core repeat a lost final response to a non-INVITE request.
    entry->second.interval = kTimerT2;
  }
}

void Retransmitter::handle_timeout(const TransactionKey& key) {
  Transaction& transaction = transactions_.at(key);
  if (net::read_monotonic_time() >= transaction.expires_at) return remove_transaction(key);
  retransmission_count_.increment();
  transmit_copy(key, transaction);
}

void Retransmitter::transmit_copy(const TransactionKey& key, Transaction& transaction) {
  if (const auto message_number = send_(transaction.message)) {
    keys_by_message_number_.emplace(*message_number, key);
  } else {
    start_timer(transaction);
  }
}

void Retransmitter::start_timer(Transaction& transaction) {
  transaction.timer.start_at(
      std::min(net::read_monotonic_time() + transaction.interval, transaction.expires_at));
  transaction.interval = std::min(2 * transaction.interval, transaction.max_interval);
}

void Retransmitter::remove_transaction(const TransactionKey& key) {
  const auto entry = transactions_.extract(key);
  if (!entry.empty()) stored_byte_count_ -= entry.mapped().message.size();
}

}  // namespace sigedge::agent
