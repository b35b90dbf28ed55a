#include "load/generator/generator.h"

#include <future>

namespace sigedge::load {

Result<std::unique_ptr<Generator>> Generator::start(GeneratorContext context,
                                                    net::FileDescriptor core_socket) {
  std::unique_ptr<Generator> generator(new Generator(std::move(context)));
  std::vector<PhoneThread>& threads = generator->phone_threads_;
  for (std::size_t index = 0; index < threads.size(); ++index) {
    auto sockets = AccessNetwork::bind_sockets(generator->context_, index);
    if (!sockets) return sockets.error();
    generator->start_lane(index, *std::move(sockets));
  }

  const auto post_receipts = [&threads](std::size_t index, std::vector<Receipt> receipts) {
    PhoneThread& thread = threads[index];
    thread.loop_thread.get_loop().post(
        [&thread, receipts = std::move(receipts)] { thread.runner->handle_receipts(receipts); });
  };
  std::optional<ListenerLane>& listener_lane = generator->listener_lane_;
  if (generator->context_.scenario.listener_phones) listener_lane.emplace(generator->context_);
  const auto post_listener_message = [&listener_lane](std::string_view text) {
    listener_lane->handle_core_message(text);
  };
  generator->core_.emplace(generator->context_, std::move(core_socket), post_receipts,
                           post_listener_message);
  return generator;
}

Generator::Generator(GeneratorContext context)
    : context_(std::move(context)),
      handshake_pool_(context_.phone_credentials,
                      context_.scenario.generator.handshake_thread_count,
                      context_.scenario.generator.batch_interval),
      phone_threads_(context_.scenario.generator.phone_thread_count) {}

Generator::~Generator() { stop_threads(); }

std::size_t Generator::get_phone_count() const {
  const Lane shard{context_.shard.index, context_.shard.get_count()};
  return shard.get_share(context_.scenario.phones.count) +
         (listener_lane_ ? listener_lane_->get_phone_count() : 0);
}

Progress Generator::read_progress() const {
  Progress total;
  for (const PhoneThread& thread : phone_threads_) {
    const std::scoped_lock lock(thread.progress_mutex);
    total.merge_from(thread.progress);
  }
  if (listener_lane_) total.merge_from(listener_lane_->read_progress());
  return total;
}

void Generator::start_run(MonotonicTime origin) {
  post_to_lanes([=](LaneRunner& runner) { runner.start_run(origin); });
  if (listener_lane_) listener_lane_->start_run(origin);
}

void Generator::apply_event(std::size_t event_index, RunTime time) {
  const Event& event = context_.scenario.events[event_index];
  if (event.targets_listeners()) return listener_lane_->apply_event(event, time);
  if (event.action == Action::kLimitCoreRate) core_->limit_rate(event.rate_per_s, event.duration);
  post_to_lanes([&event, time](LaneRunner& runner) { runner.apply_event(event, time); });
}

void Generator::handle_proxy_failure(std::size_t event_index, RunTime time,
                                     const std::vector<NodeId>& proxies) {
  post_to_lanes(
      [=](LaneRunner& runner) { runner.handle_proxy_failure(event_index, time, proxies); });
}

void Generator::set_timeline(const checker::FaultTimeline& timeline) {
  const auto shared_timeline = std::make_shared<const checker::FaultTimeline>(timeline);
  post_to_lanes([=](LaneRunner& runner) { runner.set_timeline(shared_timeline); });
  if (listener_lane_) listener_lane_->set_timeline(shared_timeline);
}

checker::RunRecord Generator::finish_run(RunTime listed_at) {
  checker::RunRecord record(context_.scenario.duration);
  record.forwarding_failure_count = core_->finish_run();
  stop_threads();
  if (listener_lane_) record.merge_from(listener_lane_->finish_run());
  record.shard_count = context_.shard.get_count();
  record.shard_indexes = {context_.shard.index};
  // Judging and freeing a million phones takes about a second.
  std::vector<std::future<checker::RunRecord>> lane_records;
  lane_records.reserve(phone_threads_.size());
  for (PhoneThread& thread : phone_threads_) {
    lane_records.push_back(std::async(std::launch::async, [&thread, listed_at] {
      checker::RunRecord lane_record = thread.runner->finish_run(listed_at);
      thread.runner.reset();
      return lane_record;
    }));
  }
  for (auto& lane_record : lane_records) record.merge_from(lane_record.get());
  return record;
}

void Generator::start_lane(std::size_t thread_index, std::vector<net::UdpSocket> sockets) {
  PhoneThread& thread = phone_threads_[thread_index];
  net::EventLoop& loop = thread.loop_thread.get_loop();
  thread.loop_thread.run_and_wait([&] {
    thread.runner.emplace(loop, context_, context_.get_lane(thread_index), handshake_pool_,
                          std::move(sockets));
    thread.progress_timer.emplace(loop, [&thread] {
      const std::scoped_lock lock(thread.progress_mutex);
      thread.progress = thread.runner->get_progress();
    });
    thread.progress_timer->start_periodic(kProgressInterval);
  });
}

void Generator::post_to_lanes(const std::function<void(LaneRunner&)>& task) {
  for (PhoneThread& thread : phone_threads_) {
    thread.loop_thread.get_loop().post([&thread, task] { task(*thread.runner); });
  }
}

void Generator::stop_threads() {
  core_.reset();
  for (PhoneThread& thread : phone_threads_) thread.loop_thread.stop();
  handshake_pool_.stop_threads();
}

}  // namespace sigedge::load
