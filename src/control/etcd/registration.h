#pragma once

#include "control/etcd/etcd_client.h"
#include "net/backoff.h"

namespace sigedge::control {

// Keeps one value in etcd under a lease.
class Registration {
 public:
  // Receives the stored entry after each write, and may return a value to write instead.
  using ValueBinder = std::function<std::optional<std::string>(const KeyValue& stored)>;

  Registration(EtcdClient& client, std::string key, Duration lease_ttl, ValueBinder bind_value);

  void set_value(std::string value);
  // Writes `final_value` and stops renewing the lease. Deleting the key instead would look like a
  // lease expiry to watchers. Makes one attempt, and then invokes `callback`.
  void withdraw_value(std::string final_value, const net::Task& callback);
  // `stored` is what a watch shows for the key, or null. If it is not the value, the next renewal
  // writes the value again. Returns true once for each write by another process.
  bool check_stored_entry(const KeyValue* stored);

  [[nodiscard]] bool has_written() const { return has_written_; }
  [[nodiscard]] const std::string& get_value() const { return entry_.value; }
  [[nodiscard]] LeaseId get_lease() const { return entry_.lease; }
  // Returns what the next write will have, unless another one precedes it.
  [[nodiscard]] KeyVersion predict_key_version() const {
    return {stored_version_.create_revision, stored_version_.version + 1};
  }

 private:
  void send_next_request();
  void send_request(EtcdRequest request, std::function<void(const EtcdResponse&)> on_success);

  EtcdClient& client_;
  Duration lease_ttl_;
  ValueBinder bind_value_;
  KeyValue entry_;
  KeyVersion stored_version_;  // As of the last write.
  bool needs_write_ = true;
  bool has_written_ = false;
  Revision checked_revision_ = 0;  // Of the last write, or of the last that was reported.
  bool is_request_pending_ = false;
  MonotonicTime next_renewal_time_;
  net::Backoff backoff_{50ms, 1s};
  net::Timer timer_;
};

}  // namespace sigedge::control
