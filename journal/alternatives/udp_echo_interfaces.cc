// CPU time per UDP echo over a veth pair, for four kernel interfaces. See journal 0032.
//
//   apt-get install libbpf-dev liburing-dev libxdp-dev
//   g++ -std=c++20 -O2 udp_echo_interfaces.cc -luring -lxdp -lbpf -o udp_echo && sudo ./udp_echo
//
// The program creates two private network namespaces. One thread alternates between client and
// server, so nothing sleeps. On veth, the sender's CPU also runs the receiver's network stack: the
// "request" phase includes the server's receive path, and the "reply" phase the client's.
#include <arpa/inet.h>
#include <fcntl.h>
#include <liburing.h>
#include <linux/if_link.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>
#include <xdp/xsk.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>
#include <functional>
#include <memory>
#include <string>

constexpr int kBatchSize = 64;
constexpr int kRoundCount = 1000;
constexpr int kFrameSize = 2048;
constexpr int kFrameCount = 256;

void check_call(bool has_succeeded, const char* operation) {
  if (has_succeeded) return;
  std::perror(operation);
  std::exit(1);
}

void run_command(const std::string& command) {
  check_call(std::system(command.c_str()) == 0, command.c_str());
}

double read_cpu_time_us() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

sockaddr_in make_address(const char* ip, int port) {
  return {AF_INET, htons(port), {inet_addr(ip)}, {}};
}

int bind_socket(const sockaddr_in& address) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  const timeval timeout{2, 0};
  setsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  check_call(bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0,
             "bind");
  return descriptor;
}

struct Batch {
  std::array<std::array<char, kFrameSize>, kBatchSize> payloads;
  std::array<sockaddr_in, kBatchSize> addresses;
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> headers;

  void prepare_headers(std::size_t payload_size) {
    for (int index = 0; index < kBatchSize; ++index) {
      vectors[index] = {payloads[index].data(), payload_size};
      headers[index].msg_hdr = {&addresses[index], sizeof(sockaddr_in), &vectors[index], 1};
    }
  }

  void receive_all(int descriptor) {
    prepare_headers(kFrameSize);
    check_call(recvmmsg(descriptor, headers.data(), kBatchSize, 0, nullptr) == kBatchSize,
               "recvmmsg");
  }

  void send_all(int descriptor, std::size_t payload_size) {
    prepare_headers(payload_size);
    check_call(sendmmsg(descriptor, headers.data(), kBatchSize, 0) == kBatchSize, "sendmmsg");
  }
};

// Echoes kBatchSize datagrams.
using Server = std::function<void()>;

Server make_unbatched_server(int descriptor) {
  return [descriptor] {
    for (int index = 0; index < kBatchSize; ++index) {
      char payload[kFrameSize];
      sockaddr source;
      socklen_t source_size = sizeof source;
      const ssize_t size = recvfrom(descriptor, payload, sizeof payload, 0, &source, &source_size);
      sendto(descriptor, payload, size, 0, &source, source_size);
    }
  };
}

Server make_mmsg_server(int descriptor) {
  return [descriptor, batch = std::make_shared<Batch>()] {
    batch->receive_all(descriptor);
    batch->send_all(descriptor, batch->headers[0].msg_len);
  };
}

