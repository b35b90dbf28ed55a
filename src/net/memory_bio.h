// Connects an OpenSSL session to its caller's buffers. Unlike OpenSSL's own memory BIO, this one
// reads the input in place.
#pragma once

#include <openssl/ssl.h>

#include <cstring>

#include "base/check.h"
#include "net/buffer.h"

namespace sigedge::net {

struct BioBuffers {
  ByteView input;  // OpenSSL removes what it has read.
  Bytes output;
};

inline BioBuffers& get_buffers(BIO* bio) { return *static_cast<BioBuffers*>(BIO_get_data(bio)); }

inline const BIO_METHOD* get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "sigedge session");
    BIO_meth_set_read_ex(method,
                         [](BIO* bio, char* buffer, std::size_t capacity, std::size_t* size) {
                           ByteView& input = get_buffers(bio).input;
                           BIO_clear_retry_flags(bio);
                           *size = std::min(capacity, input.size());
                           if (*size == 0) {
                             BIO_set_retry_read(bio);
                             return 0;
                           }
                           std::memcpy(buffer, input.data(), *size);
                           input = input.subspan(*size);
                           return 1;
                         });
    BIO_meth_set_write_ex(
        method, [](BIO* bio, const char* data, std::size_t size, std::size_t* written_size) {
          append_bytes(get_buffers(bio).output, to_byte_view({data, size}));
          *written_size = size;
          return 1;
        });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

// `buffers` must outlive `ssl`.
inline void attach_buffers(SSL& ssl, BioBuffers& buffers) {
  BIO* const bio = BIO_new(get_bio_method());
  SIGEDGE_CHECK(bio != nullptr);
  BIO_set_data(bio, &buffers);
  BIO_set_init(bio, 1);
  SSL_set_bio(&ssl, bio, bio);
}

}  // namespace sigedge::net
