#include "load/handshake_pool.h"

namespace sigedge::load {

HandshakePool::HandshakePool(std::size_t thread_count, Duration batch_interval)
    : threads_(thread_count) {
  for (Thread& thread : threads_) {
    net::EventLoop& loop = thread.loop_thread.get_loop();
    loop.post([&loop, batch_interval] { loop.set_batch_interval(batch_interval); });
  }
}

void HandshakePool::start_handshake(HandshakeJob job) {
  Thread& thread = threads_[job_count_++ % threads_.size()];
  net::EventLoop& loop = thread.loop_thread.get_loop();
  loop.post([&thread, &loop, job = std::move(job)] {
    const auto driver = thread.drivers.emplace(thread.drivers.end());
    const auto finish_job = [&thread, driver,
                             on_result = job.on_result](const client::HandshakeResult& result) {
      on_result(result);
      thread.drivers.erase(driver);
    };
    driver->emplace(loop, job.proxy_address, job.options, job.preamble, finish_job, job.source_ip);
  });
}

void HandshakePool::stop_threads() {
  for (Thread& thread : threads_) thread.loop_thread.stop();
}

}  // namespace sigedge::load
