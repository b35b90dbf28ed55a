// The functions of glibc that the client core uses and Windows lacks. Precedes every source file.
#pragma once

#include <openssl/crypto.h>

#include <ctime>

inline void explicit_bzero(void* data, std::size_t size) { OPENSSL_cleanse(data, size); }

inline std::time_t timegm(std::tm* time) { return _mkgmtime(time); }
