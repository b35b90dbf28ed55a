#include "sip/proxied_message.h"

#include "base/byte_io.h"
#include "crypto/hash.h"
#include "sip/tokens.h"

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

}  // namespace

ProxiedMessage::ProxiedMessage(const Frame& frame, ByteView sender_id)
    : frame_type_(frame.type), message_(parse_message(frame.text)), editor_(message_) {
  if (message_.is_request()) transaction_hash_ = hash_transaction(message_, sender_id);
}

std::optional<Decision> ProxiedMessage::validate_message() {
  if (frame_type_ == FrameType::kOversized) {
    return answer_message(Outcome::kTooLarge, kMessageTooLarge);
  }
  if (!message_.is_valid()) {
    return answer_message(Outcome::kMalformed, {400, message_.syntax_error});
  }
  if (frame_type_ == FrameType::kUnframed) {
    return answer_message(Outcome::kMalformed, {400, "Missing Content-Length"});
  }
  if (message_.method == "ACK" && get_to_tag(message_) == transaction_hash_) {
    return Decision{Outcome::kLocal};
  }
  if (message_.is_request()) {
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

std::optional<Uri> ProxiedMessage::get_first_route() const {
  std::string_view routes = message_.get_value(HeaderType::kRoute);
  return parse_uri(parse_name_address(consume_element(routes)).uri);
}

bool ProxiedMessage::can_create_dialog() const {
  const std::string_view method = message_.method;
  return method == "NOTIFY" ||
         ((method == "INVITE" || method == "SUBSCRIBE" || method == "REFER") &&
          get_to_tag(message_).empty());
}

void ProxiedMessage::record_source(const SocketAddress& source) {
  std::string_view parameters = message_.top_via.parameters;
  while (const auto parameter = consume_parameter(parameters)) {
    if (is_equal_ignoring_case(parameter->name, "received") ||
        is_equal_ignoring_case(parameter->name, "rport")) {
      editor_.remove_text(parameter->text);
    }
  }
  editor_.insert_after(message_.top_via.text, {";received=", to_string(source.ip),
                                               ";rport=", std::to_string(source.port)});
}

void ProxiedMessage::add_record_route(std::string_view user, std::string_view host_port,
                                      Transport transport) {
  editor_.prepend_header(HeaderType::kRecordRoute,
                         {"<sip:", user, user.empty() ? "" : "@", host_port,
                          get_transport_parameter(transport), ";lr>"});
}

void ProxiedMessage::add_via(Transport transport, std::string_view sent_by,
                             std::string_view token) {
  fmt::basic_memory_buffer<char, 128> parameters;
  const auto append_parameter = [&parameters](TextParts parts) {
    for (const std::string_view part : parts) parameters.append(part);
  };
  append_parameter({";branch=", kBranchPrefix, transaction_hash_});
  if (!token.empty()) append_parameter({";", kViaTokenParameter, "=", token});
  const std::size_t via_size =
      std::string_view("Via: SIP/2.0/UDP \r\n").size() + sent_by.size() + parameters.size();
  const bool is_tcp = select_transport(transport, editor_.get_size() + via_size) == Transport::kTcp;
  editor_.prepend_header(
      HeaderType::kVia,
      {is_tcp ? "SIP/2.0/TCP " : "SIP/2.0/UDP ", sent_by, {parameters.data(), parameters.size()}});
}

std::optional<Via> ProxiedMessage::remove_top_via() {
  editor_.remove_first_element(HeaderType::kVia);
  const auto vias = message_.get_elements(HeaderType::kVia, 2);
  return vias.size() == 2 ? parse_via(vias[1]) : std::nullopt;
}

Decision ProxiedMessage::forward_message() {
  if (editor_.get_size() > kMaxMessageSize) {
    return answer_message(Outcome::kTooLarge, kMessageTooLarge);
  }
  return {Outcome::kForwarded, editor_.apply_edits()};
}

Decision ProxiedMessage::answer_message(Outcome outcome, Status status) const {
  if (!is_answerable(message_)) return {outcome};
  return {outcome, make_response(message_, status, transaction_hash_)};
}

// The next hop may be a TCP stream that many phones share. Kamailio cannot frame a message whose
// Content-Length is folded, and closes the connection.
void ProxiedMessage::normalize_content_length() {
  const Header* header = message_.find_header(HeaderType::kContentLength);
  if (header != nullptr && header->line.find('\n') == header->line.size() - 1) return;
  editor_.remove_headers(HeaderType::kContentLength);
  editor_.prepend_header(HeaderType::kContentLength, {std::to_string(message_.body.size())});
}

std::string_view get_transport_parameter(Transport transport) {
  return transport == Transport::kTcp ? ";transport=tcp" : "";
}

Bytes answer_undelivered_request(const Message& forwarded_request, Status status) {
  if (!is_answerable(forwarded_request)) return {};
  Message request = forwarded_request;
  request.headers.erase(request.find_header(HeaderType::kVia));
  return make_response(request, status, request.top_via.branch.substr(kBranchPrefix.size()));
}

}  // namespace sigedge::sip
