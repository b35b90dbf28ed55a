#pragma once

#include <functional>
#include <map>

#include "client/session_events.h"
#include "net/tcp.h"

namespace sigedge::client {

// Performs a Session's stream events on sockets.
class TcpStreams {
 public:
  // None may call or destroy the TcpStreams.
  struct Callbacks {
    std::function<void(StreamId)> on_open;
    std::function<void(StreamId, ByteView data)> on_data;
    std::function<void(StreamId, const Error& reason)> on_close;
  };

  TcpStreams(net::EventLoop& loop, Callbacks callbacks);

  Result<> open_stream(const OpenStream& event);
  // Discards the data if the stream has failed or its queue is full.
  void write_stream(const WriteStream& event);
  void close_stream(const CloseStream& event);

 private:
  struct Stream {
    std::optional<net::TcpStream> connection;
    std::optional<net::Timer> close_timer;
  };

  net::EventLoop& loop_;
  Callbacks callbacks_;
  std::map<StreamId, Stream> streams_;
};

}  // namespace sigedge::client
