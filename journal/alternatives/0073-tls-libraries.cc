// CPU time of an in-memory mutual TLS 1.3 handshake, for libraries that have OpenSSL's interface.
//
//   g++ -O1 0073-tls-libraries.cc -lssl -lcrypto && ./a.out CA_CERT CERT KEY COUNT
//   BoringSSL: add -I/usr/include/android -L/usr/lib/x86_64-linux-gnu/android
//   wolfSSL: -include wolfssl/options.h -I/usr/include/wolfssl, and -lwolfssl
#include <openssl/ssl.h>

#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <initializer_list>

double read_cpu_time_us() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  SSL_CTX* contexts[2] = {SSL_CTX_new(TLS_client_method()), SSL_CTX_new(TLS_server_method())};
  for (SSL_CTX* context : contexts) {
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    char groups[] = "X25519";
    SSL_CTX_set1_curves_list(context, groups);
    SSL_CTX_load_verify_locations(context, argv[1], nullptr);
    SSL_CTX_use_certificate_file(context, argv[2], SSL_FILETYPE_PEM);
    SSL_CTX_use_PrivateKey_file(context, argv[3], SSL_FILETYPE_PEM);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
#if OPENSSL_VERSION_MAJOR == 3
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
    SSL_CTX_set_num_tickets(context, 0);
#endif
  }
  const int count = std::atoi(argv[4]);
  double cpu_time_us[2] = {};
  for (int index = 0; index < count; ++index) {
    SSL* peers[2] = {SSL_new(contexts[0]), SSL_new(contexts[1])};
    BIO* bios[2];
    BIO_new_bio_pair(&bios[0], 8192, &bios[1], 8192);
    for (const int side : {0, 1}) SSL_set_bio(peers[side], bios[side], bios[side]);
    for (const int side : {0, 1, 0, 1}) {
      const double start_us = read_cpu_time_us();
      (side == 0 ? SSL_connect : SSL_accept)(peers[side]);
      cpu_time_us[side] += read_cpu_time_us() - start_us;
    }
    if (!SSL_is_init_finished(peers[1])) return 1;
    for (SSL* peer : peers) SSL_free(peer);
  }
  std::printf("client %.0f us, server %.0f us\n", cpu_time_us[0] / count, cpu_time_us[1] / count);
}
