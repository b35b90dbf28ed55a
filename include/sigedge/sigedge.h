/* libsigedge: a phone's connection to a sigedge cluster.
 *
 * A client carries whole messages to and from the SIP core, encrypted and acknowledged. It
 * handshakes, renews its flow, moves between proxies and falls back to TCP by itself. The
 * application calls sigedge_process() whenever sigedge_get_fd() is readable.
 *
 * One thread at a time may use a client; different clients are independent. Pointer parameters must
 * not be NULL unless stated. The library does not terminate the process when a resource is
 * exhausted: it retries, or reports SIGEDGE_EVENT_CLIENT_FAILED.
 *
 * A client belongs to the process that first calls sigedge_process() on it. A copy made by fork()
 * sends nothing and fails when it is used. Closing the copy does not affect the owner.
 */
#ifndef SIGEDGE_SIGEDGE_H
#define SIGEDGE_SIGEDGE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define SIGEDGE_API __attribute__((visibility("default")))

/* The largest `size` that sigedge_send() accepts. */
#define SIGEDGE_MAX_MESSAGE_SIZE 65536

typedef struct sigedge_client sigedge_client;

/* Unset members must be zero, as with a designated initializer. */
typedef struct sigedge_config {
  /* sizeof(sigedge_config), so that later versions can add members. */
  size_t struct_size;
  /* "HOST:PORT", or several separated by commas. HOST is a name, an IPv4 address or [IPV6]. */
  const char* proxies;
  /* The DNS name that a proxy's certificate must have. */
  const char* service_name;
  /* The phone's certificate chain, its unencrypted private key, and the authority that issues the
   * proxies' certificates. All three are paths of PEM files, unless `credentials_are_pem`. */
  const char* certificate;
  const char* key;
  const char* authority;
  /* Distinguishes devices that share a certificate identity. Keep it constant across restarts, so
   * that SIP registrations stay valid. A new client displaces an old one with the same instance. */
  const char* instance;
  /* Whether the three credentials are PEM text instead of paths. */
  bool credentials_are_pem;
  bool disable_tcp_fallback;
} sigedge_config;

typedef enum sigedge_state {
  SIGEDGE_STATE_CONNECTING = 0, /* There is no flow yet, or no proxy has answered on it yet. */
  SIGEDGE_STATE_CONNECTED = 1,
  SIGEDGE_STATE_INTERRUPTED = 2 /* No proxy answers now. The client keeps trying. */
} sigedge_state;

typedef enum sigedge_transport {
  SIGEDGE_TRANSPORT_UDP = 0,
  SIGEDGE_TRANSPORT_TCP = 1
} sigedge_transport;

/* Later versions may append members. */
typedef struct sigedge_status {
  sigedge_state state;
  sigedge_transport transport;
  const char* proxy;               /* "IP:PORT" of the serving proxy; "" unless connected. */
  unsigned answering_route_count;  /* 2 or more means that a standby proxy is ready. */
  uint64_t handshake_count;        /* Successful handshakes, including renewals. */
  uint64_t dropped_datagram_count; /* Received but rejected, for example as forged or replayed. */
} sigedge_status;

/* Later versions may add types, which an application must ignore. */
typedef enum sigedge_event_type {
  /* `message` arrived. It is acknowledged when the callback returns. */
  SIGEDGE_EVENT_MESSAGE = 0,
  /* Message `message_id` was delivered. */
  SIGEDGE_EVENT_SEND_ACKNOWLEDGED = 1,
  /* Message `message_id` was not acknowledged within 10 s. It may have been delivered. */
  SIGEDGE_EVENT_SEND_FAILED = 2,
  /* The flow or its routes changed; see sigedge_get_status(). */
  SIGEDGE_EVENT_STATUS_CHANGED = 3,
  /* A handshake failed or was refused, as `error` describes. The client retries. */
  SIGEDGE_EVENT_HANDSHAKE_FAILED = 4,
  /* Either side rejected the other's certificate, as `error` describes. The client retries, but
   * probably needs new credentials. */
  SIGEDGE_EVENT_CREDENTIAL_ERROR = 5,
  /* The last event: memory was exhausted, the TLS library failed, or another process owns the
   * client, as `error` describes. Pending sends are abandoned. Close the client and open another.
   */
  SIGEDGE_EVENT_CLIENT_FAILED = 6
} sigedge_event_type;

/* Members that `type` does not mention are zero. */
typedef struct sigedge_event {
  sigedge_event_type type;
  const uint8_t* message;
  size_t message_size;
  uint64_t message_id;
  const char* error;
} sigedge_event;

/* Runs only inside sigedge_process(). `event` and what it points to are valid during the call. The
 * callback may call every function except sigedge_process(), including sigedge_close(). */
typedef void (*sigedge_callback)(sigedge_client* client, const sigedge_event* event,
                                 void* user_data);

typedef enum sigedge_result {
  SIGEDGE_OK = 0,
  SIGEDGE_ERROR_INVALID_SIZE = -1, /* `size` is 0 or exceeds SIGEDGE_MAX_MESSAGE_SIZE. */
  SIGEDGE_ERROR_QUEUE_FULL = -2,   /* Try again after an earlier send has completed. */
  SIGEDGE_ERROR_CLIENT_FAILED = -3 /* See SIGEDGE_EVENT_CLIENT_FAILED. */
} sigedge_result;

/* Creates a client, which starts to connect in sigedge_process(). Copies `config`. This is the only
 * function that can block: it reads the credential files and resolves host names.
 *
 * On failure, returns NULL and writes a terminated description of at most `error_size` bytes to
 * `error`, which may be NULL if `error_size` is 0. */
SIGEDGE_API sigedge_client* sigedge_open(const sigedge_config* config, sigedge_callback callback,
                                         void* user_data, char* error, size_t error_size);

/* Releases the flow and frees `client`, which may be NULL. Unacknowledged messages are abandoned,
 * and no further event is reported. */
SIGEDGE_API void sigedge_close(sigedge_client* client);

/* Returns a descriptor that is readable while the client has work, including expired timers. Poll
 * it level-triggered, and do not read or close it. It is constant for the client's lifetime. */
SIGEDGE_API int sigedge_get_fd(const sigedge_client* client);

/* Does a bounded amount of pending work and reports its events. */
SIGEDGE_API void sigedge_process(sigedge_client* client);

/* Queues a copy of `message`, also while connecting. On SIGEDGE_OK, stores its ID in `message_id`
 * unless that is NULL, and one SEND_ACKNOWLEDGED or SEND_FAILED event follows. Messages can be
 * delivered in any order. */
SIGEDGE_API sigedge_result sigedge_send(sigedge_client* client, const void* message, size_t size,
                                        uint64_t* message_id);

/* Call when the device has moved to another network or address. The flow continues. */
SIGEDGE_API void sigedge_notify_network_change(sigedge_client* client);

/* Call when the device or the application resumes, to reopen NAT mappings at once. */
SIGEDGE_API void sigedge_notify_wake(sigedge_client* client);

/* The result is valid until the next sigedge_get_status() or sigedge_close() on `client`. */
SIGEDGE_API const sigedge_status* sigedge_get_status(sigedge_client* client);

/* Returns the library's version, as "MAJOR.MINOR.PATCH". */
SIGEDGE_API const char* sigedge_get_version(void);

#ifdef __cplusplus
}
#endif

#endif
