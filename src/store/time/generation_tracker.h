#pragma once

#include <span>

#include "store/disk/stored_time.h"

namespace sigedge::store {

class GenerationSigner {
 public:
  virtual ~GenerationSigner() = default;
  [[nodiscard]] virtual Bytes sign_generation(std::uint64_t number) const = 0;
  // Whether the store that `signature` names has signed `number`.
  [[nodiscard]] virtual bool verify_generation(std::uint64_t number,
                                               const StoreSignature& signature) const = 0;
};

// A store's generation of cluster time. It increases by the votes of a majority of the stores, or
// to one that two stores have. Until a second store has it too, it lasts only as long as those
// votes.
class GenerationTracker {
 public:
  // `signer` must outlive the tracker.
  GenerationTracker(const StoredTime& stored_time, std::string own_name,
                    const GenerationSigner& signer);

  // `generation` can come from any node.
  void merge_signatures(const TimeGeneration& generation);
  // `peers` are from the other stores' own replies.
  void count_votes(std::span<const TimeGeneration> peers, std::size_t majority_size);
  void withdraw_vote() { generation_.vote = std::min(generation_.vote, generation_.number); }

  [[nodiscard]] const TimeGeneration& get_generation() const { return generation_; }
  // The highest that two stores have had. It never decreases.
  [[nodiscard]] const TimeGeneration& get_settled_generation() const { return settled_; }
  [[nodiscard]] bool is_correcting() const { return generation_.vote > generation_.number; }

 private:
  void adopt_number(std::uint64_t number, bool keeps_vote);
  void add_signatures(const std::vector<StoreSignature>& signatures);

  std::string own_name_;
  const GenerationSigner& signer_;
  TimeGeneration generation_;
  TimeGeneration settled_;
};

}  // namespace sigedge::store
