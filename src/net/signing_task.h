#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.h"

namespace sigedge::net {

// Runs a step of a TLS handshake so that it can be suspended until its signature exists. OpenSSL
// has no portable way to return at that point, so the step gets the stack of another thread. That
// thread runs only during the calls below, so the step needs no lock. Not thread-safe.
class SigningTask {
 public:
  // Runs `step` until it returns or calls wait_for_signature(). Rethrows its exception.
  explicit SigningTask(std::function<void()> step);
  SigningTask(const SigningTask&) = delete;
  SigningTask& operator=(const SigningTask&) = delete;
  ~SigningTask();  // A suspended step resumes without a signature.

  // Returns the digest for which the step is suspended, or nothing once it has returned.
  [[nodiscard]] const std::optional<Bytes>& get_digest() const { return digest_; }
  // Runs the suspended step until it returns. Rethrows its exception.
  void resume_step(std::optional<Bytes> signature);

  // A SignFunction for use inside a step. A second call, or one outside a step, returns nothing.
  static std::optional<Bytes> wait_for_signature(ByteView digest);

 private:
  struct Channel;

  static thread_local Channel* current_channel;
  std::unique_ptr<Channel> channel_;
  std::optional<Bytes> digest_;
};

}  // namespace sigedge::net
