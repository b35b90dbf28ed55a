#include "messaging/message_receiver.h"

#include <algorithm>
#include <utility>

#include "protocol/limits.h"

namespace sigedge {
namespace {

using BucketDuration = std::chrono::duration<std::int64_t, std::ratio<1, 4>>;

// This fraction of the duplicate table is used without shares, which would cost every message a
// second table lookup.
constexpr std::size_t kUnsharedMessageDivisor = 4;

ClusterTime get_bucket_end(ClusterTime deadline) {
  return std::chrono::ceil<BucketDuration>(deadline);
}

}  // namespace

FragmentResult MessageReceiver::receive_fragment(ClusterTime now, const EndpointId& peer,
                                                 ProxyId proxy_id, const FragmentFrame& fragment,
                                                 std::string_view identity) {
  if (fragment.deadline <= now || fragment.deadline > now + timing::kMaxTimeToDeadline ||
      forgotten_messages_.may_contain(fragment.message_id, fragment.deadline)) {
    return {};
  }
  Bucket& bucket = buckets_[get_bucket_end(fragment.deadline)];
  const PeerMessageId id{peer, fragment.message_id};

  if (CompleteMessage* entry = bucket.complete_messages.find_value(id)) {
    CompleteMessage& message = *entry;
    if (message.latest_proxy != proxy_id) {
      message.previous_proxy = std::exchange(message.latest_proxy, proxy_id);
    }
    FragmentResult result{.status = FragmentResult::Status::kDuplicate};
    if (message.is_delivered && fragment.index + 1 == fragment.count) {
      result.ack = AckFrame{.message_id = fragment.message_id, .core_node = message.core_node};
    }
    return result;
  }

  FragmentResult result = fragment.count == 1
                              ? FragmentResult{.status = FragmentResult::Status::kComplete,
                                               .single_fragment = fragment.content}
                              : reassemble_message(bucket, id, fragment, identity);
  if (result.status == FragmentResult::Status::kComplete) {
    if (!try_count_message(bucket, identity)) return {};
    bucket.complete_messages[id] = {proxy_id, proxy_id};
  }
  return result;
}

bool MessageReceiver::is_complete(const MessageKey& key) const {
  const auto bucket = buckets_.find(get_bucket_end(key.deadline));
  return bucket != buckets_.end() &&
         bucket->second.complete_messages.find_value({key.peer, key.id}) != nullptr;
}

ProxyIdList MessageReceiver::confirm_delivery(const MessageKey& key, CoreNodeId core_node) {
  const auto bucket = buckets_.find(get_bucket_end(key.deadline));
  if (bucket == buckets_.end()) return {};
  CompleteMessage* entry = bucket->second.complete_messages.find_value({key.peer, key.id});
  if (entry == nullptr) return {};
  CompleteMessage& message = *entry;
  message.is_delivered = true;
  message.core_node = core_node;
  if (message.previous_proxy == message.latest_proxy) return {message.latest_proxy};
  return {message.previous_proxy, message.latest_proxy};
}

void MessageReceiver::cancel_delivery(const MessageKey& key) {
  const auto bucket = buckets_.find(get_bucket_end(key.deadline));
  if (bucket == buckets_.end()) return;
  if (bucket->second.complete_messages.erase_entry({key.peer, key.id})) --message_count_;
}

void MessageReceiver::forget_expired(ClusterTime now) {
  while (!buckets_.empty() && buckets_.begin()->first <= now) {
    const ClusterTime end = buckets_.begin()->first;
    const Bucket& bucket = buckets_.begin()->second;
    if (limits_.max_sender_count == 0) {
      forgotten_messages_.add_all_messages(end);
    } else {
      bucket.complete_messages.visit_entries([&](const PeerMessageId& id, const CompleteMessage&) {
        forgotten_messages_.add_message(id.second, end, limits_.max_sender_count);
      });
    }
    message_count_ -= bucket.complete_messages.get_size();
    for (const IdentityHash identity : bucket.charged_identities)
      pools_->messages.release(identity);
    for (const auto& [id, reassembly] : bucket.reassemblies) release_memory(reassembly);
    buckets_.erase(buckets_.begin());
  }
  if (buckets_.empty()) pools_.reset();
}

FragmentResult MessageReceiver::reassemble_message(Bucket& bucket, const PeerMessageId& id,
                                                   const FragmentFrame& fragment,
                                                   std::string_view identity) {
  auto entry = bucket.reassemblies.find(id);
  if (entry == bucket.reassemblies.end()) {
    const IdentityHash identity_hash = hash_identity(identity);
    const std::size_t size = fragment.count * kFragmentSize;
    if (!get_pools().reassembly_bytes.try_acquire(identity_hash, size)) return {};
    Reassembly empty{Bytes(size), fragment.count, make_fragment_bitmap(fragment.count),
                     identity_hash};
    entry = bucket.reassemblies.emplace(id, std::move(empty)).first;
  }
  Reassembly& reassembly = entry->second;
  if (fragment.count != reassembly.fragment_count) return {};

  const bool is_last = fragment.index + 1 == fragment.count;
  const std::uint64_t fragment_bit = std::uint64_t{1} << fragment.index;
  if ((reassembly.missing_fragments & fragment_bit) != 0) {
    reassembly.missing_fragments &= ~fragment_bit;
    const std::size_t offset = fragment.index * kFragmentSize;
    std::copy(fragment.content.begin(), fragment.content.end(), &reassembly.content[offset]);
    if (is_last) reassembly.content.resize(offset + fragment.content.size());
  }

  if (reassembly.missing_fragments != 0) {
    FragmentResult result{.status = FragmentResult::Status::kIncomplete};
    if (is_last) result.ack = AckFrame{fragment.message_id, reassembly.missing_fragments};
    return result;
  }
  FragmentResult result{.status = FragmentResult::Status::kComplete,
                        .reassembled = std::move(reassembly.content)};
  release_memory(reassembly);
  bucket.reassemblies.erase(entry);
  return result;
}

bool MessageReceiver::try_count_message(Bucket& bucket, std::string_view identity) {
  if (identity.empty()) {
    // A phone has only one peer, whose share is the whole table.
    if (message_count_ >= limits_.max_message_count) return false;
  } else if (message_count_ >= limits_.max_message_count / kUnsharedMessageDivisor) {
    const IdentityHash identity_hash = hash_identity(identity);
    if (!get_pools().messages.try_acquire(identity_hash)) return false;
    bucket.charged_identities.push_back(identity_hash);
  }
  ++message_count_;
  return true;
}

void MessageReceiver::release_memory(const Reassembly& reassembly) {
  pools_->reassembly_bytes.release(reassembly.identity, reassembly.fragment_count * kFragmentSize);
}

MessageReceiver::Pools& MessageReceiver::get_pools() {
  if (!pools_) {
    const std::size_t unshared_count = limits_.max_message_count / kUnsharedMessageDivisor;
    pools_ = std::make_unique<Pools>(
        Pools{FairPool({limits_.max_message_count - unshared_count}),
              FairPool({limits_.max_reassembly_bytes, limits_.max_reassembly_bytes_per_peer})});
  }
  return *pools_;
}

}  // namespace sigedge
