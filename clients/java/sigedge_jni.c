/* The native methods of org.sigedge.Session. Input arrives in direct buffers. Text is passed as
 * bytes, because the string encoding of JNI is not UTF-8. */
#include <jni.h>
#include <sigedge/sigedge.h>
#include <stdlib.h>
#include <string.h>

#define SESSION_METHOD(type, name) JNIEXPORT type JNICALL Java_org_sigedge_Session_##name

enum { CONFIG_TEXT_COUNT = 8, ERROR_SIZE = 512 };

static sigedge_session* to_session(jlong handle) { return (sigedge_session*)(intptr_t)handle; }

/* Returns NULL if `data` is NULL, or with an exception pending. */
static jbyteArray copy_to_array(JNIEnv* env, const void* data, size_t size) {
  if (data == NULL || (*env)->ExceptionCheck(env)) return NULL;
  jbyteArray array = (*env)->NewByteArray(env, size);
  if (array != NULL) (*env)->SetByteArrayRegion(env, array, 0, size, data);
  return array;
}

static jbyteArray copy_text(JNIEnv* env, const char* text) {
  return copy_to_array(env, text, text != NULL ? strlen(text) : 0);
}

struct constructor {
  jclass type;
  jmethodID method;
};

static struct constructor event_constructor;
static struct constructor status_constructor;

static bool find_constructor(JNIEnv* env, const char* class_name, const char* signature,
                             struct constructor* result) {
  jclass type = (*env)->FindClass(env, class_name);
  result->type = type == NULL ? NULL : (*env)->NewGlobalRef(env, type);
  if (result->type != NULL) result->method = (*env)->GetMethodID(env, type, "<init>", signature);
  return result->method != NULL;
}

JNIEXPORT jint JNICALL JNI_OnLoad(JavaVM* machine, void* reserved) {
  JNIEnv* env = NULL;
  const bool is_loaded =
      (*machine)->GetEnv(machine, (void**)&env, JNI_VERSION_1_6) == JNI_OK &&
      find_constructor(env, "org/sigedge/Event", "(I[BJ[BJJ[BIIIZ)V", &event_constructor) &&
      find_constructor(env, "org/sigedge/Status", "(II[BIJ)V", &status_constructor);
  return is_loaded ? JNI_VERSION_1_6 : JNI_ERR;
}

static jobject construct_object(JNIEnv* env, const struct constructor* constructor, ...) {
  if ((*env)->ExceptionCheck(env)) return NULL;
  va_list arguments;
  va_start(arguments, constructor);
  jobject object = (*env)->NewObjectV(env, constructor->type, constructor->method, arguments);
  va_end(arguments);
  return object;
}

/* `texts` is a direct buffer with CONFIG_TEXT_COUNT terminated strings. The last is empty unless
 * the client uses a token. */
static sigedge_config read_config(JNIEnv* env, jobject texts) {
  sigedge_config config = {.struct_size = sizeof config, .credentials_are_pem = true};
  const char* tls_port = NULL;
  const char* login = NULL;
  const char** members[CONFIG_TEXT_COUNT] = {
      &config.proxies,  &config.service_name, &config.certificate, &config.authority,
      &config.instance, &config.user,         &tls_port,           &login};
  const char* text = (*env)->GetDirectBufferAddress(env, texts);
  for (int index = 0; index < CONFIG_TEXT_COUNT; ++index, text += strlen(text) + 1)
    *members[index] = text;
  config.tls_port = strtol(tls_port, NULL, 10);
  config.uses_token = *login != '\0';
  config.signs_asynchronously = !config.uses_token;
  if (config.uses_token) config.certificate = NULL;
  return config;
}

static void throw_argument_error(JNIEnv* env, char* error) {
  for (char* character = error; *character != '\0'; ++character) {
    if ((*character & 0x80) != 0) *character = '?';
  }
  (*env)->ThrowNew(env, (*env)->FindClass(env, "java/lang/IllegalArgumentException"), error);
}

SESSION_METHOD(jlong, create)(JNIEnv* env, jclass type, jobject texts) {
  char error[ERROR_SIZE];
  const sigedge_config config = read_config(env, texts);
  sigedge_session* session = sigedge_session_create(&config, error, sizeof error);
  if (session == NULL) throw_argument_error(env, error);
  return (intptr_t)session;
}

SESSION_METHOD(void, setCredentials)
(JNIEnv* env, jclass type, jlong handle, jlong now, jobject texts) {
  char error[ERROR_SIZE];
  const sigedge_config config = read_config(env, texts);
  if (!sigedge_session_set_credentials(to_session(handle), now, &config, error, sizeof error)) {
    throw_argument_error(env, error);
  }
}

SESSION_METHOD(void, setProxies)(JNIEnv* env, jclass type, jlong handle, jobject text) {
  char error[ERROR_SIZE];
  if (!sigedge_session_set_proxies(to_session(handle), (*env)->GetDirectBufferAddress(env, text),
                                   error, sizeof error)) {
    throw_argument_error(env, error);
  }
}

SESSION_METHOD(jboolean, setNat64Address)(JNIEnv* env, jclass type, jlong handle, jobject address) {
  return sigedge_session_set_nat64_address(to_session(handle),
                                           (*env)->GetDirectBufferAddress(env, address));
}

