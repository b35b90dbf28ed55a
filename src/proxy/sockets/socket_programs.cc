#include "proxy/sockets/socket_programs.h"

#include <linux/filter.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <vector>

#include "protocol/flow_id.h"
#include "protocol/wire/datagram.h"

namespace sigedge::proxy {
namespace {

// Only a resumed flow's sequence numbers have over 32 bits.
constexpr std::uint32_t kTypeMask = UINT8_MAX - kResumedTypeBit;
constexpr std::uint32_t kSequenceNumberOffset = kDatagramHeaderSize - 8;
constexpr std::uint32_t kClassMask = 2 * (kTrafficClassCount - 1);

Result<> attach_program(const net::UdpSocket& socket, int option,
                        std::vector<sock_filter> instructions) {
  const sock_fprog program{static_cast<std::uint16_t>(instructions.size()), instructions.data()};
  if (setsockopt(socket.get_descriptor(), SOL_SOCKET, option, &program, sizeof(program)) != 0) {
    return make_error("cannot attach a BPF program to the UDP socket of {}: {}",
                      to_string(socket.get_local_address()), net::describe_errno(errno));
  }
  return {};
}

}  // namespace

// A packet with UDP_SEGMENT is steered whole, so the program cannot check the maximum size.
Result<> attach_steering_program(const net::UdpSocket& socket, std::uint32_t worker_count) {
  // The comments are the instructions' indexes, and the targets of their jumps.
  return attach_program(
      socket, SO_ATTACH_REUSEPORT_CBPF,
      {BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),                                         // 0
       BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kDatagramOverhead, 0, 18),                 // 1: 2, 20
       BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),                                         // 2
       BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, kTypeMask, 2, 0),                          // 3: 6, 4
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kSequenceNumberOffset),                     // 4
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 14),                                 // 5: 6, 20
       BPF_STMT(BPF_LDX | BPF_IMM, 0),                                                // 6
       BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),                                         // 7
       BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kFirstRequestLabel, 7, 0),                // 8: 16, 9
       BPF_STMT(BPF_ALU | BPF_AND | BPF_K, kTypeMask & ~kClassMask),                  // 9
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, std::uint32_t(Direction::kUplink), 0, 9),  // 10: 11, 20
       BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),                                         // 11
       BPF_STMT(BPF_ALU | BPF_AND | BPF_K, kClassMask),                               // 12
       BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 1),                                        // 13
       BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, worker_count),                             // 14
       BPF_STMT(BPF_MISC | BPF_TAX, 0),                                               // 15
       BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kDatagramFlowIdOffset + kFlowIdShardOffset),  // 16
       BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, worker_count),                               // 17
       BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),                                          // 18
       BPF_STMT(BPF_RET | BPF_A, 0),                                                    // 19
       BPF_STMT(BPF_RET | BPF_K, std::uint32_t{kTrafficClassCount} * worker_count)});   // 20
}

Result<> attach_drop_program(const net::UdpSocket& socket) {
  return attach_program(socket, SO_ATTACH_FILTER, {BPF_STMT(BPF_RET | BPF_K, 0)});
}

// The program is filter.passes(datagram). Unlike the steering program, it sees the UDP header.
Result<> attach_request_filter(const net::UdpSocket& socket, const RequestFilter& filter) {
  const std::uint32_t max_label = kFirstRequestLabel + filter.max_bucket;
  const std::uint32_t max_last_label = kFirstLastFragmentLabel + filter.max_last_fragment_bucket;
  return attach_program(socket, SO_ATTACH_FILTER,
                        {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, sizeof(udphdr)),
                         BPF_STMT(BPF_ALU | BPF_AND | BPF_K, kTypeMask),
                         BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, max_label, 0, 3),
                         BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kFirstLastFragmentLabel, 0, 1),
                         BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, max_last_label, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)});
}

}  // namespace sigedge::proxy
