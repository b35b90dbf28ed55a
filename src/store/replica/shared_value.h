#pragma once

#include <memory>
#include <mutex>

namespace sigedge::store {

// An immutable value that one thread replaces and any thread reads.
template <typename T>
class SharedValue {
 public:
  [[nodiscard]] std::shared_ptr<const T> get_value() const {
    const std::lock_guard lock(mutex_);
    return value_;
  }

  void set_value(T value) {
    auto next_value = std::make_shared<const T>(std::move(value));
    const std::lock_guard lock(mutex_);
    value_.swap(next_value);
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const T> value_ = std::make_shared<const T>();
};

}  // namespace sigedge::store
