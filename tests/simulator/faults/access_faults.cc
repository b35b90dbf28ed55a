// The part of FaultInjector that affects the links of phones.
#include "simulator/faults/fault_injector.h"
#include "simulator/nodes/phone_process.h"

namespace sigedge::simulator {

void FaultInjector::inject_access_fault() {
  run_random_action({{"fault: impaired link", &FaultInjector::impair_link},
                     {"fault: impaired link", &FaultInjector::impair_link},
                     {"fault: outage of a phone", &FaultInjector::interrupt_link},
                     {"fault: phone restart", &FaultInjector::restart_phone},
                     {"fault: cloned phone", &FaultInjector::clone_phone},
                     {"fault: rebinding", &FaultInjector::rebind_phone},
                     {"fault: blocked UDP", &FaultInjector::block_udp}});
}

void FaultInjector::start_radio_gap() {
  const Host& phone = world_.choose_host(Role::kPhone);
  if (!world_.access_network.get_link(phone).outages.empty() || get_remaining_time() < 4s) return;
  world_.count_event("fault: radio gap");
  start_outage(phone, random_.generate_duration(1s, 4s));
}

void FaultInjector::isolate_phones(Duration duration) {
  for (Host& proxy : world_.get_hosts(Role::kProxy)) {
    isolate_host(proxy, std::array{Role::kPhone}, duration);
  }
}

void FaultInjector::rebind_phone() {
  Host& phone = world_.choose_host(Role::kPhone);
  const bool is_notified = phone.is_running() && random_.generate_bool(30);
  world_.scheduler.write_trace("{} changes its address: is_notified={}", phone.name, is_notified);
  world_.access_network.get_link(phone).change_address();
  world_.budget_checker.record_new_address(phone);
  if (!is_notified) return;
  phone.deliver_input([&phone] { phone.get_process<PhoneProcess>().handle_network_change(); });
}

// A process saves its flow when it stops in order, and sometimes before a crash.
void FaultInjector::restart_phone() {
  Host& phone = world_.choose_host(Role::kPhone);
  if (phone.is_running() && !phone.is_paused()) {
    auto& process = phone.get_process<PhoneProcess>();
    if (random_.generate_bool(80)) process.save_flow();
    if (random_.generate_bool(50)) process.close_flow();
  }
  if (random_.generate_bool(50)) world_.access_network.get_link(phone).change_address();
  crash_host(phone, 0s);
}

void FaultInjector::clone_phone() {
  Host& phone = world_.choose_host(Role::kPhone);
  if (!phone.is_running() || phone.is_paused()) return;
  phone.get_process<PhoneProcess>().start_clone(generate_fault_duration());
}

// Service must recover even if UDP stays blocked.
void FaultInjector::block_udp() {
  const Host& phone = world_.choose_host(Role::kPhone);
  const Duration duration = random_.generate_bool(25) ? 24h : generate_fault_duration();
  world_.scheduler.write_trace("UDP of {} is blocked: duration_ms={}", phone.name, duration / 1ms);
  auto& impairments = world_.access_network.get_link(phone).impairments;
  impairments[Direction::kUplink] = impairments[Direction::kDownlink] = {
      .end = world_.scheduler.get_time() + duration, .loss_percent = 100};
}

void FaultInjector::impair_link() {
  const Host& phone = world_.choose_host(Role::kPhone);
  const Duration duration = generate_fault_duration();
  for (const Direction direction : {Direction::kUplink, Direction::kDownlink}) {
    const LinkImpairment impairment{
        .end = world_.scheduler.get_time() + duration,
        .loss_percent = random_.choose_value<std::size_t>({0, 0, 30, 70, 100}),
        .added_delay = random_.choose_value<Duration>({0s, 0s, 400ms, 3s}),
        .max_datagram_size =
            random_.generate_bool(20) ? kSmallDatagramSize : kMaxResumedDatagramSize};
    world_.scheduler.write_trace(
        "{} of {} is impaired: duration_ms={} loss={}% added_delay_ms={} max_datagram_size={}",
        direction == Direction::kUplink ? "uplink" : "downlink", phone.name, duration / 1ms,
        impairment.loss_percent, impairment.added_delay / 1ms, impairment.max_datagram_size);
    world_.access_network.get_link(phone).impairments[direction] = impairment;
  }
}

void FaultInjector::interrupt_link() {
  const Host& phone = world_.choose_host(Role::kPhone);
  const Duration now = world_.scheduler.get_time();
  if (world_.access_network.get_link(phone).has_outage(now, now)) return;
  start_outage(phone, generate_fault_duration());
}

void FaultInjector::start_outage(const Host& phone, Duration duration) {
  const Duration now = world_.scheduler.get_time();
  world_.scheduler.write_trace("link of {} is down: duration_ms={}", phone.name, duration / 1ms);
  world_.access_network.get_link(phone).outages.push_back({now, now + duration});
}

}  // namespace sigedge::simulator
