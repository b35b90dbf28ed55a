#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace sigedge::service {

// As much of one HTTP/1.1 request or response as has been parsed.
struct ParsedHttpMessage {
  std::string method;  // Of a request.
  std::string target;  // Of a request.
  int status = 0;      // Of a response.
  std::string body;    // The reader of a stream may erase what it has consumed.
  std::vector<std::pair<std::string, std::string>> headers;  // Names and values.
  bool is_complete = false;
};

// Incrementally parses one request or response, without I/O. Input after it is ignored.
class HttpParser {
 public:
  explicit HttpParser(std::size_t max_body_size);
  ~HttpParser();

  Result<> parse_input(ByteView input);
  [[nodiscard]] ParsedHttpMessage& get_message();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sigedge::service
