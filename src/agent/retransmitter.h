#pragma once

#include <functional>
#include <map>
#include <string>
#include <tuple>

#include "base/bytes.h"
#include "net/event_loop.h"
#include "service/metrics.h"
#include "sip/message.h"

namespace sigedge::agent {

// Runs SIP's retransmission timers A, E and G (RFC 3261 section 17) on behalf of a phone on TCP.
// Such a phone sends each message once, although the hop from the gateway to the core may be UDP.
class Retransmitter {
 public:
  // Returns the message number, or nothing if the flow refused the message.
  using SendFunction = std::function<std::optional<std::uint64_t>(Bytes message)>;

  Retransmitter(net::EventLoop& loop, service::MetricsRegistry& metrics, SendFunction send);

  // Sends `message`. A request is repeated until it is answered, and an INVITE's failure response
  // until its ACK arrives.
  void send_message(Bytes message);
  // The flow itself is reliable, so the timer starts only when the previous copy has left it.
  void handle_send_complete(std::uint64_t message_number);
  void handle_downlink(std::string_view text);

 private:
  // The top Via's branch, the Call-ID, and the CSeq number and method of the awaited message.
  using TransactionKey = std::tuple<std::string, std::string, std::uint32_t, std::string>;

  struct Transaction {
    Transaction(net::EventLoop& loop, net::Task on_timeout) : timer(loop, std::move(on_timeout)) {}

    net::Timer timer;
    Bytes message;
    Duration interval{};
    Duration max_interval{};
    MonotonicTime expires_at;
  };

  void handle_timeout(const TransactionKey& key);
  void transmit_copy(const TransactionKey& key, Transaction& transaction);
  static void start_timer(Transaction& transaction);
  void remove_transaction(const TransactionKey& key);

  net::EventLoop& loop_;
  SendFunction send_;
  service::Counter& retransmission_count_;
  service::Counter& overflow_count_;
  std::map<TransactionKey, Transaction> transactions_;
  std::map<std::uint64_t, TransactionKey> keys_by_message_number_;
  std::size_t stored_byte_count_ = 0;
};

}  // namespace sigedge::agent
