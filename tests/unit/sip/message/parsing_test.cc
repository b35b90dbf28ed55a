#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "sip/message/message_editor.h"
#include "sip/message/stream_framer.h"
#include "sip/message/stun.h"
#include "unit/sip/test_messages.h"

namespace sigedge::sip {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(MessageTest, ParsesFoldedAndCompactHeaders) {
  const Message message = parse_message(
      "\r\nX-9.!~ urn:service:sos SIP/2.0\r\n"
      "V\t: sip / 2.0\r\n\t/ TCP [2001:db8::1] : 5062 ; BRANCH = b1 ;x=\"a;b,c\" ,\r\n"
      " SIP/2.0/UDP h\r\nf:a\r\nT:\r\n b\r\ni:c\r\ncSeQ: 007\r\n X-9.!~\r\nSubject:\r\n"
      "L: 2\r\n\r\nabcd");
  ASSERT_EQ(message.syntax_error, "");
  EXPECT_EQ(message.method, "X-9.!~");
  EXPECT_EQ(message.top_via.sent_by, (HostPort{"[2001:db8::1]", 5062}));
  EXPECT_EQ(message.top_via.branch, "b1");
  EXPECT_EQ(message.get_elements(HeaderType::kVia).at(1), "SIP/2.0/UDP h");
  EXPECT_EQ(message.cseq_number, 7);
  EXPECT_EQ(message.find_header("subject")->value, "");
  EXPECT_EQ(message.body, "ab");
  EXPECT_TRUE(message.text.starts_with("X-9") && message.text.ends_with("\r\nab"));
}

TEST(MessageTest, NamesTheCauseOfEachSyntaxError) {
  const std::vector<std::array<std::string_view, 3>> cases = {
      {" SIP/2.0\r\n", " SIP/3.0\r\n", "Malformed Request Line"},
      {"sip:bob@example.net SIP", "<sip:bob@example.net> SIP", "Malformed Request Line"},
      {"INVITE sip:bob@example.net SIP/2.0", "SIP/2.0 99 Low", "Malformed Status Line"},
      {"call-1\r\n", "call-1\nP-Asserted-Identity: x\r\n", "Line Terminator Is Not CRLF"},
      {"call-1\r\n", "call-1\rP-Asserted-Identity: x\r\n", "Line Terminator Is Not CRLF"},
      {"Call-ID:", "Call ID:", "Malformed Header Name"},
      {"Via:", " Via:", "Malformed Header Name"},
      {"Call-ID:", "Other:", "Missing Call-ID"},
      {"5070", "65536", "Malformed Via"},
      {"7 INVITE", "4294967296 INVITE", "Malformed CSeq"},
      {"7 INVITE", "7 BYE", "CSeq Method Differs From Request Method"},
      {"Call-ID", "Max-Forwards: 256\r\nCall-ID", "Malformed Max-Forwards"},
      {"Length: 0", "Length: -1", "Malformed Content-Length"},
      {"Length: 0", "Length: 0\r\nl: 1", "Conflicting Content-Length"},
      {"Length: 0", "Length: 1", "Body Is Shorter Than Content-Length"},
      {"\r\n\r\n", "\r\n", "Missing Empty Line After Headers"},
  };
  for (const auto& [old_text, new_text, expected_error] : cases) {
    const std::string text = replace_once(make_request(), old_text, new_text);
    EXPECT_EQ(parse_message(text).syntax_error, expected_error) << text;
  }
}

TEST(SyntaxTest, IgnoresDelimitersInsideQuotesAndAngleBrackets) {
  std::string_view list = R"("a \" <b>, c" <sip:x,y;z@host:1;lr?h=v>;tag=t, sip:next;q=1)";
  const NameAddress first = parse_name_address(consume_element(list));
  const Uri uri = parse_uri(first.uri).value();
  EXPECT_EQ(uri.user, "x,y;z");
  EXPECT_EQ(uri.host_port, (HostPort{"host", 1}));
  EXPECT_EQ(uri.parameters, ";lr");
  EXPECT_EQ(get_parameter_value(first.parameters, "tag"), "t");
  EXPECT_EQ(parse_name_address(list).uri, "sip:next");
}

TEST(MessageEditorTest, ChangesOnlyEditedRanges) {
  const std::string text =
      make_request({.headers = "rOuTe :<sip:a> ,\r\n <sip:b>\r\nPath: <sip:c>\r\n", .body = "x\n"});
  const Message message = parse_message(text);
  MessageEditor editor(message);
  editor.remove_headers(HeaderType::kPath);
  editor.prepend_header(HeaderType::kPath, {"<sip:", "d>"});
  editor.remove_first_element(HeaderType::kRoute);
  EXPECT_EQ(copy_text(editor.apply_edits()),
            make_request({.headers = "rOuTe :<sip:b>\r\nPath: <sip:d>\r\n", .body = "x\n"}));
}

using Frames = std::vector<std::pair<FrameType, std::string>>;

