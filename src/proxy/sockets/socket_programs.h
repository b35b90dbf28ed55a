// The classic BPF programs by which the kernel steers and drops datagrams before a worker pays for
// them. They read only the cleartext header.
#pragma once

#include "net/udp.h"
#include "protocol/wire/request_label.h"

namespace sigedge::proxy {

// Selects the socket with the index get_traffic_class(datagram) * worker_count +
// select_worker(shard, worker_count) of the port, or kTrafficClassCount * worker_count for a header
// that no phone sends.
Result<> attach_steering_program(const net::UdpSocket& socket, std::uint32_t worker_count);
Result<> attach_drop_program(const net::UdpSocket& socket);
Result<> attach_request_filter(const net::UdpSocket& socket, const RequestFilter& filter);

}  // namespace sigedge::proxy
