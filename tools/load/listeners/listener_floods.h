#pragma once

#include <list>

#include "load/generator/generator_context.h"
#include "net/loop_thread.h"
#include "net/tcp.h"

namespace sigedge::load {

// Connections to the listeners that never complete a handshake. They have a thread of their own, so
// they do not delay the phones.
class ListenerFloods {
 public:
  // `context` must outlive the floods.
  explicit ListenerFloods(const GeneratorContext& context);
  ~ListenerFloods() { thread_.stop(); }

  // Takes a handshake_flood or a stall_connections, which must outlive the floods. Thread-safe.
  void start_flood(const Event& event);
  // Stops the thread.
  checker::Counters finish_run();

 private:
  struct Flood {
    const Event* event = nullptr;
    MonotonicTime started_at;
    std::size_t started_count = 0;
    std::list<std::optional<net::TcpStream>> streams;
  };

  void open_due_connections();
  void open_connection(Flood& flood);

  const GeneratorContext& context_;
  Bytes client_hello_;
  checker::Counters counters_;
  net::LoopThread thread_{"load-floods"};
  std::list<Flood> floods_;
  std::optional<net::Timer> timer_;
};

}  // namespace sigedge::load
