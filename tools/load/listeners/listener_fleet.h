#pragma once

#include <deque>

#include "load/listeners/listener_connection.h"
#include "load/listeners/listener_lane_state.h"

namespace sigedge::load {

// The phones that use a listener. Each connects, registers, sends keepalives, answers requests, and
// after a failure tries the next listener with its session ticket. Not thread-safe.
class ListenerFleet {
 public:
  // Starts to connect the phones. `state` must outlive the fleet.
  explicit ListenerFleet(ListenerLaneState& state);

  // The phone must be registered. Every request also claims another identity.
  void send_request(std::uint32_t phone_index, checker::MessageIndex index, std::size_t size);
  void reconnect_phone(std::uint32_t phone_index);

  [[nodiscard]] bool is_registered(std::uint32_t phone_index) const {
    return phones_[phone_index].phase == Phase::kRegistered;
  }
  [[nodiscard]] bool has_backlog(std::uint32_t phone_index) const;
  [[nodiscard]] std::size_t get_registered_count() const { return registered_count_; }
  [[nodiscard]] std::size_t get_listener_index(std::uint32_t phone_index) const {
    return phones_[phone_index].listener_index;
  }
  // Of its latest registration.
  [[nodiscard]] std::string_view get_path_uri(std::uint32_t phone_index) const {
    return phones_[phone_index].path_uri;
  }
  // Returns the phone that the gateway has named as the sender of `message`, or UINT32_MAX if it
  // has named none, or has asserted the identity of a phone without a certificate.
  [[nodiscard]] std::uint32_t identify_sender(const sip::Message& message) const;

 private:
  enum class Phase : std::uint8_t { kWaiting, kQueued, kConnecting, kRegistered };

  struct Phone {
    Phone(ListenerFleet& fleet, std::uint32_t phone_index);

    std::uint32_t index;
    Phase phase = Phase::kQueued;
    bool uses_websocket = false;
    bool uses_tls12 = false;
    bool has_password = false;
    std::uint32_t failure_count = 0;  // Since its latest registration.
    std::size_t listener_index = 0;
    OpensslPointer<X509, X509_free> certificate;
    TlsTicket ticket;
    std::string path_uri;
    std::optional<ListenerConnection> connection;
    MonotonicTime ping_sent_at = kNoDeadline;  // While its pong is missing.
    net::Timer timer;                          // For the next step of `phase`.
  };

  void start_queued_phones();
  void connect_phone(Phone& phone);
  void configure_session(Phone& phone, SSL& ssl);
  void handle_open(Phone& phone);
  void send_register(Phone& phone, bool has_credentials);
  void handle_message(Phone& phone, const sip::Message& message);
  void handle_register_response(Phone& phone, const sip::Message& response);
  void handle_pong(Phone& phone);
  void handle_timer(Phone& phone);
  // Any callback may call it: the connection is destroyed later.
  void close_phone(Phone& phone, bool is_voluntary);

  ListenerLaneState& state_;
  CertificateIssuer issuer_;
  TlsClientContext tls_context_;
  std::deque<Phone> phones_;
  std::deque<std::uint32_t> queued_indexes_;
  std::vector<std::uint32_t> closed_indexes_;
  std::vector<std::size_t> connecting_counts_;  // By listener index.
  std::size_t registered_count_ = 0;
  checker::MessageIndex register_count_ = 0;
  net::DeferredTask step_task_;
};

}  // namespace sigedge::load
