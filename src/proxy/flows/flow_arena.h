#pragma once

#include <memory>
#include <vector>

#include "protocol/records/flow_record.h"
#include "proxy/flows/flow.h"

namespace sigedge::proxy {

// Names a flow in a FlowArena, in half the size of a pointer.
enum class FlowHandle : std::uint32_t {};

// Stores flows with their identities back to back. A general allocator's headers and size classes
// would add a tenth to a proxy's memory (journal/0016-memory-per-phone.md).
class FlowArena {
 public:
  FlowHandle create_flow(const FlowRecord& record);
  // Must be called for every flow, because it erases the flow's secret.
  void destroy_flow(FlowHandle handle);

  [[nodiscard]] Flow& get_flow(FlowHandle handle) const {
    return *std::launder(static_cast<Flow*>(get_address(handle)));
  }

 private:
  struct alignas(Flow) Word {
    std::array<std::byte, alignof(Flow)> bytes;
  };
  static constexpr std::uint32_t kWordsPerBlock = 1 << 15;
  using Block = std::array<Word, kWordsPerBlock>;

  FlowHandle allocate_words(std::uint32_t word_count);
  [[nodiscard]] void* get_address(FlowHandle handle) const {
    const auto word_index = static_cast<std::uint32_t>(handle);
    return &(*blocks_[word_index / kWordsPerBlock])[word_index % kWordsPerBlock];
  }

  std::vector<std::unique_ptr<Block>> blocks_;
  std::uint32_t next_word_index_ = 0;
  std::vector<std::vector<FlowHandle>> free_handles_by_word_count_;
};

}  // namespace sigedge::proxy
