#include "simulator/network/core_connection.h"

#include "protocol/timing.h"

namespace sigedge::simulator {

using gateway::DeliveryOutcome;

CoreConnection::CoreConnection(World& world, Host& gateway, std::size_t worker_index, Host& node,
                               Callbacks callbacks)
    : gateway_(gateway),
      callbacks_(std::move(callbacks)),
      client_(world, gateway, node, worker_index) {
  client_.on_open = [this] { write_unsent_messages(); };
  client_.on_message = [this](ByteView text) {
    text.empty() ? handle_acknowledgement() : callbacks_.on_message(text);
  };
  client_.on_close = [this](bool was_open) { handle_close(was_open); };
  client_.connect_stream();
}

void CoreConnection::send_message(gateway::CoreMessage message) {
  message.deadline = std::min(message.deadline, gateway_.read_clock() + timing::kSendTimeout);
  unsent_messages_.push_back(std::move(message));
  write_unsent_messages();
}

void CoreConnection::reset_connection(Duration min_stall_duration) {
  const Duration stall_duration =
      unacknowledged_messages_.empty() ? 0s : gateway_.read_clock() - last_progress_at_;
  if (!client_.is_open() || stall_duration < min_stall_duration) return;
  client_.reset_stream();
  handle_close(/*was_open=*/true);
}

void CoreConnection::check_timeouts() {
  const MonotonicTime now = gateway_.read_clock();
  fail_expired_messages(now);
  const bool has_expired_message =
      std::ranges::any_of(unacknowledged_messages_, [now](const gateway::CoreMessage& message) {
        return !message.is_probe && message.deadline <= now;
      });
  reset_connection(has_expired_message ? timing::kCoreStallTimeout : timing::kSendTimeout);
}

void CoreConnection::handle_acknowledgement() {
  last_progress_at_ = gateway_.read_clock();
  callbacks_.on_complete(unacknowledged_messages_.front(), DeliveryOutcome::kDelivered);
  unacknowledged_messages_.pop_front();
}

void CoreConnection::handle_close(bool was_open) {
  if (!was_open) return callbacks_.on_connect_failure();
  ++loss_count_;
  for (const gateway::CoreMessage& message : std::exchange(unacknowledged_messages_, {})) {
    callbacks_.on_complete(message, DeliveryOutcome::kUnconfirmed);
  }
}

void CoreConnection::write_unsent_messages() {
  fail_expired_messages(gateway_.read_clock());
  for (; client_.is_open() && !unsent_messages_.empty(); unsent_messages_.pop_front()) {
    if (unacknowledged_messages_.empty()) last_progress_at_ = gateway_.read_clock();
    gateway::CoreMessage& message = unsent_messages_.front();
    callbacks_.on_write(message.content);
    client_.send_message(message.content);
    unacknowledged_messages_.push_back(std::move(message));
  }
}

void CoreConnection::fail_expired_messages(MonotonicTime time) {
  std::erase_if(unsent_messages_, [&](const gateway::CoreMessage& message) {
    if (message.deadline > time) return false;
    callbacks_.on_complete(message, DeliveryOutcome::kUnreachable);
    return true;
  });
}

}  // namespace sigedge::simulator
