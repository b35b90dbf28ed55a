#include "service/http_parser.h"

#include <http_parser.h>

namespace sigedge::service {
namespace {

ParsedHttpMessage& get_parsed_message(const http_parser* parser) {
  return *static_cast<ParsedHttpMessage*>(parser->data);
}

template <std::string ParsedHttpMessage::*Field>
int append_to_field(http_parser* parser, const char* data, std::size_t size) {
  (get_parsed_message(parser).*Field).append(data, size);
  return 0;
}

// A name that arrives in parts is split, so a caller that reads headers passes them at once.
int add_header_name(http_parser* parser, const char* data, std::size_t size) {
  get_parsed_message(parser).headers.emplace_back(std::string(data, size), "");
  return 0;
}

int append_to_header_value(http_parser* parser, const char* data, std::size_t size) {
  auto& headers = get_parsed_message(parser).headers;
  if (!headers.empty()) headers.back().second.append(data, size);
  return 0;
}

int handle_headers_end(http_parser* parser) {
  get_parsed_message(parser).method = http_method_str(static_cast<http_method>(parser->method));
  get_parsed_message(parser).status = parser->status_code;
  return 0;
}

int handle_message_end(http_parser* parser) {
  get_parsed_message(parser).is_complete = true;
  http_parser_pause(parser, 1);
  return 0;
}

constexpr http_parser_settings kParserSettings{
    .on_url = append_to_field<&ParsedHttpMessage::target>,
    .on_header_field = add_header_name,
    .on_header_value = append_to_header_value,
    .on_headers_complete = handle_headers_end,
    .on_body = append_to_field<&ParsedHttpMessage::body>,
    .on_message_complete = handle_message_end};

}  // namespace

struct HttpParser::State {
  std::size_t max_body_size;
  http_parser parser{};
  ParsedHttpMessage message;
};

HttpParser::HttpParser(std::size_t max_body_size)
    : state_(std::make_unique<State>(State{max_body_size})) {
  http_parser_init(&state_->parser, HTTP_BOTH);
  state_->parser.data = &state_->message;
}

HttpParser::~HttpParser() = default;

Result<> HttpParser::parse_input(ByteView input) {
  if (input.empty()) return {};  // The library would read it as the end of the stream.
  http_parser_execute(&state_->parser, &kParserSettings, to_string_view(input).data(),
                      input.size());
  const http_errno status = HTTP_PARSER_ERRNO(&state_->parser);
  if (status != HPE_OK && status != HPE_PAUSED) {
    return make_error("malformed HTTP message: {}", http_errno_description(status));
  }
  if (state_->message.body.size() > state_->max_body_size) {
    return make_error("HTTP body exceeds the limit of {} bytes", state_->max_body_size);
  }
  return {};
}

ParsedHttpMessage& HttpParser::get_message() { return state_->message; }

}  // namespace sigedge::service
