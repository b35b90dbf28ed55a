#include "load/handshakes/handshake_pool.h"

#include "load/handshakes/minimal_tls_client.h"

namespace sigedge::load {

HandshakePool::HandshakePool(const PhoneCredentials& credentials, std::size_t thread_count,
                             Duration batch_interval)
    : threads_(thread_count) {
  for (Thread& thread : threads_) {
    thread.issuer.emplace(credentials);
    net::EventLoop& loop = thread.loop_thread.get_loop();
    loop.post([&loop, batch_interval] { loop.set_batch_interval(batch_interval); });
  }
}

void HandshakePool::start_handshake(HandshakeJob job) {
  constexpr std::size_t kJobsPerWakeup = 16;
  Thread& thread = threads_[job_count_++ / kJobsPerWakeup % threads_.size()];
  net::EventLoop& loop = thread.loop_thread.get_loop();
  const auto on_wait_change = job.access.on_wait_change;
  on_wait_change(true);
  loop.post([&thread, &loop, on_wait_change, job = std::move(job)]() mutable {
    job.options.create_tls_engine = [&thread, identity = std::move(job.identity)](
                                        const net::TlsContext& context,
                                        net::TlsSessionOptions options) {
      return std::make_unique<MinimalTlsClient>(
          thread.crypto, context, std::move(options),
          [&thread, identity] { return thread.issuer->issue_certificate(identity); });
    };
    const auto driver = thread.drivers.emplace(thread.drivers.end());
    auto finish_job = [&thread, driver, on_result = std::move(job.on_result)](
                          const client::HandshakeResult& result) {
      on_result(result);
      thread.drivers.erase(driver);
    };
    driver->emplace(loop, job.proxy_address, std::move(job.options), job.preamble,
                    std::move(finish_job), std::move(job.access), std::move(job.other_attempts));
    on_wait_change(false);
  });
}

void HandshakePool::stop_threads() {
  for (Thread& thread : threads_) thread.loop_thread.stop();
}

}  // namespace sigedge::load
