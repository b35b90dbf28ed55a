#include "proxy/flows/flow_arena.h"

namespace sigedge::proxy {
namespace {

std::uint32_t count_flow_words(std::size_t identity_size) {
  const std::size_t size = sizeof(Flow) - sizeof(Flow::identity_start) + identity_size;
  return (size + alignof(Flow) - 1) / alignof(Flow);
}

}  // namespace

FlowHandle FlowArena::create_flow(const FlowRecord& record) {
  const FlowHandle handle = allocate_words(count_flow_words(record.identity.size()));
  Flow& flow = *new (get_address(handle)) Flow;
  flow.id = record.flow_id;
  flow.expires_at = std::chrono::ceil<Seconds32>(record.expires_at);
  flow.endpoint = make_endpoint_id(record.identity, record.instance);
  flow.lifetime = std::chrono::ceil<decltype(Flow::lifetime)>(flow.expires_at - record.created_at);
  flow.key_id = record.key_id;
  flow.secret = record.secret;
  flow.certificate_tag = record.certificate_tag;
  flow.issuer_tag = record.issuer_tag;
  flow.certificate_expires_at =
      std::chrono::time_point_cast<Seconds32>(record.certificate_expires_at);
  flow.identity_size =
      record.identity.copy(const_cast<char*>(flow.get_identity().data()), record.identity.size());
  return handle;
}

void FlowArena::destroy_flow(FlowHandle handle) {
  Flow& flow = get_flow(handle);
  free_handles_by_word_count_[count_flow_words(flow.identity_size)].push_back(handle);
  flow.~Flow();
}

FlowHandle FlowArena::allocate_words(std::uint32_t word_count) {
  if (free_handles_by_word_count_.size() <= word_count) {
    free_handles_by_word_count_.resize(word_count + 1);
  }
  if (std::vector<FlowHandle>& handles = free_handles_by_word_count_[word_count];
      !handles.empty()) {
    const FlowHandle handle = handles.back();
    handles.pop_back();
    return handle;
  }
  if (next_word_index_ + word_count > blocks_.size() * kWordsPerBlock) {
    SIGEDGE_CHECK(blocks_.size() < UINT32_MAX / kWordsPerBlock);
    next_word_index_ = blocks_.size() * kWordsPerBlock;
    blocks_.push_back(std::make_unique_for_overwrite<Block>());
  }
  return FlowHandle{std::exchange(next_word_index_, next_word_index_ + word_count)};
}

}  // namespace sigedge::proxy
