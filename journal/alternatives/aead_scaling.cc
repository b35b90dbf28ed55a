// AES-128-GCM with another flow's key on every call, on 1 to 16 threads.
// g++ -std=c++20 -O2 aead_scaling.cc -lIPSec_MB -lcrypto -lnettle -o aead_scaling

#include <intel-ipsec-mb.h>
#include <nettle/gcm.h>
#include <openssl/evp.h>

#include <array>
#include <cstdio>
#include <ctime>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

namespace {

constexpr int kFlowCount = 1'000'000;
constexpr int kCallCount = 500'000;
constexpr int kHeaderSize = 37;

struct Buffers {
  uint8_t header[kHeaderSize], nonce[12], input[800], output[800], tag[16];
  alignas(64) gcm_key_data expanded_key;
  gcm_context_data context;
  EVP_CIPHER_CTX* evp = EVP_CIPHER_CTX_new();
};

double read_cpu_ns() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

void measure_seal(const char* name, auto seal) {
  for (const int size : {24, 800}) {
    std::printf("%-28s %3d B", name, size);
    for (const int thread_count : {1, 2, 4, 8, 16}) {
      std::vector<double> costs(thread_count);
      std::vector<std::jthread> threads;
      for (int index = 0; index < thread_count; ++index) {
        threads.emplace_back([&, index] {
          Buffers buffers{};
          EVP_EncryptInit(buffers.evp, EVP_aes_128_gcm(), nullptr, nullptr);
          std::minstd_rand random(index + 1);
          const double start = read_cpu_ns();
          for (int call = 0; call < kCallCount; ++call) seal(buffers, random() % kFlowCount, size);
          costs[index] = (read_cpu_ns() - start) / kCallCount;
        });
      }
      threads.clear();
      std::printf("  %2d: %5.0f ns", thread_count,
                  std::reduce(costs.begin(), costs.end()) / thread_count);
    }
    std::printf("\n");
  }
}

}  // namespace

int main() {
  // A 16-byte key is in the flow's entry, which the worker has already fetched.
  const auto make_key = [](int flow) { return std::array<uint32_t, 4>{uint32_t(flow)}; };
  IMB_MGR* manager = alloc_mb_mgr(0);
  init_mb_mgr_auto(manager, nullptr);
  const auto encrypt = [&](Buffers& b, const gcm_key_data& key, int size) {
    IMB_AES128_GCM_ENC(manager, &key, &b.context, b.output, b.input, size, b.nonce, b.header,
                       kHeaderSize, b.tag, 16);
  };

  measure_seal("OpenSSL EVP", [&](Buffers& b, int flow, int size) {
    int length = 0;
    EVP_EncryptInit_ex2(b.evp, nullptr, (const uint8_t*)make_key(flow).data(), b.nonce, nullptr);
    EVP_EncryptUpdate(b.evp, nullptr, &length, b.header, kHeaderSize);
    EVP_EncryptUpdate(b.evp, b.output, &length, b.input, size);
    EVP_EncryptFinal_ex(b.evp, b.output, &length);
    EVP_CIPHER_CTX_ctrl(b.evp, EVP_CTRL_AEAD_GET_TAG, 16, b.tag);
  });
  measure_seal("Nettle", [&](Buffers& b, int flow, int size) {
    gcm_aes128_ctx context;
    gcm_aes128_set_key(&context, (const uint8_t*)make_key(flow).data());
    gcm_aes128_set_iv(&context, 12, b.nonce);
    gcm_aes128_update(&context, kHeaderSize, b.header);
    gcm_aes128_encrypt(&context, size, b.output, b.input);
    gcm_aes128_digest(&context, 16, b.tag);
  });
  measure_seal("ipsec-mb", [&](Buffers& b, int flow, int size) {
    IMB_AES128_GCM_PRE(manager, make_key(flow).data(), &b.expanded_key);
    encrypt(b, b.expanded_key, size);
  });
  std::vector<gcm_key_data> expanded_keys(kFlowCount);
  for (int flow = 0; flow < kFlowCount; ++flow) {
    IMB_AES128_GCM_PRE(manager, make_key(flow).data(), &expanded_keys[flow]);
  }
  measure_seal("ipsec-mb, expanded key cached",
               [&](Buffers& b, int flow, int size) { encrypt(b, expanded_keys[flow], size); });
}
