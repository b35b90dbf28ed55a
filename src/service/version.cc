#include "service/version.h"

namespace sigedge::service {

std::string get_version() { return SIGEDGE_VERSION; }

}  // namespace sigedge::service
