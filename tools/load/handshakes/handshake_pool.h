#pragma once

#include <atomic>
#include <list>

#include "client/driver/handshake_driver.h"
#include "load/handshakes/certificate_issuer.h"
#include "load/handshakes/handshake_crypto.h"
#include "net/loop_thread.h"

namespace sigedge::load {

struct HandshakeJob {
  SocketAddress proxy_address;
  std::vector<client::ConnectionAttempt> other_attempts;
  client::EmulatedAccess access;
  std::string identity;  // A SIP URI.
  client::HandshakeOptions options;
  Preamble preamble;
  client::HandshakeDriver::ResultCallback on_result;  // Invoked on a thread of the pool.
};

// Runs handshakes on their own threads, because public-key work on a phone thread
// would appear in the measured delay of its other phones.
class HandshakePool {
 public:
  HandshakePool(const PhoneCredentials& credentials, std::size_t thread_count,
                Duration batch_interval);
  ~HandshakePool() { stop_threads(); }

  // Thread-safe. The caller bounds the number of outstanding jobs.
  void start_handshake(HandshakeJob job);
  // No callback is invoked afterwards.
  void stop_threads();

 private:
  struct Thread {
    net::LoopThread loop_thread{"load-handshake"};
    HandshakeCrypto crypto;
    std::optional<CertificateIssuer> issuer;
    std::list<std::optional<client::HandshakeDriver>> drivers;
  };

  std::vector<Thread> threads_;
  std::atomic<std::size_t> job_count_ = 0;
};

}  // namespace sigedge::load