Frames read_frames(StreamFramer& framer, std::string_view stream, std::size_t segment_size) {
  Frames frames;
  for (std::size_t offset = 0; offset < stream.size(); offset += segment_size) {
    framer.append_bytes(stream.substr(offset, segment_size));
    while (const auto frame = framer.read_frame()) frames.emplace_back(frame->type, frame->text);
  }
  return frames;
}

RC_GTEST_PROP(StreamFramerTest, YieldsTheSameFramesForAnySegmentation, (const std::string& body)) {
  const std::string first = make_request({.body = body});
  const std::string oversized = make_request({.body = std::string(1000, '\n')});
  const std::string last =
      replace_once(make_request({.body = "\r\n\r\n"}), "Content-Length: ", "l :\r\n\t");
  StreamFramer framer(1000);
  const Frames expected = {{FrameType::kMessage, first},
                           {FrameType::kPing, ""},
                           {FrameType::kOversized, oversized.substr(0, oversized.size() - 1000)},
                           {FrameType::kMessage, last}};
  RC_ASSERT(read_frames(framer, "\r\n" + first + "\r\n\r\n" + oversized + "\r\n" + last,
                        *rc::gen::inRange<std::size_t>(1, 2000)) == expected);
}

TEST(StreamFramerTest, AcceptsExactlyTheSizeLimit) {
  const std::string message = make_request({.body = "body"});
  StreamFramer exact_framer(message.size());
  EXPECT_EQ(read_frames(exact_framer, message, 1).at(0).first, FrameType::kMessage);
  StreamFramer smaller_framer(message.size() - 1);
  EXPECT_EQ(read_frames(smaller_framer, message, 1).at(0).first, FrameType::kOversized);
}

TEST(StreamFramerTest, FailsInsteadOfSkippingAnImplausibleBody) {
  StreamFramer framer;
  const std::string message = replace_once(make_request(), "Length: 0", "Length: 2000000000");
  EXPECT_EQ(read_frames(framer, message, 1).at(0).first, FrameType::kOversized);
  EXPECT_TRUE(framer.has_failed());
}

TEST(StreamFramerTest, FailsWithoutValidContentLength) {
  for (const char* header : {"X: 0", "l: x", "l: 99999999999", "l: 0 0"}) {
    const std::string message = replace_once(make_request(), "Content-Length: 0", header);
    StreamFramer framer;
    EXPECT_THAT(read_frames(framer, message + make_request(), 50),
                ElementsAre(Pair(FrameType::kUnframed, message)));
    EXPECT_TRUE(framer.has_failed());
  }
}

TEST(StreamFramerTest, ContinuesAfterMalformedMessagesThatKamailioRelays) {
  for (const char* ending : {"l: 2\r\nl: 2\r\n\r\nab", "l: 2\r\nl: 900\r\nl: x\r\n\r\nab",
                             "l: 2\r\n\rab", "t: \"\\\nl: 900\" <sip:b>\r\nl: 2\n\nab"}) {
    const std::string message = replace_once(make_request(), "Content-Length: 0\r\n\r\n", ending);
    for (const std::size_t segment_size : {1, 1000}) {
      StreamFramer framer;
      EXPECT_THAT(
          read_frames(framer, message + std::string(" \0", 2) + make_request(), segment_size),
          ElementsAre(Pair(FrameType::kMessage, message),
                      Pair(FrameType::kMessage, make_request())));
    }
  }
}

TEST(StreamFramerTest, BoundsAnEndlessHeaderThatArrivesByteByByteInLinearTime) {
  StreamFramer framer;
  const std::clock_t start_time = std::clock();
  const Frames frames =
      read_frames(framer, std::string(StreamFramer::kMaxHeaderSectionSize + 1, 'a'), 1);
  // Rescanning the buffer after each byte would read 550 GB.
  EXPECT_LT(std::clock() - start_time, 4 * CLOCKS_PER_SEC);
  EXPECT_EQ(frames.at(0).first, FrameType::kOversized);
  EXPECT_TRUE(framer.has_failed());
}

// The addresses, transaction ID and expected attributes are those of RFC 5769 section 2.
TEST(StunTest, AnswersBindingRequestWithXorMappedAddress) {
  const std::string id = "2112a442b7e7a701bc34d686fa87dfae";
  const auto answer_request = [](const std::string& request, std::string_view source) {
    return encode_hex(
        answer_stun_request(*decode_hex(request), *parse_socket_address(source)).value_or(Bytes()));
  };
  EXPECT_EQ(answer_request("00010000" + id, "192.0.2.1:32853"),
            "0101000c" + id + "002000080001a147e112a643");
  EXPECT_EQ(answer_request("00010000" + id, "[2001:db8:1234:5678:11:2233:4455:6677]:32853"),
            "01010018" + id + "002000140002a1470113a9faa5d3f179bc25f4b5bed2b9d9");
  EXPECT_EQ(answer_request("00010004" + id, "192.0.2.1:1"), "");
  EXPECT_EQ(answer_request("01010000" + id, "192.0.2.1:1"), "");
}

}  // namespace
}  // namespace sigedge::sip
