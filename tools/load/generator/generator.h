#pragma once

#include <mutex>

#include "load/generator/lane_runner.h"
#include "load/listeners/listener_lane.h"

namespace sigedge::load {

// One shard's phones and simulated core, on their own threads. The methods forward to LaneRunner
// without blocking, and must be called from one thread.
class Generator {
 public:
  // Starts to connect the phones. `core_socket` listens on the shard's core address.
  static Result<std::unique_ptr<Generator>> start(GeneratorContext context,
                                                  net::FileDescriptor core_socket);
  ~Generator();

  [[nodiscard]] std::size_t get_phone_count() const;
  [[nodiscard]] std::size_t get_shard_count() const { return context_.shard.get_count(); }
  // The result is up to kProgressInterval old.
  [[nodiscard]] Progress read_progress() const;

  void start_run(MonotonicTime origin);
  void apply_event(std::size_t event_index, RunTime time);
  void handle_proxy_failure(std::size_t event_index, RunTime time,
                            const std::vector<NodeId>& proxies);
  void set_timeline(const checker::FaultTimeline& timeline);

  // Stops the threads, destroys the phones, and merges their records. Call it at most once.
  checker::RunRecord finish_run(RunTime listed_at);

 private:
  static constexpr Duration kProgressInterval = 50ms;

  struct PhoneThread {
    net::LoopThread loop_thread{"load-phones"};
    std::optional<LaneRunner> runner;
    std::optional<net::Timer> progress_timer;
    mutable std::mutex progress_mutex;
    Progress progress;
  };

  explicit Generator(GeneratorContext context);

  void start_lane(std::size_t thread_index, std::vector<net::UdpSocket> sockets);
  void post_to_lanes(const std::function<void(LaneRunner&)>& task);
  void stop_threads();

  const GeneratorContext context_;
  HandshakePool handshake_pool_;
  std::vector<PhoneThread> phone_threads_;
  std::optional<ListenerLane> listener_lane_;
  std::optional<CoreReceiver> core_;
};

}  // namespace sigedge::load
