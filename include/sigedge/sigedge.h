/* libsigedge: a phone's connection to a sigedge cluster.
 *
 * A client carries whole messages to and from the SIP core, encrypted and acknowledged. It
 * handshakes, renews its flow, moves between proxies and falls back to TCP by itself. It has two
 * forms. A sigedge_client owns its sockets and timers, and needs Linux. A sigedge_session leaves
 * them to the application, and is portable. This comment applies to both.
 *
 * One thread at a time may use a client; different clients are independent. Pointer parameters must
 * not be NULL unless stated. The library does not terminate the process when a resource is
 * exhausted: it retries, or reports SIGEDGE_EVENT_CLIENT_FAILED.
 *
 * A client belongs to the process that first resumes it, or calls sigedge_process() or
 * sigedge_session_handle_timeout() on it. A copy made by fork() sends nothing and fails when it is
 * used. Closing the copy does not affect the owner.
 */
#ifndef SIGEDGE_SIGEDGE_H
#define SIGEDGE_SIGEDGE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#if !defined(_WIN32)
#define SIGEDGE_API __attribute__((visibility("default")))
#elif defined(SIGEDGE_BUILDING_LIBRARY)
#define SIGEDGE_API __declspec(dllexport)
#else
#define SIGEDGE_API __declspec(dllimport)
#endif

/* The largest `size` that sigedge_send() accepts. */
#define SIGEDGE_MAX_MESSAGE_SIZE 65536

#define SIGEDGE_MAX_SIGNATURE_SIZE 256
#define SIGEDGE_INSTANCE_ID_SIZE 16
#define SIGEDGE_MAX_STATE_SIZE 1024

typedef struct sigedge_client sigedge_client;
typedef struct sigedge_session sigedge_session;

/* Writes the DER-encoded ECDSA signature of `digest` to `signature`, which has room for
 * SIGEDGE_MAX_SIGNATURE_SIZE bytes, and returns its size. Returning 0 fails the handshake, which is
 * then retried. It runs once per handshake, should return within 2 s, and must not use the client.
 */
typedef size_t (*sigedge_sign_function)(const uint8_t* digest, size_t digest_size,
                                        uint8_t* signature, void* sign_data);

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
  /* Distinguishes devices that share an identity. Keep it constant across restarts, so
   * that SIP registrations stay valid. A new client displaces an old one with the same instance. */
  const char* instance;
  /* Whether the three credentials are PEM text instead of paths. */
  bool credentials_are_pem;
  bool disable_tcp_fallback;
  /* Replaces `key`, for an ECDSA key that stays in a keystore. */
  sigedge_sign_function sign;
  void* sign_data;
  /* Replaces `instance`: SIGEDGE_INSTANCE_ID_SIZE bytes, such as a UUID. */
  const uint8_t* instance_id;
  /* Replaces `key` and `sign`, for a slow keystore: see SIGEDGE_EVENT_SIGNATURE_REQUESTED. */
  bool signs_asynchronously;
  /* Replaces `certificate` and its key: see SIGEDGE_EVENT_TOKEN_REQUESTED. */
  bool uses_token;
  /* With `uses_token`, saved state needs any name of the tokens' owner, such as their `sub`. */
  const char* user;
  /* Unless 0, handshakes and the TCP fallback are ordinary TLS to this port of each proxy, which is
   * usually 443, for networks that pass nothing else. Datagrams still use UDP where it works. */
  uint16_t tls_port;
} sigedge_config;

typedef enum sigedge_state {
  SIGEDGE_STATE_CONNECTING = 0, /* There is no flow yet, or no proxy has answered on it yet. */
  SIGEDGE_STATE_CONNECTED = 1,
  SIGEDGE_STATE_INTERRUPTED = 2, /* No proxy answers now. The client keeps trying. */
  SIGEDGE_STATE_ASLEEP = 3       /* After sigedge_notify_sleep(). */
} sigedge_state;

typedef enum sigedge_transport {
  SIGEDGE_TRANSPORT_UDP = 0,
  SIGEDGE_TRANSPORT_TCP = 1
} sigedge_transport;

typedef struct sigedge_address {
  bool is_ipv6;
  uint8_t ip[16]; /* In network byte order. IPv4 uses the first 4 bytes. */
  uint16_t port;
} sigedge_address;

typedef struct sigedge_route {
  sigedge_address address;
  bool is_answering;
} sigedge_route;

