/* TCP_MAXSEG and TCP_USER_TIMEOUT for org.sigedge.Stream. Java has neither these options nor a
 * public accessor of a channel's descriptor, so the socket is identified by its local port. */
#include <jni.h>

#ifndef _WIN32
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

/* Returns -1 if `descriptor` is not an IP socket. */
static int get_local_port(int descriptor) {
  union {
    struct sockaddr generic;
    struct sockaddr_in ipv4;
    struct sockaddr_in6 ipv6;
  } address;
  socklen_t size = sizeof address;
  if (getsockname(descriptor, &address.generic, &size) != 0) return -1;
  if (address.generic.sa_family == AF_INET) return ntohs(address.ipv4.sin_port);
  return address.generic.sa_family == AF_INET6 ? ntohs(address.ipv6.sin6_port) : -1;
}
#endif

/* A `size` of 0 keeps the default. Does nothing on Windows, which has neither option. */
JNIEXPORT void JNICALL Java_org_sigedge_Stream_setTcpOptions(JNIEnv* env, jclass type,
                                                             jint local_port, jint size,
                                                             jint timeout_ms) {
#ifndef _WIN32
  const long descriptor_limit = sysconf(_SC_OPEN_MAX);
  for (int descriptor = 0; descriptor < descriptor_limit; ++descriptor) {
    /* This fails for a UDP socket with the same port. */
    if (get_local_port(descriptor) == local_port &&
        setsockopt(descriptor, IPPROTO_TCP, TCP_MAXSEG, &size, sizeof size) == 0) {
#ifdef TCP_USER_TIMEOUT
      setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
#endif
      return;
    }
  }
#endif
}
