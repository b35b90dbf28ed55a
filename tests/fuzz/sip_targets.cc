#include "fuzz/fixtures.h"
#include "fuzz/fuzz_target.h"
#include "sip/message/stun.h"
#include "support/header_variants.h"
#include "support/sip_hops.h"

namespace sigedge::fuzz {
namespace {

void test_sip_message(ByteView input) {
  const std::string_view text = to_string_view(input);
  sip::SipHops hops;
  hops.route_in_both_directions(text);
  hops.route_in_both_directions(
      sip::make_header_variant(text, std::hash<std::string_view>()(text)));
}

std::vector<Bytes> make_sip_messages() {
  std::vector<Bytes> messages;
  for (const std::string& text : sip::SipHops().make_sample_messages()) {
    messages.push_back(copy_text_bytes(text));
  }
  return messages;
}

auto split_sip_stream(std::string_view stream, std::size_t segment_size) {
  std::vector<std::pair<sip::FrameType, std::string>> frames;
  sip::StreamFramer framer(/*max_message_size=*/512);
  for (std::size_t offset = 0; offset < stream.size(); offset += segment_size) {
    framer.append_bytes(stream.substr(offset, segment_size));
    while (const auto frame = framer.read_frame()) frames.emplace_back(frame->type, frame->text);
  }
  return frames;
}

void test_sip_stream(ByteView input) {
  const std::string_view stream = to_string_view(input);
  SIGEDGE_CHECK(split_sip_stream(stream, stream.size()) ==
                split_sip_stream(stream, 1 + stream.size() % 7));
}

void test_stun_request(ByteView input) {
  for (const SocketAddress& source : {make_address(1), SocketAddress{}}) {
    const std::optional<Bytes> response = sip::answer_stun_request(input, source);
    // Two agents must not answer each other's responses.
    SIGEDGE_CHECK(!response || !sip::answer_stun_request(*response, source));
  }
}

}  // namespace

std::vector<FuzzTarget> make_sip_targets() {
  const std::string stream = sip::make_request({.body = "v=0"}) + "\r\n\r\n" + sip::make_request();
  return {{"sip_message", test_sip_message, make_sip_messages()},
          {"sip_stream", test_sip_stream, {copy_text_bytes(stream)}},
          {"stun", test_stun_request, {*decode_hex("000100002112a442000102030405060708090a0b")}}};
}

}  // namespace sigedge::fuzz