/* Later versions may append members. */
typedef struct sigedge_status {
  sigedge_state state;
  sigedge_transport transport;
  const char* proxy;               /* "IP:PORT" of the serving proxy; "" unless connected. */
  unsigned answering_route_count;  /* Normally 3. From 2, one proxy may fail. */
  uint64_t handshake_count;        /* Successful handshakes, including renewals. */
  uint64_t dropped_datagram_count; /* Received but rejected, for example as forged or replayed. */
  uint64_t dropped_fragment_count; /* Authentic, but expired, inconsistent or over a limit. */
  const sigedge_route* routes;     /* The flow's proxies, in order of preference. */
  size_t route_count;
} sigedge_status;

/* Later versions may add types, which an application must ignore. */
typedef enum sigedge_event_type {
  /* `message` arrived. It is acknowledged when the callback returns. A SIP request is reported
     once: the client answers its copies with the application's latest response. */
  SIGEDGE_EVENT_MESSAGE = 0,
  /* A gateway has delivered message `message_id` to the core, or rejected it by a SIP rule. Only a
   * SIP response says which. */
  SIGEDGE_EVENT_SEND_ACKNOWLEDGED = 1,
  /* Message `message_id` was not acknowledged within 10 s, and may have been delivered. Or, if
   * `is_refused`, an overloaded gateway refused it or an earlier copy, and it was not delivered. */
  SIGEDGE_EVENT_SEND_FAILED = 2,
  /* The flow or its routes changed; see sigedge_get_status(). */
  SIGEDGE_EVENT_STATUS_CHANGED = 3,
  /* A handshake failed or was refused, as `error` describes. The client retries. */
  SIGEDGE_EVENT_HANDSHAKE_FAILED = 4,
  /* Either side rejected the other's credential, as `error` describes. The client retries, but
   * probably needs new credentials. `is_refused` means that the cluster denied the identity, as
   * after a revocation, or found an unexpired token invalid. */
  SIGEDGE_EVENT_CREDENTIAL_ERROR = 5,
  /* The last event: memory was exhausted, the TLS library failed, or another process owns the
   * client, as `error` describes. Pending sends are abandoned. Close the client and open another.
   */
  SIGEDGE_EVENT_CLIENT_FAILED = 6,
  /* The certificate expires at `expiry_time`, and has less than a third of its lifetime and less
     than 30 days left. Reported once per certificate. */
  SIGEDGE_EVENT_CERTIFICATE_EXPIRING = 7,

  /* The types from 8 to 13 occur only in a session, and the application must perform them. */

  /* Send `message` to `destination`, from one UDP socket per IP version. Ignore errors. */
  SIGEDGE_EVENT_SEND_DATAGRAM = 8,
  /* Connect `stream_id` to `destination` over TCP. If possible, set TCP_USER_TIMEOUT to
     `stall_timeout_ms`, and TCP_MAXSEG to `max_segment_size` unless that is 0. */
  SIGEDGE_EVENT_OPEN_STREAM = 9,
  /* Queue `message` for `stream_id`, even while it connects. If the queue is full or the stream is
     unknown, discard all of `message`. */
  SIGEDGE_EVENT_WRITE_STREAM = 10,
  /* Close `stream_id` if it is open. */
  SIGEDGE_EVENT_CLOSE_STREAM = 11,
  /* Optional: resolve the proxies' names and "ipv4only.arpa" again, and pass the results to
     sigedge_session_set_proxies() and sigedge_session_set_nat64_address(). A lookup can fail
     just after a network change, so repeat it, at most once a second, after IPv4 sends fail. */
  SIGEDGE_EVENT_RESOLVE_NAMES = 12,
  /* Optional: replace the UDP sockets, because their source ports may be blocked. */
  SIGEDGE_EVENT_REPLACE_UDP_SOCKETS = 13,

  /* Sign the digest in `message` as a sigedge_sign_function does, and pass the result and
     `message_id` to sigedge_complete_signature(), now or later. The current flow continues
     meanwhile. The handshake fails and is retried if the signature takes over a few seconds. */
  SIGEDGE_EVENT_SIGNATURE_REQUESTED = 14,
  /* A handshake needs a JWT. Pass it to sigedge_provide_token(), now or within 30 s; the current
     flow continues meanwhile. It may be a cached one that has not expired, unless `is_refused` says
     that the previous handshake ended with a credential error. Its identity must not change. */
  SIGEDGE_EVENT_TOKEN_REQUESTED = 15
} sigedge_event_type;

