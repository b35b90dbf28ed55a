#pragma once

#include <fmt/core.h>

#include <optional>
#include <string>
#include <utility>

#include "base/check.h"

namespace sigedge {

// `message` names the operation, the parameter, its value and the expected value. It never
// contains key material.
struct Error {
  std::string message;
};

template <typename... Arguments>
[[nodiscard]] Error make_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Error{fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// A value or an error: the subset of C++23's std::expected that this project uses.
template <typename T = void, typename E = Error>
class [[nodiscard]] Result {
 public:
  Result(T value) : value_(std::move(value)) {}
  Result(E error) : error_(std::move(error)) {}

  explicit operator bool() const { return value_.has_value(); }
  T& operator*() & { return *value_; }
  const T& operator*() const& { return *value_; }
  T&& operator*() && { return *std::move(value_); }
  T* operator->() { return &*value_; }
  const T* operator->() const { return &*value_; }

  [[nodiscard]] const E& error() const {
    SIGEDGE_CHECK(!value_);
    return error_;
  }

 private:
  std::optional<T> value_;
  E error_{};
};

template <typename E>
class [[nodiscard]] Result<void, E> {
 public:
  Result() = default;
  Result(E error) : error_(std::move(error)) {}

  explicit operator bool() const { return !error_; }
  [[nodiscard]] const E& error() const { return *error_; }

 private:
  std::optional<E> error_;
};

}  // namespace sigedge
