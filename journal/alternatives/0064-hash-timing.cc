// Prints the CPU time of each hash function, and of an HMAC whose key is already set.
// g++ -std=c++20 -O2 -Isrc THIS_FILE src/crypto/hash.cc src/base/check.cc -lnettle -lcrypto -lfmt
#include <nettle/hmac.h>

#include <cstdio>
#include <ctime>

#include "crypto/hash.h"

using namespace sigedge;

// Each result is the next input. The printed byte shows that two implementations agree.
void measure_function(const char* name, auto function) {
  constexpr int kCallCount = 300'000;
  Digest digest{};
  const std::clock_t start = std::clock();
  for (int index = 0; index < kCallCount; ++index) function(digest);
  std::printf("%s %.0f ns (%02x)  ", name, 1e3 * (std::clock() - start) / kCallCount, digest[0]);
}

int main() {
  const SecretKey key;
  measure_function("SHA-256", [](Digest& digest) { digest = compute_sha256({digest}); });
  measure_function("HMAC", [&](Digest& digest) { digest = compute_hmac(key, {digest}); });
  measure_function("HKDF", [&](Digest& digest) { expand_label(key, "uplink", digest, digest); });
  hmac_sha256_ctx context;
  hmac_sha256_set_key(&context, key.get_bytes().size(), key.get_bytes().data());
  measure_function("keyed HMAC", [&](Digest& digest) {
    hmac_sha256_ctx copy = context;
    hmac_sha256_update(&copy, digest.size(), digest.data());
    hmac_sha256_digest(&copy, digest.size(), digest.data());
  });
  std::puts("");
}
