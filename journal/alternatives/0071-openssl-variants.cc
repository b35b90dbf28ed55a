// CPU time of an in-memory mutual TLS 1.3 handshake for several OpenSSL configurations, including a
// provider that hides unused key types. The variants alternate, so noise affects them equally.
//
//   g++ -std=c++20 -O1 0071-openssl-variants.cc -lssl -lcrypto && ./a.out CA_CERT CERT KEY
#include <openssl/core_dispatch.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>

#include <cstdio>
#include <cstring>
#include <ctime>
#include <map>
#include <string>
#include <vector>

OSSL_PROVIDER* default_provider;
std::map<int, std::vector<OSSL_ALGORITHM>> filtered_algorithms;

bool is_needed(const OSSL_ALGORITHM& algorithm, int operation) {
  if (operation == OSSL_OP_DECODER &&
      std::strstr(algorithm.property_definition, "SubjectPublicKeyInfo") == nullptr) {
    return false;
  }
  const std::string names = std::string(":") + algorithm.algorithm_names + ":";
  for (const char* name : {":EC:", ":RSA:", ":RSA-PSS:", ":X25519:", ":ED25519:"}) {
    if (names.find(name) != std::string::npos) return true;
  }
  return false;
}

const OSSL_ALGORITHM* query_operation(void*, int operation, int* no_cache) {
  *no_cache = 0;
  if (filtered_algorithms.contains(operation)) return filtered_algorithms[operation].data();
  return OSSL_PROVIDER_query_operation(default_provider, operation, no_cache);
}

int get_capabilities(void*, const char* capability, OSSL_CALLBACK* callback, void* argument) {
  return OSSL_PROVIDER_get_capabilities(default_provider, capability, callback, argument);
}

int initialize_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** output,
                        void** context) {
  static const OSSL_DISPATCH kFunctions[] = {
      {OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(query_operation)},
      {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<void (*)()>(get_capabilities)},
      {}};
  *output = kFunctions;
  *context = OSSL_PROVIDER_get0_provider_ctx(default_provider);
  return 1;
}

OSSL_LIB_CTX* create_filtered_library() {
  default_provider = OSSL_PROVIDER_load(nullptr, "default");
  for (const int operation : {OSSL_OP_KEYMGMT, OSSL_OP_DECODER}) {
    int no_cache = 0;
    for (auto* algorithm = OSSL_PROVIDER_query_operation(default_provider, operation, &no_cache);
         algorithm->algorithm_names != nullptr; ++algorithm) {
      if (is_needed(*algorithm, operation)) filtered_algorithms[operation].push_back(*algorithm);
    }
    filtered_algorithms[operation].push_back({});
  }
  OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
  OSSL_PROVIDER_add_builtin(library, "filtered", initialize_provider);
  OSSL_PROVIDER_load(library, "filtered");
  return library;
}

double read_cpu_time_us() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const auto create_context = [&](const char* groups, OSSL_LIB_CTX* library = nullptr) {
    SSL_CTX* context = SSL_CTX_new_ex(library, nullptr, TLS_method());
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set1_groups_list(context, groups);
    SSL_CTX_load_verify_locations(context, argv[1], nullptr);
    SSL_CTX_use_certificate_file(context, argv[2], SSL_FILETYPE_PEM);
    SSL_CTX_use_PrivateKey(
        context, PEM_read_PrivateKey(std::fopen(argv[3], "r"), nullptr, nullptr, nullptr));
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
    SSL_CTX_set_num_tickets(context, 0);
    return context;
  };
  struct Variant {
    const char* name;
    SSL_CTX* context;
    double cpu_time_us[2] = {};
  } variants[] = {
      {"X25519", create_context("X25519")},
      {"X25519, automatic chain", create_context("X25519")},
      {"X25519, 2 tickets", create_context("X25519")},
      {"X25519, filtered provider", create_context("X25519", create_filtered_library())},
      {"P-256", create_context("P-256")},
      {"P-384", create_context("P-384")}};
  SSL_CTX_clear_mode(variants[1].context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(variants[2].context, 2);

  constexpr int kRoundCount = 40;
  constexpr int kBatchSize = 5;
  for (int round = 0; round < kRoundCount; ++round) {
    for (Variant& variant : variants) {
      for (int index = 0; index < kBatchSize; ++index) {
        SSL* peers[2] = {SSL_new(variant.context), SSL_new(variant.context)};
        BIO* bios[2];
        BIO_new_bio_pair(&bios[0], 0, &bios[1], 0);
        for (const int side : {0, 1}) SSL_set_bio(peers[side], bios[side], bios[side]);
        SSL_set_connect_state(peers[0]);
        SSL_set_accept_state(peers[1]);
        for (const int side : {0, 1, 0, 1}) {
          const double start_us = read_cpu_time_us();
          SSL_do_handshake(peers[side]);
          variant.cpu_time_us[side] += read_cpu_time_us() - start_us;
        }
        if (!SSL_is_init_finished(peers[1])) return 1;
        for (SSL* peer : peers) SSL_free(peer);
      }
    }
  }
  for (const Variant& variant : variants) {
    std::printf("%-28s client %5.0f us, server %5.0f us\n", variant.name,
                variant.cpu_time_us[0] / (kRoundCount * kBatchSize),
                variant.cpu_time_us[1] / (kRoundCount * kBatchSize));
  }
}