SESSION_METHOD(jbyteArray, saveState)(JNIEnv* env, jclass type, jlong handle, jlong now) {
  uint8_t state[SIGEDGE_MAX_STATE_SIZE];
  const size_t size = sigedge_session_save_state(to_session(handle), now, state);
  return size == 0 ? NULL : copy_to_array(env, state, size);
}

SESSION_METHOD(jboolean, resume)
(JNIEnv* env, jclass type, jlong handle, jlong now, jobject state, jint size) {
  return sigedge_session_resume(to_session(handle), now, (*env)->GetDirectBufferAddress(env, state),
                                size, NULL, 0);
}

SESSION_METHOD(void, closeFlow)(JNIEnv* env, jclass type, jlong handle) {
  sigedge_session_close_flow(to_session(handle));
}

SESSION_METHOD(void, destroy)(JNIEnv* env, jclass type, jlong handle) {
  sigedge_session_destroy(to_session(handle));
}

SESSION_METHOD(jlong, getDeadline)(JNIEnv* env, jclass type, jlong handle) {
  return sigedge_session_get_deadline(to_session(handle));
}

SESSION_METHOD(void, handleTimeout)(JNIEnv* env, jclass type, jlong handle, jlong now) {
  sigedge_session_handle_timeout(to_session(handle), now);
}

SESSION_METHOD(void, notifyNetworkChange)(JNIEnv* env, jclass type, jlong handle, jlong now) {
  sigedge_session_notify_network_change(to_session(handle), now);
}

SESSION_METHOD(void, notifySleep)(JNIEnv* env, jclass type, jlong handle, jlong now) {
  sigedge_session_notify_sleep(to_session(handle), now);
}

SESSION_METHOD(void, notifyWake)(JNIEnv* env, jclass type, jlong handle, jlong now) {
  sigedge_session_notify_wake(to_session(handle), now);
}

SESSION_METHOD(jlong, sendMessage)
(JNIEnv* env, jclass type, jlong handle, jlong now, jobject data, jint size) {
  uint64_t message_id = 0;
  const sigedge_result result = sigedge_session_send(
      to_session(handle), now, (*env)->GetDirectBufferAddress(env, data), size, &message_id);
  return result == SIGEDGE_OK ? (jlong)message_id : result;
}

SESSION_METHOD(void, receiveDatagram)
(JNIEnv* env, jclass type, jlong handle, jlong now, jboolean is_ipv6, jobject data, jint size) {
  sigedge_session_receive_datagram(to_session(handle), now, is_ipv6,
                                   (*env)->GetDirectBufferAddress(env, data), size);
}

SESSION_METHOD(void, receiveStream)
(JNIEnv* env, jclass type, jlong handle, jlong now, jlong stream_id, jobject data, jint size) {
  sigedge_session_receive_stream(to_session(handle), now, stream_id,
                                 (*env)->GetDirectBufferAddress(env, data), size);
}

SESSION_METHOD(void, completeSignature)
(JNIEnv* env, jclass type, jlong handle, jlong now, jlong request_id, jobject data, jint size) {
  sigedge_session_complete_signature(to_session(handle), now, request_id,
                                     (*env)->GetDirectBufferAddress(env, data), size);
}

SESSION_METHOD(void, provideToken)
(JNIEnv* env, jclass type, jlong handle, jlong now, jobject token) {
  sigedge_session_provide_token(to_session(handle), now,
                                token != NULL ? (*env)->GetDirectBufferAddress(env, token) : NULL);
}

SESSION_METHOD(void, notifyStreamConnected)
(JNIEnv* env, jclass type, jlong handle, jlong now, jlong stream_id) {
  sigedge_session_notify_stream_connected(to_session(handle), now, stream_id);
}

SESSION_METHOD(void, notifyStreamClosed)
(JNIEnv* env, jclass type, jlong handle, jlong now, jlong stream_id, jobject reason) {
  sigedge_session_notify_stream_closed(to_session(handle), now, stream_id,
                                       (*env)->GetDirectBufferAddress(env, reason));
}

SESSION_METHOD(jobject, takeEvent)(JNIEnv* env, jclass type, jlong handle) {
  const sigedge_event* event = sigedge_session_take_event(to_session(handle));
  if (event == NULL) return NULL;
  const sigedge_address* address = &event->destination;
  return construct_object(
      env, &event_constructor, (jint)event->type,
      copy_to_array(env, event->message, event->message_size), (jlong)event->message_id,
      copy_text(env, event->error), (jlong)event->expiry_time, (jlong)event->stream_id,
      copy_to_array(env, address->ip, address->is_ipv6 ? 16 : 4), (jint)address->port,
      (jint)event->stall_timeout_ms, (jint)event->max_segment_size, (jboolean)event->is_refused);
}

SESSION_METHOD(jobject, getStatus)(JNIEnv* env, jclass type, jlong handle) {
  const sigedge_status* status = sigedge_session_get_status(to_session(handle));
  return construct_object(env, &status_constructor, (jint)status->state, (jint)status->transport,
                          copy_text(env, status->proxy), (jint)status->answering_route_count,
                          (jlong)status->handshake_count);
}
