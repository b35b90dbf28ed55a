#include "simulator/nodes/host.h"

namespace sigedge::simulator {
namespace {

constexpr std::size_t kZoneCount = 3;

}  // namespace

Host::Host(Scheduler& scheduler, SeededRandom& random, Role role, std::size_t index)
    : role(role),
      index(index),
      name(fmt::format("{}:{}", kRoleNames[static_cast<std::size_t>(role)], index)),
      zone(fmt::format("zone:{}", index % kZoneCount)),
      address{IpAddress::from_ipv4({static_cast<std::uint8_t>(10 + static_cast<int>(role)),
                                    static_cast<std::uint8_t>(index >> 8),
                                    static_cast<std::uint8_t>(index), 1}),
              7400},
      scheduler_(scheduler),
      random_(random) {}

void Host::start_process(const std::function<std::unique_ptr<Process>()>& create_process) {
  SIGEDGE_CHECK(!is_running());
  scheduler_.write_trace("{} starts", name);
  record_change();
  clock_offset_ = random_.choose_value<Duration>({1s, 1000h}) - scheduler_.get_time();
  process_ = create_process();
}

void Host::kill_process() {
  if (!is_running()) return;
  scheduler_.write_trace("{} exits", name);
  record_change();
  ++process_number_;
  is_paused_ = false;
  deferred_tasks_.clear();
  deferred_inputs_.clear();
  for (const Task& hook : std::exchange(exit_hooks_, {})) hook();
  process_.reset();
}

void Host::pause_process(Duration duration, bool freezes_clock) {
  if (!is_running() || std::exchange(is_paused_, true)) return;
  record_change();
  scheduler_.write_trace("{} pauses: duration_ms={} freezes_clock={}", name, duration / 1ms,
                         freezes_clock);
  scheduler_.schedule_task(duration, [=, this, process_number = process_number_] {
    if (process_number != process_number_) return;
    if (freezes_clock) clock_offset_ -= duration;
    resume_process();
  });
}

void Host::block_traffic(const Host& destination, Duration duration) {
  record_change();
  scheduler_.schedule_task(duration,
                           [this, &destination, entry = blocked_destinations.insert(&destination)] {
                             blocked_destinations.erase(entry);
                             if (can_send_to(destination))
                               unblocked_at_[&destination] = scheduler_.get_time();
                             record_change();
                           });
}

bool Host::has_reconnected_since(const Host& other, Duration time) const {
  const auto entry = unblocked_at_.find(&other);
  return entry != unblocked_at_.end() && entry->second > time;
}

void Host::post_task(Duration delay, Task task) {
  scheduler_.schedule_task(delay, [this, number = process_number_, task = std::move(task)] {
    if (number == process_number_) is_paused_ ? deferred_tasks_.push_back(task) : task();
  });
}

void Host::post_periodic_task(Duration interval, Task task) {
  post_task(interval, [this, interval, task = std::move(task)] {
    post_periodic_task(interval, task);
    task();
  });
}

void Host::deliver_input(Task task) {
  is_paused_ ? deferred_inputs_.push_back(std::move(task)) : task();
}

void Host::resume_process() {
  scheduler_.write_trace("{} resumes", name);
  record_change();
  is_paused_ = false;
  // An event loop may see either its expired timers or its readable sockets first.
  if (random_.generate_bool(50)) std::swap(deferred_tasks_, deferred_inputs_);
  const std::uint32_t process_number = process_number_;
  for (const auto& tasks :
       {std::exchange(deferred_tasks_, {}), std::exchange(deferred_inputs_, {})}) {
    for (const Task& task : tasks) {
      if (process_number == process_number_) task();
    }
  }
}

void DeadlineTimer::set_deadline(MonotonicTime deadline) {
  if (deadline >= (posted_deadlines_.empty() ? kNoDeadline : *posted_deadlines_.begin())) return;
  posted_deadlines_.insert(deadline);
  host_.post_task(std::max(deadline - host_.read_clock(), Duration::zero()), [this, deadline] {
    posted_deadlines_.erase(deadline);
    handler_();
  });
}

}  // namespace sigedge::simulator
