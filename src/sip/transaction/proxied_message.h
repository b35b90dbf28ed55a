// The steps of a stateless proxy (RFC 3261 section 16.11) that agent and gateway share.
#pragma once

#include <array>
#include <string>

#include "sip/message/message_editor.h"
#include "sip/message/response.h"
#include "sip/message/route_set.h"
#include "sip/message/stream_framer.h"
#include "sip/transaction/peer.h"

namespace sigedge::sip {

inline constexpr Status kUnavailable = {480, "Temporarily Unavailable"};
inline constexpr Status kMessageTooLarge = {513, "Message Too Large"};
inline constexpr Status kMalformedAfterEdits = {400, "Malformed After Rewriting"};
// Added to an agent's 480. It is the only header with this prefix that a gateway accepts from a
// flow.
inline constexpr std::string_view kPhoneSilentHeader = "Sigedge-Reason: phone-silent\r\n";

// Carries an endpoint token toward the core, or a return token toward the phone.
inline constexpr std::string_view kViaTokenParameter = "token";

enum class Outcome : std::uint8_t {
  kForwarded,
  kMalformed,     // 400
  kInvalidRoute,  // 403: a token or a response's top Via is missing, forged or another phone's.
  kUnreachable,   // 480
  kTooManyHops,   // 483
  kTooLarge,      // 513
  kUnsupported,   // 420
  kLocal,         // Addressed to this proxy: the ACK of its own response, or an OPTIONS probe.
};

// The values of the `outcome` metric label, indexed by Outcome.
inline constexpr auto kOutcomeNames =
    std::to_array<std::string_view>({"forwarded", "malformed", "invalid_route", "unreachable",
                                     "too_many_hops", "too_large", "unsupported", "local"});
static_assert(kOutcomeNames.size() == static_cast<int>(Outcome::kLocal) + 1);

struct Decision {
  Outcome outcome = Outcome::kForwarded;
  // The message for the next hop if it is forwarded. Otherwise a response for the sender, or empty.
  Bytes message;

  [[nodiscard]] bool is_forwarded() const { return outcome == Outcome::kForwarded; }
};

// A transport, as headers name it.
struct NamedTransport {
  NamedTransport(Transport base_transport, bool has_tls = false)
      : base(base_transport), uses_tls(has_tls) {}

  Transport base;
  bool uses_tls;  // Requires TCP.
};

// One received message in canonical form, and the edits made to it. Every result depends only on
// the message, so a retransmission is treated identically by any process.
class ProxiedMessage {
 public:
  // Senders that must not be able to match each other's transactions have different `sender_id`s.
  explicit ProxiedMessage(const Frame& frame, ByteView sender_id = {});
  ProxiedMessage(const Message& message, ByteView sender_id);
  ProxiedMessage(const ProxiedMessage&) = delete;
  ProxiedMessage& operator=(const ProxiedMessage&) = delete;

  // Replaces the constructor's `sender_id`. Call it before validate_message().
  void set_sender_id(ByteView sender_id);
  // Replaces a Max-Forwards of 0 with the default, for a request that is addressed to this proxy
  // and that it passes on. Call it before validate_message().
  void reset_max_forwards();

  // Returns a decision if the message must not be forwarded. Otherwise updates Max-Forwards and
  // Content-Length. Call it before any other edit.
  std::optional<Decision> validate_message();

  [[nodiscard]] const Message& get_message() const { return message_; }
  [[nodiscard]] MessageEditor& get_editor() { return editor_; }
  // Requires a valid request, and is unavailable after add_via().
  [[nodiscard]] RouteSet& get_routes() { return *routes_; }
  // Returns the received Vias, with the change of record_source().
  [[nodiscard]] absl::InlinedVector<std::string_view, 8> get_vias() const;
  [[nodiscard]] bool can_create_dialog() const;

  // Sets the top Via's received and rport parameters (RFC 3581), replacing the sender's values.
  void record_source(const SocketAddress& source);
  // Adds <sip:`user`@`host_port`;lr>. `user` may be empty.
  void add_record_route(std::string_view user, std::string_view host_port,
                        NamedTransport transport);
  // Call it last: the Via names TCP instead of `transport` if the message is too large for UDP.
  void add_via(NamedTransport transport, std::string_view sent_by, TextParts parameters = {});
  // Returns the next Via, or nothing if it is missing or malformed.
  std::optional<Via> remove_top_via();

  // Refuses the edited text unless it is exactly one well-formed message with the received body.
  Decision forward_message(std::size_t max_message_size = kMaxMessageSize);
  // Returns the parsed bytes of the decision of forward_message(), or null. They must still exist.
  [[nodiscard]] const Message* find_forwarded_message() const {
    return is_forwarded_ ? &forwarded_message_ : nullptr;
  }
  // The decision has no response if the message is a response or an ACK, or has no Via.
  [[nodiscard]] Decision answer_message(Outcome outcome, Status status,
                                        std::string_view header_lines = {}) const;

 private:
  void normalize_content_length();
  void apply_route_changes();

  FrameType frame_type_;
  std::optional<std::string> canonical_text_;  // Set if the received text had another form.
  Message message_;
  MessageEditor editor_;
  std::optional<RouteSet> routes_;
  std::string changed_top_via_;
  // The branch of this proxy's Via, and the To tag of its responses. A request shares it with its
  // retransmissions, its CANCEL and the ACK of a non-2xx response.
  std::string transaction_hash_;
  Message forwarded_message_;
  bool is_forwarded_ = false;
};

// Returns where the sender of a request with `top_via` receives (RFC 3261 section 18.2.2). That is
// `source`, unless a Via without rport names another UDP port of the same host.
Peer get_response_destination(const Peer& source, const Via& top_via);

// Returns ";transport=tcp" or ";transport=tls", or an empty view for UDP.
std::string_view get_transport_parameter(NamedTransport transport);
// Returns the transport as in a Via.
std::string_view get_transport_name(NamedTransport transport);

// Answers a request that got a Via from add_via() but could not be delivered, exactly as
// answer_message() would have. Returns no bytes for a response or an ACK.
Bytes answer_undelivered_request(const Message& forwarded_request, Status status,
                                 std::string_view header_lines = {});

}  // namespace sigedge::sip
