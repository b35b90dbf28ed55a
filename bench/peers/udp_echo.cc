// The floor for a socket-based proxy: receives each datagram and replies with at most 64 bytes of
// it, with no cryptography, lookup or relaying.
#include <fcntl.h>

#include <cstdio>

#include "net/socket.h"

using namespace sigedge;

int main(int argc, char** argv) {
  const Result<SocketAddress> address = parse_socket_address(argc == 2 ? argv[1] : "");
  const Result<net::FileDescriptor> socket =
      address ? net::bind_udp_socket(*address, {.receive_buffer_size = 8 << 20}) : address.error();
  if (!socket) {
    fmt::print(stderr, "{}\nusage: udp_echo IP:PORT\n", socket.error().message);
    return 1;
  }
  fcntl(socket->get(), F_SETFL, 0);  // Blocking in recvmmsg saves an event loop's system call.

  constexpr int kBatchSize = 64;
  constexpr unsigned kMaxReplySize = 64;
  std::array<ByteArray<1200>, kBatchSize> payloads;
  std::array<net::SystemAddress, kBatchSize> sources;
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> headers;
  for (int datagram_count = kBatchSize;;) {
    for (int index = 0; index < datagram_count; ++index) {
      vectors[index] = {payloads[index].data(), payloads[index].size()};
      headers[index].msg_hdr = {&sources[index], sizeof sources[index], &vectors[index], 1};
    }
    datagram_count = recvmmsg(socket->get(), headers.data(), kBatchSize, MSG_WAITFORONE, nullptr);
    for (int index = 0; index < datagram_count; ++index) {
      vectors[index].iov_len = std::min(headers[index].msg_len, kMaxReplySize);
    }
    if (datagram_count > 0) sendmmsg(socket->get(), headers.data(), datagram_count, 0);
  }
}
