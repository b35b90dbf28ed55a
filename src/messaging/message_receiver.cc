#include "messaging/message_receiver.h"

#include <algorithm>

#include "protocol/limits.h"

namespace sigedge {
namespace {

using BucketDuration = std::chrono::duration<std::int64_t, std::ratio<1, 4>>;

// Bounds how long a message is remembered, and allows for a sender whose cluster time is ahead.
constexpr Duration kMaxTimeToDeadline = 3 * kSendTimeout;

ClusterTime get_bucket_end(ClusterTime deadline) {
  return std::chrono::ceil<BucketDuration>(deadline);
}

}  // namespace

FragmentResult MessageReceiver::receive_fragment(ClusterTime now, const EndpointId& peer,
                                                 ProxyId proxy_id, const FragmentFrame& fragment) {
  if (fragment.deadline <= std::max(now, forgotten_until_) ||
      fragment.deadline > now + kMaxTimeToDeadline) {
    return {};
  }
  Bucket& bucket = buckets_[get_bucket_end(fragment.deadline)];
  const PeerMessageId id{peer, fragment.message_id};

  if (const auto entry = bucket.complete_messages.find(id);
      entry != bucket.complete_messages.end()) {
    entry->second.latest_proxy = proxy_id;
    FragmentResult result{.status = FragmentResult::Status::kDuplicate};
    if (entry->second.is_delivered && fragment.index + 1 == fragment.count) {
      result.ack = AckFrame{fragment.message_id};
    }
    return result;
  }

  if (message_count_ >= limits_.max_message_count) return {};
  FragmentResult result = fragment.count == 1
                              ? FragmentResult{.status = FragmentResult::Status::kComplete,
                                               .single_fragment = fragment.content}
                              : reassemble_message(bucket, id, fragment);
  if (result.status == FragmentResult::Status::kComplete) {
    bucket.complete_messages.emplace(id, CompleteMessage{proxy_id});
    ++message_count_;
  }
  return result;
}

std::optional<ProxyId> MessageReceiver::confirm_delivery(const MessageKey& key) {
  const auto bucket = buckets_.find(get_bucket_end(key.deadline));
  if (bucket == buckets_.end()) return std::nullopt;
  const auto entry = bucket->second.complete_messages.find(PeerMessageId{key.peer, key.id});
  if (entry == bucket->second.complete_messages.end()) return std::nullopt;
  entry->second.is_delivered = true;
  return entry->second.latest_proxy;
}

void MessageReceiver::cancel_delivery(const MessageKey& key) {
  const auto bucket = buckets_.find(get_bucket_end(key.deadline));
  if (bucket == buckets_.end()) return;
  message_count_ -= bucket->second.complete_messages.erase(PeerMessageId{key.peer, key.id});
}

void MessageReceiver::forget_expired(ClusterTime now) {
  while (!buckets_.empty() && buckets_.begin()->first <= now) {
    const auto& [end, bucket] = *buckets_.begin();
    forgotten_until_ = end;
    message_count_ -= bucket.complete_messages.size();
    for (const auto& [id, reassembly] : bucket.reassemblies) {
      release_memory(id.first, reassembly.fragment_count);
    }
    buckets_.erase(buckets_.begin());
  }
}

void MessageReceiver::prefetch_entry(const MessageKey& key) const {
  const auto bucket = buckets_.find(get_bucket_end(key.deadline));
  if (bucket == buckets_.end()) return;
  bucket->second.complete_messages.prefetch(PeerMessageId{key.peer, key.id});
}

FragmentResult MessageReceiver::reassemble_message(Bucket& bucket, const PeerMessageId& id,
                                                   const FragmentFrame& fragment) {
  auto entry = bucket.reassemblies.find(id);
  if (entry == bucket.reassemblies.end()) {
    if (!reserve_memory(id.first, fragment.count)) return {};
    Reassembly empty{Bytes(fragment.count * kFragmentSize), fragment.count,
                     make_fragment_bitmap(fragment.count)};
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
  release_memory(id.first, fragment.count);
  bucket.reassemblies.erase(entry);
  return result;
}

bool MessageReceiver::reserve_memory(const EndpointId& peer, std::size_t fragment_count) {
  const std::size_t size = fragment_count * kFragmentSize;
  reassembly_bytes_ += size;
  const std::size_t peer_bytes = reassembly_bytes_by_peer_[peer] += size;
  if (reassembly_bytes_ <= limits_.max_reassembly_bytes &&
      peer_bytes <= limits_.max_reassembly_bytes_per_peer) {
    return true;
  }
  release_memory(peer, fragment_count);
  return false;
}

void MessageReceiver::release_memory(const EndpointId& peer, std::size_t fragment_count) {
  const std::size_t size = fragment_count * kFragmentSize;
  reassembly_bytes_ -= size;
  if ((reassembly_bytes_by_peer_[peer] -= size) == 0) reassembly_bytes_by_peer_.erase(peer);
}

}  // namespace sigedge
