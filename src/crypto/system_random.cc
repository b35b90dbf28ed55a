#include "crypto/system_random.h"

#include <openssl/rand.h>

#include "base/check.h"

namespace sigedge {
namespace {

class SystemRandom final : public RandomSource {
 public:
  void fill_bytes(MutableByteView output) override {
    SIGEDGE_CHECK(RAND_bytes(output.data(), static_cast<int>(output.size())) == 1);
  }
};

}  // namespace

RandomSource& get_system_random() {
  static SystemRandom random;
  return random;
}

}  // namespace sigedge
