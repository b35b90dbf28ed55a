#pragma once

#include <memory>

namespace sigedge {

template <auto FreeFunction>
struct OpensslDeleter {
  void operator()(auto* object) const { FreeFunction(object); }
};

// Owns an OpenSSL object, as in OpensslPointer<X509, X509_free>.
template <typename T, auto FreeFunction>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter<FreeFunction>>;

}  // namespace sigedge
