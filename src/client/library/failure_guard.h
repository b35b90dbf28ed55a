#pragma once

#include <array>
#include <exception>

#include "client/library/process_ownership.h"

namespace sigedge::client {

// Guards the entry points of one C API object. An exception, which includes exhausted memory and a
// failed SIGEDGE_CHECK, or a call from another process makes the object fail for good, because its
// state is unknown afterwards. The application continues.
class FailureGuard {
 public:
  // Invokes `function` unless the object has failed. Returns whether it completed.
  template <typename Function>
  bool run_function(const Function& function) {
    if (has_failed()) return false;
    try {
      if (ownership_.has_other_owner()) throw_ownership_error();
      function();
    } catch (const std::exception& exception) {
      set_error(exception.what());
    }
    return !has_failed();
  }

  // Throws unless this process is, or can become, the owner. Call it before a flow can exist.
  void claim_ownership();
  // Throws if the object has failed, or if this process is a child of the caller of run_function().
  void check_after_callback();

  [[nodiscard]] bool is_owner() const { return ownership_.is_owner(); }
  [[nodiscard]] bool has_failed() const { return error_.front() != '\0'; }
  // Returns the cause of the failure once, and otherwise nullptr.
  const char* take_error();

 private:
  [[noreturn]] static void throw_ownership_error();
  void set_error(const char* cause);

  ProcessOwnership ownership_;
  std::array<char, 256> error_{};  // Preallocated, because memory may be exhausted.
  bool is_error_taken_ = false;
};

}  // namespace sigedge::client
