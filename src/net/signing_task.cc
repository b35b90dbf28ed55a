#include "net/signing_task.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <future>
#include <tuple>
#include <utility>

#include "base/check.h"

namespace sigedge::net {

struct SigningTask::Channel {
  pid_t process_id = getpid();
  std::promise<std::optional<Bytes>> digest;
  std::promise<std::optional<Bytes>> signature;
  std::future<void> completion;  // Its destructor joins the thread, so it is the last member.
};

thread_local SigningTask::Channel* SigningTask::current_channel = nullptr;

SigningTask::SigningTask(std::function<void()> step) : channel_(std::make_unique<Channel>()) {
  std::future<std::optional<Bytes>> digest = channel_->digest.get_future();
  channel_->completion =
      std::async(std::launch::async, [channel = channel_.get(), step = std::move(step)] {
        current_channel = channel;
        const absl::Cleanup report_return = [] {
          if (current_channel != nullptr) current_channel->digest.set_value(std::nullopt);
        };
        step();
      });
  digest_ = digest.get();
  if (!digest_) channel_->completion.get();
}

SigningTask::~SigningTask() {
  if (!digest_) return;
  if (channel_->process_id == getpid()) {
    channel_->signature.set_value(std::nullopt);
  } else {
    std::ignore = channel_.release();  // fork() has not copied the thread, so it cannot be joined.
  }
}

void SigningTask::resume_step(std::optional<Bytes> signature) {
  SIGEDGE_CHECK(digest_.has_value());
  digest_.reset();
  channel_->signature.set_value(std::move(signature));
  channel_->completion.get();
}

std::optional<Bytes> SigningTask::wait_for_signature(ByteView digest) {
  if (current_channel == nullptr) return std::nullopt;
  std::future<std::optional<Bytes>> signature = current_channel->signature.get_future();
  current_channel->digest.set_value(copy_bytes(digest));
  current_channel = nullptr;
  return signature.get();
}

}  // namespace sigedge::net
