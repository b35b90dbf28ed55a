/* Connects libsigedge to the pipes that measure_clients.py describes. */
#include <err.h>
#include <poll.h>
#include <sigedge/sigedge.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <unistd.h>

static char** arguments;

static void handle_event(sigedge_client* client, const sigedge_event* event, void* user_data) {
  (void)user_data;
  if (event->type == SIGEDGE_EVENT_TOKEN_REQUESTED) sigedge_provide_token(client, arguments[6]);
  if (event->type != SIGEDGE_EVENT_MESSAGE) return;
  const uint32_t size = (uint32_t)event->message_size;
  if (fwrite(&size, sizeof size, 1, stdout) != 1 || fwrite(event->message, size, 1, stdout) != 1) {
    err(1, "cannot write");
  }
}

static sigedge_client* restart_client(sigedge_client* client, char command) {
  uint8_t state[SIGEDGE_MAX_STATE_SIZE];
  const size_t state_size = command == 'r' ? sigedge_save_state(client, state) : 0;
  sigedge_close(client);
  const bool uses_token = command == 't';
  const sigedge_config config = {.struct_size = sizeof config,
                                 .proxies = arguments[1],
                                 .service_name = arguments[2],
                                 .certificate = uses_token ? NULL : arguments[3],
                                 .key = uses_token ? NULL : arguments[4],
                                 .authority = arguments[5],
                                 .instance = "c",
                                 .uses_token = uses_token};
  char error[512];
  client = sigedge_open(&config, handle_event, NULL, error, sizeof error);
  if (client == NULL ||
      (command == 'r' && !sigedge_resume(client, state, state_size, error, sizeof error))) {
    errx(1, "%s", error);
  }
  return client;
}

static bool read_exactly(void* buffer, size_t size) {
  for (ssize_t count = 0; size != 0; size -= (size_t)count, buffer = (char*)buffer + count) {
    if ((count = read(STDIN_FILENO, buffer, size)) <= 0) return false;
  }
  return true;
}

int main(int argument_count, char** values) {
  static char message[SIGEDGE_MAX_MESSAGE_SIZE];
  if (argument_count != 7) errx(2, "expected PROXIES NAME CERTIFICATE KEY AUTHORITY TOKEN");
  arguments = values;
  sigedge_client* client = restart_client(NULL, 'c');
  while (fflush(stdout) == 0) {
    struct pollfd descriptors[] = {{STDIN_FILENO, POLLIN, 0}, {sigedge_get_fd(client), POLLIN, 0}};
    poll(descriptors, 2, -1);
    for (int unread_size = descriptors[0].revents; unread_size != 0;) {
      uint32_t size = 0;
      if (!read_exactly(&size, sizeof size) || !read_exactly(message, size)) return 0;
      if (size == 1) {
        client = restart_client(client, message[0]);
      } else if (sigedge_send(client, message, size, NULL) != SIGEDGE_OK) {
        errx(1, "cannot send");
      }
      ioctl(STDIN_FILENO, FIONREAD, &unread_size);
    }
    if (descriptors[1].revents != 0) sigedge_process(client);
  }
  return 1;
}
