#pragma once

#include <string>

namespace sigedge::service {

struct HttpResponse {
  int status = 0;
  std::string body;
};

}  // namespace sigedge::service
