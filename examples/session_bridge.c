/* Drives a sigedge_session with POSIX or Windows sockets. It relays SIP messages between the
 * cluster and a SIP stack at 127.0.0.1:STACK_PORT, over UDP from 127.0.0.1:LOCAL_PORT.
 *
 *   session_bridge PROXIES SERVICE_NAME CERTIFICATE KEY AUTHORITY LOCAL_PORT STACK_PORT
 *
 * To log in with a token, CERTIFICATE is "--token", and KEY is the file that has the current one.
 * The environment variable TLS_PORT sets `tls_port`.
 * An optional last argument is the file in which it saves its flow, and from which it resumes.
 */
#include <sigedge/sigedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

#include "sockets.h"

enum { MAX_STREAM_COUNT = 32, BUFFER_SIZE = 1 << 17 };

struct stream {
  uint64_t id; /* 0 if the entry is free. */
  socket_t socket;
  bool is_connected;
  size_t unsent_size;
  char unsent[BUFFER_SIZE];
};

static sigedge_session* session;
static const char* token_path;
static const char* state_path;
static socket_t stack_socket;
static socket_t udp_sockets[2] = {INVALID_SOCKET, INVALID_SOCKET}; /* Indexed by is_ipv6. */
static struct stream streams[MAX_STREAM_COUNT];
static char buffer[BUFFER_SIZE];

static void exit_with_error(const char* operation, const char* cause) {
  fprintf(stderr, "%s: %s\n", operation, cause);
  exit(1);
}

static char* read_file(const char* path) {
  FILE* file = fopen(path, "rb");
  char* text = calloc(BUFFER_SIZE, 1);
  if (file == NULL || text == NULL || fread(text, 1, BUFFER_SIZE - 1, file) == 0) {
    exit_with_error("cannot read", path);
  }
  fclose(file);
  return text;
}

static struct stream* find_stream(uint64_t id) {
  for (int index = 0; index < MAX_STREAM_COUNT; ++index) {
    if (streams[index].id == id) return &streams[index];
  }
  return NULL;
}

static void send_datagram(const sigedge_event* event) {
  const struct system_address address = convert_address(&event->destination);
  socket_t* udp_socket = &udp_sockets[event->destination.is_ipv6];
  if (*udp_socket == INVALID_SOCKET) {
    const int buffer_size = 1 << 20;
    *udp_socket = open_socket(&address, SOCK_DGRAM);
    setsockopt(*udp_socket, SOL_SOCKET, SO_RCVBUF, (const char*)&buffer_size, sizeof buffer_size);
  }
  sendto(*udp_socket, (const char*)event->message, event->message_size, 0, &address.as.generic,
         address.size);
}

static void close_udp_sockets(void) {
  for (int is_ipv6 = 0; is_ipv6 < 2; ++is_ipv6) {
    if (udp_sockets[is_ipv6] != INVALID_SOCKET) close_socket(udp_sockets[is_ipv6]);
    udp_sockets[is_ipv6] = INVALID_SOCKET;
  }
}

static void open_stream(const sigedge_event* event) {
  const struct system_address address = convert_address(&event->destination);
  struct stream* stream = find_stream(0);
  if (stream != NULL) stream->socket = open_socket(&address, SOCK_STREAM);
  if (stream == NULL || stream->socket == INVALID_SOCKET) {
    sigedge_session_notify_stream_closed(session, read_time_us(), event->stream_id,
                                         "no socket is free");
    return;
  }
  stream->id = event->stream_id;
  stream->is_connected = false;
  stream->unsent_size = 0;
  set_stream_options(stream->socket, event);
  /* select() reports the result. */
  (void)connect(stream->socket, &address.as.generic, address.size);
}

static void queue_stream_data(const sigedge_event* event) {
  struct stream* stream = find_stream(event->stream_id);
  if (stream == NULL || stream->unsent_size + event->message_size > BUFFER_SIZE) return;
  memcpy(stream->unsent + stream->unsent_size, event->message, event->message_size);
  stream->unsent_size += event->message_size;
}

