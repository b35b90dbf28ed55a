#include "sip/transaction/proxied_message.h"

#include "base/byte_io.h"
#include "crypto/hash.h"
#include "sip/message/canonical_form.h"
#include "sip/tokens/tokens.h"

namespace sigedge::sip {
namespace {

constexpr std::string_view kBranchPrefix = "z9hG4bK";
constexpr std::string_view kDefaultMaxForwards = "70";
constexpr std::size_t kTransactionHashSize = 15;

// The method and the To tag are excluded, or CANCEL and ACK would not match their INVITE.
std::string hash_transaction(const Message& request, ByteView sender_id) {
  const Via& via = request.top_via;
  const std::string_view call_id = request.get_value(HeaderType::kCallId);
  // An RFC 2543 client's branch does not distinguish the targets of a forked request.
  const std::string_view target = via.branch.starts_with(kBranchPrefix) ? "" : request.request_uri;
  ByteArray<18> integers;
  ByteWriter writer(integers);
  writer.write_u32(request.cseq_number);
  writer.write_u16(via.sent_by.port);
  writer.write_u32(via.sent_by.host.size());
  writer.write_u32(via.branch.size());
  writer.write_u32(call_id.size());
  const Digest digest =
      compute_sha256({sender_id, integers, to_byte_view(via.sent_by.host), to_byte_view(via.branch),
                      to_byte_view(call_id), to_byte_view(target)});
  return encode_base64url(ByteView(digest).first(kTransactionHashSize));
}

bool is_answerable(const Message& message) {
  return message.is_request() && message.method != "ACK" &&
         message.find_header(HeaderType::kVia) != nullptr;
}

// Replaces a final response, without which the requester would wait for its timeout.
Bytes make_size_error_response(const Message& response) {
  std::string privacy_lines;
  for (const Header& header : response.headers) {
    if (header.type != HeaderType::kPrivacy) continue;
    append_parts(privacy_lines, {"Privacy: ", unfold_lines(header.value), kCrlf});
  }
  Bytes text = make_response(response, {500, "Response Too Large"}, "0", privacy_lines);
  const Message replacement = parse_message(to_string_view(text));
  const std::string_view tag = get_to_tag(replacement);
  if (response.cseq_method != "INVITE" || response.status_code >= 300 || tag.empty()) return text;
  // With the callee's own tag, the ACK of this response would confirm its dialog.
  constexpr std::string_view kTagPrefix = "too-large-";
  text.insert(text.begin() + (tag.data() - to_string_view(text).data()), kTagPrefix.begin(),
              kTagPrefix.end());
  return text;
}

// The result may refer to `canonical_text`.
Message make_canonical_message(FrameType frame_type, Message message,
                               std::optional<std::string>& canonical_text) {
  if (frame_type == FrameType::kOversized && message.status_code >= 200) {
    const std::string text(to_string_view(make_size_error_response(message)));
    message = parse_message(text);
    canonical_text = message.is_valid() ? make_canonical_text(message).value_or(text) : text;
  } else if (message.is_valid()) {
    canonical_text = make_canonical_text(message);
  }
  if (canonical_text) message = parse_message(*canonical_text);
  return message;
}

}  // namespace

ProxiedMessage::ProxiedMessage(const Frame& frame, ByteView sender_id)
    : frame_type_(frame.type),
      message_(make_canonical_message(frame.type, parse_message(frame.text), canonical_text_)),
      editor_(message_) {
  set_sender_id(sender_id);
}

ProxiedMessage::ProxiedMessage(const Message& message, ByteView sender_id)
    : frame_type_(FrameType::kMessage),
      message_(make_canonical_message(frame_type_, message, canonical_text_)),
      editor_(message_) {
  set_sender_id(sender_id);
}

void ProxiedMessage::set_sender_id(ByteView sender_id) {
  if (message_.is_request()) transaction_hash_ = hash_transaction(message_, sender_id);
}

void ProxiedMessage::reset_max_forwards() {
  if (message_.max_forwards == 0U) message_.max_forwards = parse_decimal(kDefaultMaxForwards);
}

std::optional<Decision> ProxiedMessage::validate_message() {
  if (frame_type_ == FrameType::kOversized && message_.status_code < 200) {
    return answer_message(Outcome::kTooLarge, kMessageTooLarge);
  }
  if (!message_.is_valid()) {
    return answer_message(Outcome::kMalformed, {400, message_.syntax_error});
  }
  if (frame_type_ == FrameType::kUnframed) {
    return answer_message(Outcome::kMalformed, {400, "Missing Content-Length"});
  }
  // In an anonymous call, the tag has a suffix.
  if (message_.method == "ACK" && get_to_tag(message_).starts_with(transaction_hash_)) {
    return Decision{Outcome::kLocal};
  }
  if (message_.is_request()) {
    routes_.emplace(message_);
    if (!message_.max_forwards) {
      editor_.prepend_header(HeaderType::kMaxForwards, {kDefaultMaxForwards});
    } else if (*message_.max_forwards == 0) {
      return answer_message(Outcome::kTooManyHops, {483, "Too Many Hops"});
    } else {
      editor_.replace_text(message_.get_value(HeaderType::kMaxForwards),
                           {std::to_string(*message_.max_forwards - 1)});
    }
  }
  normalize_content_length();
  return std::nullopt;
}

absl::InlinedVector<std::string_view, 8> ProxiedMessage::get_vias() const {
  auto vias = message_.get_elements(HeaderType::kVia);
  if (!changed_top_via_.empty()) vias.front() = changed_top_via_;
  return vias;
}

bool ProxiedMessage::can_create_dialog() const {
  const std::string_view method = message_.method;
  return method == "NOTIFY" ||
         ((method == "INVITE" || method == "SUBSCRIBE" || method == "REFER") &&
          get_to_tag(message_).empty());
}

void ProxiedMessage::record_source(const SocketAddress& source) {
  std::string_view parameters = message_.top_via.parameters;
  changed_top_via_.assign(message_.top_via.text.data(), parameters.data());
  while (const auto parameter = consume_parameter(parameters)) {
    if (!is_any_ignoring_case(parameter->name, {"received", "rport", "rport="})) {
      changed_top_via_ += parameter->text;
    }
  }
  append_parts(changed_top_via_,
               {";received=", to_string(source.ip), ";rport=", std::to_string(source.port)});
  editor_.replace_text(message_.top_via.text, {changed_top_via_});
}

void ProxiedMessage::add_record_route(std::string_view user, std::string_view host_port,
                                      NamedTransport transport) {
  editor_.prepend_header(HeaderType::kRecordRoute,
                         {"<sip:", user, user.empty() ? "" : "@", host_port,
                          get_transport_parameter(transport), ";lr>"});
}

void ProxiedMessage::add_via(NamedTransport transport, std::string_view sent_by,
                             TextParts parameters) {
  apply_route_changes();
  fmt::basic_memory_buffer<char, 192> suffix;
  const auto extend_suffix = [&suffix](TextParts parts) {
    for (const std::string_view part : parts) suffix.append(part);
  };
  extend_suffix({";branch=", kBranchPrefix, transaction_hash_});
  extend_suffix(parameters);
  const std::size_t via_size =
      std::string_view("Via: SIP/2.0/UDP \r\n").size() + sent_by.size() + suffix.size();
  transport.base = select_transport(transport.base, editor_.get_size() + via_size);
  editor_.prepend_header(
      HeaderType::kVia,
      {"SIP/2.0/", get_transport_name(transport), " ", sent_by, {suffix.data(), suffix.size()}});
}

std::optional<Via> ProxiedMessage::remove_top_via() {
  editor_.remove_first_element(HeaderType::kVia);
  const auto vias = message_.get_elements(HeaderType::kVia, 2);
  return vias.size() == 2 ? parse_via(vias[1]) : std::nullopt;
}

Decision ProxiedMessage::forward_message(std::size_t max_message_size) {
  apply_route_changes();
  if (editor_.get_size() > max_message_size) {
    if (message_.status_code >= 200) {
      Bytes response =
          make_size_error_response(parse_message(to_string_view(editor_.apply_edits())));
      if (response.size() <= max_message_size &&
          parse_message(to_string_view(response)).is_valid()) {
        return {Outcome::kForwarded, std::move(response)};
      }
    }
    return answer_message(Outcome::kTooLarge, kMessageTooLarge);
  }
  Bytes edited_text = editor_.apply_edits();
  const Message& edited = forwarded_message_ = parse_message(to_string_view(edited_text));
  // The next hop may be a TCP stream that many phones share.
  if (!edited.is_valid() || edited.text.size() != edited_text.size() ||
      edited.body.size() != message_.body.size()) {
    return answer_message(Outcome::kMalformed, kMalformedAfterEdits);
  }
  is_forwarded_ = true;
  return {Outcome::kForwarded, std::move(edited_text)};
}

Decision ProxiedMessage::answer_message(Outcome outcome, Status status,
                                        std::string_view header_lines) const {
  if (!is_answerable(message_)) return {outcome};
  return {outcome, make_response(message_, status, transaction_hash_, header_lines)};
}

// The next hop may be a TCP stream that many phones share. Framers use the first header that they
// take for Content-Length, so it precedes all headers whose names the sender has chosen.
void ProxiedMessage::normalize_content_length() {
  editor_.remove_headers(HeaderType::kContentLength);
  editor_.add_header(HeaderType::kContentLength, {std::to_string(message_.body.size())});
}

void ProxiedMessage::apply_route_changes() {
  if (routes_) routes_->apply_changes(editor_);
  routes_.reset();
}

Peer get_response_destination(const Peer& source, const Via& top_via) {
  const HostPort& sent_by = top_via.sent_by;
  if (source.transport == Transport::kTcp || sent_by.port == source.address.port ||
      sent_by.host.empty() || sent_by.port == 0 || is_invalid_domain(sent_by.host) ||
      find_parameter(top_via.parameters, "rport")) {
    return source;
  }
  // Another IP address indicates a NAT, which forwards only the source port.
  const auto ip = parse_ip_address(sent_by.host);
  if (ip && *ip != source.address.ip) return source;
  return {{source.address.ip, sent_by.port}, Transport::kUdp};
}

std::string_view get_transport_parameter(NamedTransport transport) {
  if (transport.uses_tls) return ";transport=tls";
  return transport.base == Transport::kTcp ? ";transport=tcp" : "";
}

std::string_view get_transport_name(NamedTransport transport) {
  if (transport.uses_tls) return "TLS";
  return transport.base == Transport::kTcp ? "TCP" : "UDP";
}

Bytes answer_undelivered_request(const Message& forwarded_request, Status status,
                                 std::string_view header_lines) {
  if (!is_answerable(forwarded_request)) return {};
  Message request = forwarded_request;
  request.headers.erase(request.find_header(HeaderType::kVia));
  return make_response(request, status, request.top_via.branch.substr(kBranchPrefix.size()),
                       header_lines);
}

}  // namespace sigedge::sip