// Multishot recvmsg into a provided buffer ring, with a registered file and deferred task work.
Server make_io_uring_server(int descriptor) {
  static io_uring ring;
  static Batch batch;
  static msghdr receive_header{.msg_namelen = sizeof(sockaddr_in)};
  static char frames[kFrameCount][kFrameSize];
  alignas(4096) static io_uring_buf buffers[kFrameCount];
  check_call(io_uring_queue_init(kFrameCount, &ring,
                                 IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0,
             "io_uring_queue_init");
  io_uring_register_files(&ring, &descriptor, 1);
  io_uring_buf_reg registration{reinterpret_cast<__u64>(buffers), kFrameCount};
  check_call(io_uring_register_buf_ring(&ring, &registration, 0) == 0, "register_buf_ring");
  for (__u16 id = 0; id < kFrameCount; ++id) {
    buffers[id] = {reinterpret_cast<__u64>(frames[id]), kFrameSize, id};
  }
  auto* const buffer_ring = reinterpret_cast<io_uring_buf_ring*>(buffers);
  io_uring_buf_ring_advance(buffer_ring, kFrameCount);

  return [buffer_ring, is_receiving = false]() mutable {
    for (int index = 0; index < kBatchSize; ++index) {
      if (!is_receiving) {
        io_uring_sqe* const receive = io_uring_get_sqe(&ring);
        io_uring_prep_recvmsg_multishot(receive, 0, &receive_header, 0);
        receive->flags = IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
        io_uring_submit(&ring);
      }
      io_uring_cqe* completion;
      check_call(io_uring_wait_cqe(&ring, &completion) == 0 && completion->res > 0, "completion");
      is_receiving = completion->flags & IORING_CQE_F_MORE;
      auto* const message = reinterpret_cast<io_uring_recvmsg_out*>(
          frames[completion->flags >> IORING_CQE_BUFFER_SHIFT]);
      io_uring_cqe_seen(&ring, completion);
      batch.vectors[index] = {io_uring_recvmsg_payload(message, &receive_header),
                              message->payloadlen};
      msghdr& header = batch.headers[index].msg_hdr;
      header = {io_uring_recvmsg_name(message), sizeof(sockaddr_in), &batch.vectors[index], 1};
      io_uring_sqe* const send = io_uring_get_sqe(&ring);
      io_uring_prep_sendmsg(send, 0, &header, 0);
      send->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
    }
    io_uring_submit(&ring);
    io_uring_buf_ring_advance(buffer_ring, kBatchSize);  // The buffers return in their first order.
  };
}

// Native XDP in copy mode: veth has no zero-copy support. It takes over the whole interface, and
// does no routing, neighbour lookup, filtering or checksum.
Server make_af_xdp_server() {
  static xsk_ring_prod fill_ring, transmit_ring;
  static xsk_ring_cons completion_ring, receive_ring;
  alignas(4096) static char frames[kFrameCount * kFrameSize];
  xsk_umem* memory;
  xsk_socket* socket;
  const xsk_umem_config memory_config{kFrameCount, kFrameCount, kFrameSize};
  const xsk_socket_config config{kFrameCount, kFrameCount, {0}, XDP_FLAGS_DRV_MODE, XDP_COPY};
  check_call(xsk_umem__create(&memory, frames, sizeof frames, &fill_ring, &completion_ring,
                              &memory_config) == 0 &&
                 xsk_socket__create(&socket, "server", 0, memory, &receive_ring, &transmit_ring,
                                    &config) == 0,
             "AF_XDP setup");
  const auto provide_frames = [] {
    __u32 position = 0;
    check_call(xsk_ring_prod__reserve(&fill_ring, kBatchSize, &position) == kBatchSize, "fill");
    for (int index = 0; index < kBatchSize; ++index) {
      *xsk_ring_prod__fill_addr(&fill_ring, position + index) = index * kFrameSize;
    }
    xsk_ring_prod__submit(&fill_ring, kBatchSize);
  };
  provide_frames();

  return [=] {
    __u32 input = 0, output = 0;
    xsk_ring_prod__reserve(&transmit_ring, kBatchSize, &output);
    for (int index = 0; index < kBatchSize; ++index) {
      while (xsk_ring_cons__peek(&receive_ring, 1, &input) == 0) sched_yield();
      const xdp_desc frame = *xsk_ring_cons__rx_desc(&receive_ring, input);
      char* const packet = frames + frame.addr;
      std::swap_ranges(packet, packet + 6, packet + 6);         // MAC addresses.
      std::swap_ranges(packet + 26, packet + 30, packet + 30);  // IP addresses.
      std::swap_ranges(packet + 34, packet + 36, packet + 36);  // Ports.
      packet[40] = packet[41] = 0;                              // UDP checksum.
      *xsk_ring_prod__tx_desc(&transmit_ring, output + index) = frame;
    }
    xsk_ring_cons__release(&receive_ring, kBatchSize);
    xsk_ring_prod__submit(&transmit_ring, kBatchSize);
    for (int sent_count = 0; sent_count < kBatchSize;) {
      sendto(xsk_socket__fd(socket), nullptr, 0, MSG_DONTWAIT, nullptr, 0);
      sent_count += xsk_ring_cons__peek(&completion_ring, kBatchSize, &input);
    }
    xsk_ring_cons__release(&completion_ring, kBatchSize);
    provide_frames();
  };
}

void measure_server(const char* name, int client, int port, const Server& echo_batch) {
  static Batch batch;
  for (const unsigned payload_size : {64, 800}) {
    double request_us = 0, reply_us = 0;
    for (int round = 0; round < kRoundCount; ++round) {
      batch.addresses.fill(make_address("192.0.2.1", port));
      const double start_us = read_cpu_time_us();
      batch.send_all(client, payload_size);
      const double middle_us = read_cpu_time_us();
      echo_batch();
      reply_us += read_cpu_time_us() - middle_us;
      request_us += middle_us - start_us;
      batch.receive_all(client);
      for (const mmsghdr& header : batch.headers)
        check_call(header.msg_len == payload_size, "size");
    }
    constexpr double kEchoCount = kRoundCount * kBatchSize;
    std::printf("%-10s %3u B: request %.2f us, reply %.2f us, total %.2f us\n", name, payload_size,
                request_us / kEchoCount, reply_us / kEchoCount,
                (request_us + reply_us) / kEchoCount);
  }
}

void configure_interface(const std::string& name, const std::string& host,
                         const std::string& peer) {
  run_command("ip link set " + name + " address 02:00:00:00:00:0" + host + " up");
  run_command("ip address add 192.0.2." + host + "/24 dev " + name);
  run_command("ip neighbour add 192.0.2." + peer + " lladdr 02:00:00:00:00:0" + peer + " dev " +
              name);
}

int main() {
  check_call(unshare(CLONE_NEWNET) == 0, "unshare");
  const int client = bind_socket(make_address("0.0.0.0", 5000));
  const int client_namespace = open("/proc/self/ns/net", O_RDONLY);
  check_call(unshare(CLONE_NEWNET) == 0, "unshare");
  const int server_namespace = open("/proc/self/ns/net", O_RDONLY);
  run_command("ip link add server type veth peer name client netns /proc/self/fd/" +
              std::to_string(client_namespace));
  configure_interface("server", "1", "2");
  check_call(setns(client_namespace, CLONE_NEWNET) == 0, "setns");
  configure_interface("client", "2", "1");
  check_call(setns(server_namespace, CLONE_NEWNET) == 0, "setns");
  sleep(1);  // The kernel activates the links asynchronously.

  const auto bind_port = [](int port) { return bind_socket(make_address("192.0.2.1", port)); };
  measure_server("unbatched", client, 5001, make_unbatched_server(bind_port(5001)));
  measure_server("mmsg", client, 5002, make_mmsg_server(bind_port(5002)));
  measure_server("io_uring", client, 5003, make_io_uring_server(bind_port(5003)));
  measure_server("AF_XDP", client, 5004, make_af_xdp_server());
}