static void close_stream(uint64_t id) {
  struct stream* stream = find_stream(id);
  if (stream == NULL) return;
  close_socket(stream->socket);
  stream->id = 0;
}

static void print_status(void) {
  const sigedge_status* status = sigedge_session_get_status(session);
  printf("proxy=%s transport=%s routes=%u handshakes=%u\n", status->proxy,
         status->transport == SIGEDGE_TRANSPORT_UDP ? "UDP" : "TCP", status->answering_route_count,
         (unsigned)status->handshake_count);
  fflush(stdout);
}

static void provide_token(void) {
  char* token = read_file(token_path);
  sigedge_session_provide_token(session, read_time_us(), token);
  free(token);
}

static void resume_flow(void) {
  FILE* file = fopen(state_path, "rb");
  if (file == NULL) return;
  uint8_t state[SIGEDGE_MAX_STATE_SIZE];
  const size_t size = fread(state, 1, sizeof state, file);
  fclose(file);
  if (!sigedge_session_resume(session, read_time_us(), state, size, buffer, sizeof buffer)) {
    fprintf(stderr, "%s\n", buffer);
  }
}

/* A partial write costs only a handshake. */
static void save_state(void) {
  uint8_t state[SIGEDGE_MAX_STATE_SIZE];
  const size_t size = sigedge_session_save_state(session, read_time_us(), state);
  if (state_path == NULL || size == 0) return;
  umask(077);
  FILE* file = fopen(state_path, "wb");
  if (file == NULL) exit_with_error("cannot write", state_path);
  fwrite(state, 1, size, file);
  fclose(file);
}

static void perform_event(const sigedge_event* event) {
  switch (event->type) {
    case SIGEDGE_EVENT_MESSAGE:
      send(stack_socket, (const char*)event->message, event->message_size, 0);
      break;
    case SIGEDGE_EVENT_STATUS_CHANGED:
      save_state();
      print_status();
      break;
    case SIGEDGE_EVENT_TOKEN_REQUESTED:
      provide_token();
      break;
    case SIGEDGE_EVENT_SEND_DATAGRAM:
      send_datagram(event);
      break;
    case SIGEDGE_EVENT_REPLACE_UDP_SOCKETS:
      close_udp_sockets();
      break;
    case SIGEDGE_EVENT_OPEN_STREAM:
      open_stream(event);
      break;
    case SIGEDGE_EVENT_WRITE_STREAM:
      queue_stream_data(event);
      break;
    case SIGEDGE_EVENT_CLOSE_STREAM:
      close_stream(event->stream_id);
      break;
    case SIGEDGE_EVENT_CLIENT_FAILED:
      exit_with_error("cannot continue", event->error);
      break;
    default:
      if (event->error != NULL) fprintf(stderr, "%s\n", event->error);
  }
}

/* Returns false if the connection has ended. */
static bool transfer_stream_data(struct stream* stream, bool is_readable, bool is_writable) {
  if (is_readable) {
    const int size = recv(stream->socket, buffer, sizeof buffer, 0);
    if (size <= 0) return false;
    sigedge_session_receive_stream(session, read_time_us(), stream->id, buffer, size);
  }
  if (is_writable && !stream->is_connected) {
    stream->is_connected = true;
    sigedge_session_notify_stream_connected(session, read_time_us(), stream->id);
  }
  if (is_writable && stream->unsent_size != 0) {
    const int size = send(stream->socket, stream->unsent, stream->unsent_size, MSG_NOSIGNAL);
    if (size < 0) return false;
    stream->unsent_size -= size;
    memmove(stream->unsent, stream->unsent + size, stream->unsent_size);
  }
  return true;
}

