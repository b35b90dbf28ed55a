/* What differs between Linux and Windows in session_bridge.c. */
#pragma once

#include <sigedge/sigedge.h>
#include <string.h>

#ifdef _WIN32
#include <ws2tcpip.h>

typedef SOCKET socket_t;
enum { MSG_NOSIGNAL = 0, TCP_MAX_RETRANSMISSION_TIME = 5 /* TCP_MAXRT, which MinGW lacks. */ };

static void initialize_sockets(void) {
  WSADATA data;
  WSAStartup(MAKEWORD(2, 2), &data);
}

static void set_nonblocking(socket_t socket) {
  u_long is_enabled = 1;
  ioctlsocket(socket, FIONBIO, &is_enabled);
}

static void close_socket(socket_t socket) { closesocket(socket); }

static int64_t read_time_us(void) { return (int64_t)GetTickCount64() * 1000; }
#else
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/select.h>
#include <time.h>
#include <unistd.h>

typedef int socket_t;
enum { INVALID_SOCKET = -1 };

static void initialize_sockets(void) {}

static void set_nonblocking(socket_t socket) { fcntl(socket, F_SETFL, O_NONBLOCK); }

static void close_socket(socket_t socket) { close(socket); }

static int64_t read_time_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_BOOTTIME, &now);
  return (int64_t)now.tv_sec * 1000000 + now.tv_nsec / 1000;
}
#endif

struct system_address {
  union {
    struct sockaddr_in6 ipv6;
    struct sockaddr_in ipv4;
    struct sockaddr generic;
  } as;
  socklen_t size;
};

static struct system_address convert_address(const sigedge_address* address) {
  struct system_address result = {.size = address->is_ipv6 ? sizeof result.as.ipv6
                                                           : sizeof result.as.ipv4};
  if (address->is_ipv6) {
    result.as.ipv6.sin6_family = AF_INET6;
    result.as.ipv6.sin6_port = htons(address->port);
    memcpy(&result.as.ipv6.sin6_addr, address->ip, 16);
  } else {
    result.as.ipv4.sin_family = AF_INET;
    result.as.ipv4.sin_port = htons(address->port);
    memcpy(&result.as.ipv4.sin_addr, address->ip, 4);
  }
  return result;
}

static socket_t open_socket(const struct system_address* address, int type) {
  const socket_t result = socket(address->as.generic.sa_family, type, 0);
  set_nonblocking(result);
  return result;
}

static void set_tcp_option(socket_t socket, int option, int value) {
  setsockopt(socket, IPPROTO_TCP, option, (const char*)&value, sizeof value);
}

static void set_stream_options(socket_t socket, const sigedge_event* event) {
  set_tcp_option(socket, TCP_NODELAY, 1);
#ifdef _WIN32
  set_tcp_option(socket, TCP_MAX_RETRANSMISSION_TIME, event->stall_timeout_ms / 1000);
#else
  set_tcp_option(socket, TCP_USER_TIMEOUT, event->stall_timeout_ms);
  set_tcp_option(socket, TCP_MAXSEG, event->max_segment_size);
#endif
}
