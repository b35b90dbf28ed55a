#include "simulator/network/phone_stream.h"

#include "simulator/nodes/phone_process.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kSynTimeout = 1s;
constexpr Duration kMinSegmentTimeout = 200ms;
// The TCP_USER_TIMEOUT of client::Session.
constexpr Duration kPhoneStallTimeout = 3s;

}  // namespace

PhoneStream::PhoneStream(World& world, Host& phone, Host& proxy, const SocketAddress& source)
    : world_(world),
      phone_(phone),
      proxy_(proxy),
      source_(source),
      destination_(proxy.address),
      one_way_delay_(world.access_network.get_link(phone).one_way_delay +
                     get_region_delay(phone, proxy)) {
  send_syn(0s);
}

void PhoneStream::send_packet(const Packet& packet) {
  if (is_closed()) return world_.trace_packet("stream is closed", packet);
  Sender& sender = senders_[packet.direction];
  sender.packets.push_back(packet);
  if (state_ == State::kOpen && sender.stall_duration == 0s)
    return transmit_packets(packet.direction);
  world_.trace_packet("queued", packet);
}

bool PhoneStream::is_usable() const {
  const auto sender = senders_.find(Direction::kDownlink);
  return state_ == State::kOpen && (sender == senders_.end() || sender->second.packets.empty()) &&
         world_.access_network.get_link(phone_).public_ip == source_.ip;
}

void PhoneStream::send_syn(Duration elapsed) {
  if (elapsed >= kPhoneStallTimeout) return close_stream(0s);
  if (try_transmit(Direction::kUplink) && try_transmit(Direction::kDownlink)) {
    return world_.scheduler.schedule_task(2 * one_way_delay_, [this] { accept_connection(); });
  }
  const Duration timeout = kSynTimeout + elapsed;
  world_.scheduler.schedule_task(timeout, [=, this] { send_syn(elapsed + timeout); });
}

void PhoneStream::accept_connection() {
  if (!proxy_.is_running() || !proxy_.get_process<ProxyProcess>().accepts_streams()) {
    return close_stream(0s);
  }
  state_ = State::kOpen;
  world_.budget_checker.record_change(phone_, BudgetChecker::Change::kNewTcpConnection);
  proxy_process_ = proxy_.get_process_id();
  proxy_.add_exit_hook([this] { send_fin(0s); });
  transmit_packets(Direction::kUplink);
}

// No machine restarts sooner after a power loss, so a shorter silence is a partition.
void PhoneStream::send_fin(Duration elapsed) {
  if (try_transmit(Direction::kDownlink)) return close_stream(one_way_delay_);
  const Duration now = world_.scheduler.get_time();
  const bool is_phone_offline = world_.access_network.get_link(phone_).has_outage(now, now);
  if (elapsed > timing::kTrunkSilenceTimeout && !is_phone_offline) return;
  const Duration timeout = kMinSegmentTimeout + elapsed;
  world_.scheduler.schedule_task(timeout, [=, this] { send_fin(elapsed + timeout); });
}

void PhoneStream::transmit_packets(Direction direction) {
  if (is_closed()) return;
  const bool is_uplink = direction == Direction::kUplink;
  Sender& sender = senders_[direction];
  if (is_uplink && sender.stall_duration >= kPhoneStallTimeout) return close_stream(0s);
  for (; !sender.packets.empty() && try_transmit(direction); sender.packets.pop_front()) {
    if (proxy_.get_process_id() != proxy_process_) return close_stream(2 * one_way_delay_);
    sender.stall_duration = 0s;
    world_.trace_packet("sent", sender.packets.front());
    if (is_uplink) world_.budget_checker.check_uplink(*sender.packets.front().datagram);
    world_.access_network.schedule_arrival(one_way_delay_, phone_, sender.packets.front());
    try_transmit(is_uplink ? Direction::kDownlink : Direction::kUplink);  // Its acknowledgement.
  }
  if (sender.packets.empty()) return;
  world_.trace_packet("lost", sender.packets.front());
  Duration timeout = 2 * one_way_delay_ + kMinSegmentTimeout + sender.stall_duration;
  if (is_uplink) timeout = std::min(timeout, kPhoneStallTimeout - sender.stall_duration);
  sender.stall_duration += timeout;
  world_.scheduler.schedule_task(timeout, [this, direction] { transmit_packets(direction); });
}

bool PhoneStream::try_transmit(Direction direction) {
  const Duration now = world_.scheduler.get_time();
  const AccessLink& link = world_.access_network.get_link(phone_);
  return link.public_ip == source_.ip && !link.has_outage(now, now) &&
         world_.access_network.try_cross_link(phone_, proxy_, direction);
}

void PhoneStream::close_stream(Duration delay) {
  const bool was_open = std::exchange(state_, State::kClosed) == State::kOpen;
  if (!was_open || !phone_.is_running()) return;
  phone_.post_task(delay,
                   [this] { phone_.get_process<PhoneProcess>().handle_stream_loss(destination_); });
}

}  // namespace sigedge::simulator
