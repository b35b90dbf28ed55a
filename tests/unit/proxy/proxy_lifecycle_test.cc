#include "proxy/proxy_lifecycle.h"

#include <gtest/gtest.h>

namespace sigedge::proxy {
namespace {

class ProxyLifecycleTest : public testing::Test, public ProxyEnvironment {
 protected:
  Epoch create_epoch(std::uint32_t generation) override {
    generation_ = generation;
    return threads_.epoch;
  }
  void publish_view(const ClusterView& view) override { view_ = view; }
  void drain_threads() override { threads_.worker_state = WorkerState::kDrained; }
  void register_member(const ProxyMember& self) override { registrations_.push_back(self); }
  void finish_drain() override { has_exited_ = true; }
  [[nodiscard]] ThreadStatus get_thread_status() const override { return threads_; }
  [[nodiscard]] ControlStatus get_control_status() const override { return control_; }

  void advance_time(Duration duration) { lifecycle_.handle_tick(now_ += duration); }

  MonotonicTime now_{1h};
  ControlInputs inputs_{std::make_shared<KeyRing>(*KeyRing::create(std::array{ClusterKey{}}, 0)),
                        std::make_shared<std::vector<ProxyMember>>(),
                        std::make_shared<std::vector<GatewayMember>>(),
                        std::make_shared<Revocations>(), std::make_shared<PartitionMap>()};
  ThreadStatus threads_{WorkerState::kServing, Epoch{{1}}, true};
  ControlStatus control_{.is_connected = true};
  std::optional<std::uint32_t> generation_;
  std::optional<ClusterView> view_;
  std::vector<ProxyMember> registrations_;
  bool has_exited_ = false;
  ProxyLifecycle lifecycle_{{"proxy:0", "zone", {SocketAddress{}}}, *this};
};

TEST_F(ProxyLifecycleTest, WaitsForGenerationAndRegistrationWhileEtcdAnswers) {
  lifecycle_.set_inputs(now_, inputs_);
  advance_time(1s);
  EXPECT_FALSE(view_);
  inputs_.generation = 7;
  lifecycle_.set_inputs(now_, inputs_);
  EXPECT_EQ(generation_, 7);
  advance_time(1s);
  EXPECT_FALSE(lifecycle_.check_readiness());
  control_.has_registered = true;
  advance_time(1s);
  EXPECT_TRUE(lifecycle_.check_readiness());
  EXPECT_EQ(registrations_.size(), 1);
}

TEST_F(ProxyLifecycleTest, StartsWithoutEtcdButNotWithoutRevocations) {
  control_.is_connected = false;
  const auto revocations = std::exchange(inputs_.revocations, nullptr);
  lifecycle_.set_inputs(now_, inputs_);
  advance_time(1min);
  EXPECT_FALSE(view_);
  inputs_.revocations = revocations;
  lifecycle_.set_inputs(now_, inputs_);
  advance_time(50ms);
  EXPECT_EQ(generation_, 0);
  EXPECT_TRUE(lifecycle_.check_readiness());
}

TEST_F(ProxyLifecycleTest, BecomesReadyIfEtcdAndStoresRefuseWrites) {
  threads_.has_write_quorum = false;
  lifecycle_.set_inputs(now_, inputs_);
  for (int count = 0; count < 12; ++count) advance_time(1s);
  EXPECT_FALSE(lifecycle_.check_readiness());
  advance_time(1s);
  EXPECT_TRUE(lifecycle_.check_readiness());
}

TEST_F(ProxyLifecycleTest, RegistersOnlyWithAStoreAndAgainAfterANewEpoch) {
  inputs_.generation = 1;
  threads_.worker_state = WorkerState::kWaitingForStore;
  lifecycle_.set_inputs(now_, inputs_);
  advance_time(1min);
  EXPECT_TRUE(registrations_.empty());
  threads_.worker_state = WorkerState::kWaitingForGateway;
  advance_time(1s);
  threads_.epoch = Epoch{{2}};
  advance_time(1s);
  EXPECT_EQ(registrations_.at(1).epoch, threads_.epoch);
  EXPECT_EQ(view_->worker.route_planner->get_members().begin()->second.epoch, threads_.epoch);

  lifecycle_.start_drain();
  EXPECT_EQ(view_->worker.route_planner->get_proxy_count(), 0);
  advance_time(1s);
  EXPECT_TRUE(has_exited_);
}

}  // namespace
}  // namespace sigedge::proxy
