#pragma once

#include <atomic>
#include <list>
#include <map>

#include "net/loop_thread.h"
#include "net/tcp.h"

namespace sigedge::bench {

// A thread that relays TCP connections with the delay between two regions. Thread-safe.
class RegionLink {
 public:
  explicit RegionLink(Duration round_trip_time);
  ~RegionLink() { thread_.stop(); }

  // Returns an address whose connections lead to `target`.
  Result<SocketAddress> add_target(const SocketAddress& target);
  // Nothing is delivered meanwhile.
  void set_cut(bool is_cut) { is_cut_ = is_cut; }
  // In both directions.
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  using Connection = std::array<std::optional<net::TcpStream>, 2>;

  net::TcpStreamCallbacks make_callbacks(Connection& connection, std::size_t side);
  void run_due_tasks();

  Duration delay_;
  std::atomic<bool> is_cut_ = false;
  std::atomic<std::uint64_t> byte_count_ = 0;
  net::LoopThread thread_{"region-link"};
  std::vector<std::unique_ptr<net::TcpListener>> listeners_;
  std::list<Connection> connections_;
  std::multimap<MonotonicTime, net::Task> tasks_;
  net::Timer timer_{thread_.get_loop(), [this] { run_due_tasks(); }};
};

}  // namespace sigedge::bench