/* Members that `type` does not mention are zero. Later versions may append members. */
typedef struct sigedge_event {
  sigedge_event_type type;
  const uint8_t* message;
  size_t message_size;
  uint64_t message_id;
  const char* error;
  int64_t expiry_time; /* Unix time in seconds. */
  uint64_t stream_id;
  sigedge_address destination;
  int max_segment_size;
  int stall_timeout_ms;
  bool is_refused;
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

/* Creates a client, which starts to connect in sigedge_process(). Copies `config`. It blocks
 * while it reads the credential files and resolves host names.
 *
 * On failure, returns NULL and writes a terminated description of at most `error_size` bytes to
 * `error`, which may be NULL if `error_size` is 0. */
SIGEDGE_API sigedge_client* sigedge_open(const sigedge_config* config, sigedge_callback callback,
                                         void* user_data, char* error, size_t error_size);

/* Writes the flow's state to `state` and returns its size, or 0 if there is no flow to resume. Call
 * it after SIGEDGE_EVENT_STATUS_CHANGED and before sigedge_close(). The state is a credential until
 * the flow expires: store it like a private key, and delete it at a logout. */
SIGEDGE_API size_t sigedge_save_state(sigedge_client* client,
                                      uint8_t state[SIGEDGE_MAX_STATE_SIZE]);

/* Continues a saved flow without a handshake. Call it before the first sigedge_process(). Any state
 * is safe, also an old one or one that another client uses. If it is damaged, expired, or of
 * another service name, instance, authority, certificate or user, sets `error` as sigedge_open()
 * does, and the client handshakes. It also does that if no proxy answers within 5 to 7 s, as after
 * a revocation.
 */
SIGEDGE_API bool sigedge_resume(sigedge_client* client, const void* state, size_t size, char* error,
                                size_t error_size);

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

/* While `is_paused`, new messages are neither reported nor acknowledged, so the gateway resends
 * them until their deadline. Those that the client has already accepted are still reported. */
SIGEDGE_API void sigedge_set_receive_paused(sigedge_client* client, bool is_paused);

/* Call when the device has moved to another network. The flow continues. A client notices a new
 * local address, and a resume, by itself. */
SIGEDGE_API void sigedge_notify_network_change(sigedge_client* client);

/* Call before the application is suspended, once its sends have completed, and process the client
 * once more. It tells the proxies, so that the core wakes the application by push. The client then
 * sends and receives nothing until sigedge_notify_wake() or sigedge_send(), and keeps its flow. */
SIGEDGE_API void sigedge_notify_sleep(sigedge_client* client);

/* Call when the device or the application resumes, to reopen NAT mappings at once. */
SIGEDGE_API void sigedge_notify_wake(sigedge_client* client);

/* Replaces the certificate, key and authority with those of `config`, which must be valid for
 * sigedge_open(). The certificate or token must have the same identity. The client renews its flow
 * at once, and uses the current one until the new one works. On failure, changes nothing, and sets
 * `error` as sigedge_open() does. */
SIGEDGE_API bool sigedge_set_credentials(sigedge_client* client, const sigedge_config* config,
                                         char* error, size_t error_size);

/* Answers SIGEDGE_EVENT_SIGNATURE_REQUESTED. A `size` of 0 fails the handshake, and `signature` may
 * then be NULL. The answer to a request whose handshake has ended is ignored. */
SIGEDGE_API void sigedge_complete_signature(sigedge_client* client, uint64_t message_id,
                                            const void* signature, size_t size);

/* Answers SIGEDGE_EVENT_TOKEN_REQUESTED, and is otherwise ignored. `token` has at most 8,192 bytes,
 * and is sent only to a verified proxy. NULL fails the handshake, which is then retried. */
SIGEDGE_API void sigedge_provide_token(sigedge_client* client, const char* token);

/* The result is valid until the next sigedge_get_status() or sigedge_close() on `client`. */
SIGEDGE_API const sigedge_status* sigedge_get_status(sigedge_client* client);

/* Sessions. A session opens no file or socket. Only `signs_asynchronously` makes it start a thread,
 * which holds a handshake's stack and never calls the application. After any call that has the
 * parameter `now_us`, call sigedge_session_take_event() until it returns NULL, and then
 * sigedge_session_get_deadline(). `now_us` counts microseconds from 0 or later, on a monotonic
 * clock that also advances during suspend. */

/* As sigedge_open(), but `proxies` must be IP addresses and `credentials_are_pem` must be true. */
SIGEDGE_API sigedge_session* sigedge_session_create(const sigedge_config* config, char* error,
                                                    size_t error_size);
/* Optional: tells the proxies to release the flow. Take the remaining events, and then destroy it.
 */
SIGEDGE_API void sigedge_session_close_flow(sigedge_session* session);
/* `session` may be NULL. */
SIGEDGE_API void sigedge_session_destroy(sigedge_session* session);

/* Returns the next event, which is valid until the next call of this function, or NULL. Handle the
 * events in order, so that a message is delivered before its acknowledgement is sent. */
SIGEDGE_API const sigedge_event* sigedge_session_take_event(sigedge_session* session);

/* Returns the `now_us` at which to call sigedge_session_handle_timeout(), or INT64_MAX. */
SIGEDGE_API int64_t sigedge_session_get_deadline(sigedge_session* session);
SIGEDGE_API void sigedge_session_handle_timeout(sigedge_session* session, int64_t now_us);

/* Input from the sockets. The source address of a datagram does not matter. */
SIGEDGE_API void sigedge_session_receive_datagram(sigedge_session* session, int64_t now_us,
                                                  bool is_ipv6, const void* datagram, size_t size);
SIGEDGE_API void sigedge_session_receive_stream(sigedge_session* session, int64_t now_us,
                                                uint64_t stream_id, const void* data, size_t size);
/* The TCP connection is established. With several regions, the first one decides the phone's. */
SIGEDGE_API void sigedge_session_notify_stream_connected(sigedge_session* session, int64_t now_us,
                                                         uint64_t stream_id);
/* The connection failed or the proxy closed it. SIGEDGE_EVENT_CLOSE_STREAM follows. */
SIGEDGE_API void sigedge_session_notify_stream_closed(sigedge_session* session, int64_t now_us,
                                                      uint64_t stream_id, const char* reason);

/* `proxies` is as in sigedge_session_create(). */
SIGEDGE_API bool sigedge_session_set_proxies(sigedge_session* session, const char* proxies,
                                             char* error, size_t error_size);
/* `address` is an IPv6 address of "ipv4only.arpa". Returns whether it has a NAT64 prefix, which
 * then applies until the next network change. */
SIGEDGE_API bool sigedge_session_set_nat64_address(sigedge_session* session,
                                                   const uint8_t address[16]);

/* These correspond to the functions of a sigedge_client. After a network change, also replace the
 * UDP sockets. */
SIGEDGE_API sigedge_result sigedge_session_send(sigedge_session* session, int64_t now_us,
                                                const void* message, size_t size,
                                                uint64_t* message_id);
/* These two also read the wall clock. The first message leaves a round trip sooner if `now_us` has
 * the same origin in both processes, such as the device's boot. */
SIGEDGE_API size_t sigedge_session_save_state(sigedge_session* session, int64_t now_us,
                                              uint8_t state[SIGEDGE_MAX_STATE_SIZE]);
SIGEDGE_API bool sigedge_session_resume(sigedge_session* session, int64_t now_us, const void* state,
                                        size_t size, char* error, size_t error_size);
SIGEDGE_API void sigedge_session_set_receive_paused(sigedge_session* session, bool is_paused);
SIGEDGE_API void sigedge_session_notify_network_change(sigedge_session* session, int64_t now_us);
SIGEDGE_API void sigedge_session_notify_sleep(sigedge_session* session, int64_t now_us);
SIGEDGE_API void sigedge_session_notify_wake(sigedge_session* session, int64_t now_us);
SIGEDGE_API bool sigedge_session_set_credentials(sigedge_session* session, int64_t now_us,
                                                 const sigedge_config* config, char* error,
                                                 size_t error_size);
SIGEDGE_API void sigedge_session_complete_signature(sigedge_session* session, int64_t now_us,
                                                    uint64_t message_id, const void* signature,
                                                    size_t size);
SIGEDGE_API void sigedge_session_provide_token(sigedge_session* session, int64_t now_us,
                                               const char* token);
SIGEDGE_API const sigedge_status* sigedge_session_get_status(sigedge_session* session);

/* Returns the library's version, as "MAJOR.MINOR.PATCH". */
SIGEDGE_API const char* sigedge_get_version(void);

#ifdef __cplusplus
}
#endif

#endif
