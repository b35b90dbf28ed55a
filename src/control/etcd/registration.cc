#include "control/etcd/registration.h"

#include "service/log.h"

namespace sigedge::control {

Registration::Registration(EtcdClient& client, std::string key, Duration lease_ttl,
                           ValueBinder bind_value)
    : client_(client),
      lease_ttl_(lease_ttl),
      bind_value_(std::move(bind_value)),
      entry_{std::move(key)},
      timer_(client.get_loop(), [this] { send_next_request(); }) {
  // After a restore, the lease can be alive and the value old.
  client.add_disconnect_hook([this] { set_value(entry_.value); });
}

void Registration::set_value(std::string value) {
  entry_.value = std::move(value);
  needs_write_ = true;
  send_next_request();
}

void Registration::withdraw_value(std::string final_value, const net::Task& callback) {
  entry_.value.clear();
  if (entry_.lease == 0) return callback();
  client_.send_request(
      make_put_if_leased_request({entry_.key, std::move(final_value), entry_.lease}),
      [callback](const auto&) { callback(); });
}

bool Registration::check_stored_entry(const KeyValue* stored) {
  if (!has_written_ ||
      (stored != nullptr && stored->value == entry_.value && stored->lease == entry_.lease &&
       stored->get_key_version() == stored_version_)) {
    return false;
  }
  needs_write_ = true;
  if (stored == nullptr || stored->value == entry_.value || stored->lease == entry_.lease ||
      stored->mod_revision <= checked_revision_) {
    return false;
  }
  checked_revision_ = stored->mod_revision;
  return true;
}

void Registration::send_next_request() {
  if (is_request_pending_ || entry_.value.empty()) return;
  const MonotonicTime now = net::read_monotonic_time();
  if (entry_.lease == 0 || now >= next_renewal_time_) {
    send_request(entry_.lease == 0 ? make_lease_grant_request(lease_ttl_)
                                   : make_lease_renewal_request(entry_.lease),
                 [this, now](const EtcdResponse& response) {
                   needs_write_ |= entry_.lease == 0;
                   entry_.lease = response.is_lease_alive ? response.lease : 0;
                   // The lower bound lets a write proceed even if every renewal is slow.
                   next_renewal_time_ =
                       std::max(now + lease_ttl_ / 3, net::read_monotonic_time() + 100ms);
                 });
  } else if (std::exchange(needs_write_, false)) {
    send_request(make_put_if_different_request(entry_), [this](const EtcdResponse& response) {
      checked_revision_ = response.revision;
      backoff_.reset();
      for (const KeyValue& stored : response.entries) {
        stored_version_ = stored.get_key_version();
        if (auto value = bind_value_(stored)) return set_value(*std::move(value));
      }
      has_written_ = true;
    });
  } else {
    timer_.start_at(next_renewal_time_);
  }
}

void Registration::send_request(EtcdRequest request,
                                std::function<void(const EtcdResponse&)> on_success) {
  is_request_pending_ = true;
  client_.send_request(std::move(request), [this, on_success = std::move(on_success)](
                                               const Result<EtcdResponse>& response) {
    is_request_pending_ = false;
    if (!response) {
      service::log_warning("cannot register in etcd", {{"error", response.error()}});
      needs_write_ = true;
      next_renewal_time_ = {};  // The renewal shows whether the lease was the cause.
      return timer_.start_after(backoff_.get_next_delay());
    }
    on_success(*response);
    send_next_request();
  });
}

}  // namespace sigedge::control