static void wait_for_input(void) {
  fd_set readable, writable;
  FD_ZERO(&readable);
  FD_ZERO(&writable);
  FD_SET(stack_socket, &readable);
  for (int is_ipv6 = 0; is_ipv6 < 2; ++is_ipv6) {
    if (udp_sockets[is_ipv6] != INVALID_SOCKET) FD_SET(udp_sockets[is_ipv6], &readable);
  }
  for (struct stream* stream = streams; stream < streams + MAX_STREAM_COUNT; ++stream) {
    if (stream->id == 0) continue;
    FD_SET(stream->socket, &readable);
    if (!stream->is_connected || stream->unsent_size != 0) FD_SET(stream->socket, &writable);
  }
  fd_set failed = writable; /* Windows reports a failed connect() here. */
  int64_t timeout_us = sigedge_session_get_deadline(session) - read_time_us();
  if (timeout_us < 0) timeout_us = 0;
  struct timeval timeout = {timeout_us / 1000000, timeout_us % 1000000};
  if (select(FD_SETSIZE, &readable, &writable, &failed, &timeout) <= 0) return;

  if (FD_ISSET(stack_socket, &readable)) {
    const int size = recv(stack_socket, buffer, sizeof buffer, 0);
    if (size > 0) sigedge_session_send(session, read_time_us(), buffer, size, NULL);
  }
  for (int is_ipv6 = 0; is_ipv6 < 2; ++is_ipv6) {
    const int size = recv(udp_sockets[is_ipv6], buffer, sizeof buffer, 0);
    if (size > 0) sigedge_session_receive_datagram(session, read_time_us(), is_ipv6, buffer, size);
  }
  for (struct stream* stream = streams; stream < streams + MAX_STREAM_COUNT; ++stream) {
    if (stream->id == 0) continue;
    if (FD_ISSET(stream->socket, &failed) ||
        !transfer_stream_data(stream, FD_ISSET(stream->socket, &readable),
                              FD_ISSET(stream->socket, &writable))) {
      sigedge_session_notify_stream_closed(session, read_time_us(), stream->id,
                                           "the connection has ended");
    }
  }
}

static struct system_address make_loopback_address(const char* port) {
  const sigedge_address address = {.ip = {127, 0, 0, 1}, .port = strtol(port, NULL, 10)};
  return convert_address(&address);
}

int main(int argc, char** argv) {
  if (argc != 8 && argc != 9) {
    exit_with_error("usage",
                    "session_bridge PROXIES SERVICE_NAME CERTIFICATE KEY AUTHORITY LOCAL_PORT "
                    "STACK_PORT [STATE_FILE]");
  }
  const bool uses_token = strcmp(argv[3], "--token") == 0;
  token_path = argv[4];
  const char* tls_port = getenv("TLS_PORT");
  const sigedge_config config = {.struct_size = sizeof config,
                                 .proxies = argv[1],
                                 .service_name = argv[2],
                                 .certificate = uses_token ? NULL : read_file(argv[3]),
                                 .key = uses_token ? NULL : read_file(argv[4]),
                                 .authority = read_file(argv[5]),
                                 .instance = argv[6],
                                 .credentials_are_pem = true,
                                 .uses_token = uses_token,
                                 .user = token_path,
                                 .tls_port = tls_port != NULL ? strtol(tls_port, NULL, 10) : 0};
  session = sigedge_session_create(&config, buffer, sizeof buffer);
  if (session == NULL) exit_with_error("cannot create a session", buffer);
  state_path = argv[8];
  if (state_path != NULL) resume_flow();

  initialize_sockets();
  const struct system_address local_address = make_loopback_address(argv[6]);
  const struct system_address stack_address = make_loopback_address(argv[7]);
  stack_socket = open_socket(&local_address, SOCK_DGRAM);
  if (bind(stack_socket, &local_address.as.generic, local_address.size) != 0 ||
      connect(stack_socket, &stack_address.as.generic, stack_address.size) != 0) {
    exit_with_error("cannot use LOCAL_PORT", argv[6]);
  }

  for (;;) {
    if (sigedge_session_get_deadline(session) <= read_time_us()) {
      sigedge_session_handle_timeout(session, read_time_us());
    }
    for (const sigedge_event* event; (event = sigedge_session_take_event(session)) != NULL;) {
      perform_event(event);
    }
    wait_for_input();
  }
}
