#include "fuzz/fuzz_target.h"
#include "listener/client_rules.h"
#include "listener/proxy_header.h"
#include "net/buffer.h"
#include "support/sip_hops.h"

namespace sigedge::fuzz {
namespace {

using listener::ClientTransport;

constexpr std::string_view kUpgradeRequest =
    "GET / HTTP/1.1\r\nHost: edge.test\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    "Origin: https://edge.test\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
    "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: sip\r\n\r\n";

// A complete header is the same whatever follows it, and no shorter prefix is a header.
void test_proxy_header(ByteView input) {
  const auto header = listener::parse_proxy_header(input);
  if (!header || header->size == 0) return;
  SIGEDGE_CHECK(header->size <= std::min(input.size(), listener::kMaxProxyHeaderSize));
  SIGEDGE_CHECK(listener::parse_proxy_header(input.first(header->size))->size == header->size);
  SIGEDGE_CHECK(listener::parse_proxy_header(input.first(header->size - 1))->size == 0);
}

struct StreamResult {
  std::vector<std::string> messages;
  // Open, and between messages. When wslay rejects an incomplete Close depends on its segments.
  bool is_idle = false;

  friend bool operator==(const StreamResult&, const StreamResult&) = default;
};

StreamResult read_client_stream(ClientTransport transport, ByteView input,
                                std::size_t segment_size) {
  listener::MessageStream stream(transport, {.has_certificate = true});
  StreamResult result;
  bool is_open = true;
  for (std::size_t offset = 0; offset < input.size() && is_open; offset += segment_size) {
    is_open = static_cast<bool>(stream.process_input(
        input.subspan(offset, std::min(segment_size, input.size() - offset)),
        [&](const sip::Frame& frame) { result.messages.emplace_back(frame.text); },
        [](ByteView /*output*/) {}));
  }
  result.is_idle = is_open && !stream.has_partial_message();
  return result;
}

void test_client_stream(ClientTransport transport, ByteView input) {
  SIGEDGE_CHECK(read_client_stream(transport, input, input.size()) ==
                read_client_stream(transport, input, 1 + input.size() % 7));
}

void test_websocket_frames(ByteView input) {
  Bytes stream = copy_text_bytes(kUpgradeRequest);
  net::append_bytes(stream, input);
  test_client_stream(ClientTransport::kWebSocket, stream);
}

// The input is both a record and the plaintext of one, which has to survive the round trip.
void test_tls_records(ByteView input) {
  for (const auto version : {listener::TlsVersion::kTls12, listener::TlsVersion::kTls13}) {
    listener::TlsRecords::PlaintextBuffer buffer;
    const auto forged = listener::TlsRecords(version, {}, {}).read_record(input, buffer);
    SIGEDGE_CHECK(!forged || forged->size <= input.size());

    listener::TlsRecords records(version, {}, {}, 512);
    Bytes plaintext;
    records.write_plaintext(input, [&](ByteView record) {
      SIGEDGE_CHECK(records.read_record(record.first(record.size() - 1), buffer)->size == 0);
      net::append_bytes(plaintext, records.read_record(record, buffer)->plaintext);
    });
    SIGEDGE_CHECK(std::ranges::equal(plaintext, input));
  }
}

// An authenticated client chooses the content type and padding inside a TLS 1.3 record.
void test_tls_inner_plaintext(ByteView input) {
  if (input.size() > listener::kMaxTlsPlaintextSize) return;
  Bytes record = {23, 3, 3};
  ByteWriter writer(record);
  writer.write_u16(input.size() + kAeadTagSize);
  const Bytes header = record;
  seal_aead({}, 0, header, input, writer.reserve_bytes(input.size() + kAeadTagSize));
  listener::TlsRecords::PlaintextBuffer buffer;
  const auto result =
      listener::TlsRecords(listener::TlsVersion::kTls13, {}, {}).read_record(record, buffer);
  SIGEDGE_CHECK(!result ||
                (result->size == record.size() && result->plaintext.size() < input.size()));
}

void test_ticket_credential(ByteView input) {
  check_round_trip(input, listener::decode_credential, listener::encode_credential);
}

void test_client_rules(ByteView input) {
  const listener::ClientAddresses client{.own_address = "edge.test:5061"};
  const listener::Credential credential;
  for (const bool is_uplink : {true, false}) {
    sip::ProxiedMessage message({sip::FrameType::kMessage, to_string_view(input)});
    if (message.validate_message()) return;
    const auto instance = listener::derive_registered_instance(credential, message.get_message());
    std::ignore = listener::read_granted_lifetime(message.get_message());
    if (is_uplink) listener::remove_own_entries(client, message);
    const sip::Decision decision =
        is_uplink ? listener::forward_uplink(credential, instance, message)
                  : listener::forward_downlink(credential, instance, client, message);
    SIGEDGE_CHECK(!decision.is_forwarded() ||
                  sip::parse_message(to_string_view(decision.message)).body ==
                      message.get_message().body);
  }
}

std::vector<Bytes> make_client_messages() {
  const std::string own_uri = "<sip:edge.test;lr;edge-instance=000000000001;edge-connection=7>";
  std::vector<Bytes> messages;
  for (std::string text : sip::SipHops().make_sample_messages()) {
    messages.push_back(copy_text_bytes(text));
    text.insert(text.find('\n') + 1, fmt::format("Route: {0}\r\nRecord-Route: {0}\r\n", own_uri));
    messages.push_back(copy_text_bytes(text));
  }
  return messages;
}

}  // namespace

std::vector<FuzzTarget> make_listener_targets() {
  return {{"proxy_header",
           test_proxy_header,
           {copy_text_bytes("PROXY TCP6 2001:db8::1 2001:db8::2 40000 5061\r\n"),
            *decode_hex("0d0a0d0a000d0a515549540a2111000cc0000201c00002029c4013c5")}},
          {"websocket_upgrade",
           std::bind_front(test_client_stream, ClientTransport::kWebSocket),
           {copy_text_bytes(kUpgradeRequest)}},
          // A fragment, a ping, the final fragment, and a Close.
          {"websocket_frames",
           test_websocket_frames,
           {*decode_hex("0182000000006162898100000000708082000000006364888000000000")}},
          {"tls_records", test_tls_records, {*decode_hex("1703030011" + std::string(34, '0'))}},
          {"tls_inner_plaintext",
           test_tls_inner_plaintext,
           {*decode_hex("0d0a0d0a170000"), *decode_hex("180000010116")}},
          {"ticket_credential",
           test_ticket_credential,
           {listener::encode_credential({.identity = "sip:alice@example.net"})}},
          {"client_rules", test_client_rules, make_client_messages()}};
}

}  // namespace sigedge::fuzz
