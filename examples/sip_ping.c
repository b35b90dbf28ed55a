/* Sends SIP OPTIONS requests through a sigedge cluster, one at a time, and times the responses.
 *
 *   cc sip_ping.c $(pkg-config --cflags --libs sigedge) -o sip_ping
 *   ./sip_ping PROXIES SERVICE_NAME CERTIFICATE KEY AUTHORITY COUNT
 */
#include <poll.h>
#include <sigedge/sigedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { TIMEOUT_MS = 15000 };

struct ping_state {
  const char* service_name;
  long remaining_count;
  double sent_at_ms; /* 0 until the first request. */
  double deadline_ms;
  bool has_failed;
};

static double read_time_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec * 1e3 + (double)now.tv_nsec / 1e6;
}

static void send_request(sigedge_client* client, struct ping_state* ping) {
  ping->sent_at_ms = read_time_ms();
  ping->deadline_ms = ping->sent_at_ms + TIMEOUT_MS;
  char request[1024];
  snprintf(request, sizeof request,
           "OPTIONS sip:%s SIP/2.0\r\n"
           "Via: SIP/2.0/TCP ping.invalid;branch=z9hG4bK%f\r\n"
           "Max-Forwards: 70\r\n"
           "From: <sip:ping@ping.invalid>;tag=1\r\n"
           "To: <sip:%s>\r\n"
           "Call-ID: %f@ping.invalid\r\n"
           "CSeq: 1 OPTIONS\r\n"
           "Content-Length: 0\r\n\r\n",
           ping->service_name, ping->sent_at_ms, ping->service_name, ping->sent_at_ms);
  if (sigedge_send(client, request, strlen(request), NULL) != SIGEDGE_OK) ping->has_failed = true;
}

static void handle_message(sigedge_client* client, struct ping_state* ping, const char* message,
                           size_t size) {
  const bool is_final_response =
      size > strlen("SIP/2.0 200") && memcmp(message, "SIP/2.0 ", 8) == 0 && message[8] != '1';
  if (!is_final_response) return;
  const sigedge_status* status = sigedge_get_status(client);
  printf("%.11s via %s over %s in %.3f ms\n", message, status->proxy,
         status->transport == SIGEDGE_TRANSPORT_UDP ? "UDP" : "TCP",
         read_time_ms() - ping->sent_at_ms);
  if (--ping->remaining_count > 0) send_request(client, ping);
}

static void handle_event(sigedge_client* client, const sigedge_event* event, void* user_data) {
  struct ping_state* ping = user_data;
  if (event->error != NULL) fprintf(stderr, "%s\n", event->error);
  switch (event->type) {
    case SIGEDGE_EVENT_STATUS_CHANGED:
      if (ping->sent_at_ms == 0 && sigedge_get_status(client)->state == SIGEDGE_STATE_CONNECTED) {
        send_request(client, ping);
      }
      break;
    case SIGEDGE_EVENT_MESSAGE:
      handle_message(client, ping, (const char*)event->message, event->message_size);
      break;
    case SIGEDGE_EVENT_SEND_FAILED:
    case SIGEDGE_EVENT_CREDENTIAL_ERROR:
    case SIGEDGE_EVENT_CLIENT_FAILED:
      ping->has_failed = true;
      break;
    default:
      break;
  }
}

int main(int argc, char** argv) {
  const long count = argc == 7 ? strtol(argv[6], NULL, 10) : 0;
  if (count <= 0) {
    fprintf(stderr, "usage: sip_ping PROXIES SERVICE_NAME CERTIFICATE KEY AUTHORITY COUNT\n");
    return 2;
  }
  const sigedge_config config = {.struct_size = sizeof config,
                                 .proxies = argv[1],
                                 .service_name = argv[2],
                                 .certificate = argv[3],
                                 .key = argv[4],
                                 .authority = argv[5],
                                 .instance = "sip_ping"};
  struct ping_state ping = {.service_name = config.service_name,
                            .remaining_count = count,
                            .deadline_ms = read_time_ms() + TIMEOUT_MS};
  char error[512];
  sigedge_client* client = sigedge_open(&config, handle_event, &ping, error, sizeof error);
  if (client == NULL) {
    fprintf(stderr, "%s\n", error);
    return 1;
  }

  /* The timeout is this program's own: the library's timers make its descriptor readable. */
  struct pollfd descriptor = {.fd = sigedge_get_fd(client), .events = POLLIN};
  while (ping.remaining_count > 0 && !ping.has_failed) {
    const int timeout_ms = (int)(ping.deadline_ms - read_time_ms());
    if (timeout_ms <= 0) break;
    if (poll(&descriptor, 1, timeout_ms) > 0) sigedge_process(client);
  }
  sigedge_close(client);

  if (ping.remaining_count <= 0) return 0;
  fprintf(stderr, "%ld of %ld requests got no response\n", ping.remaining_count, count);
  return 1;
}
