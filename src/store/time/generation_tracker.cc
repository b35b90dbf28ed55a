#include "store/time/generation_tracker.h"

namespace sigedge::store {
namespace {

// Returns the highest value that `count` of `values` reach, or 0.
std::uint64_t find_common_value(std::vector<std::uint64_t> values, std::size_t count) {
  std::ranges::sort(values, std::greater());
  return values.size() < count ? 0 : values[count - 1];
}

}  // namespace

GenerationTracker::GenerationTracker(const StoredTime& stored_time, std::string own_name,
                                     const GenerationSigner& signer)
    : own_name_(std::move(own_name)),
      signer_(signer),
      generation_{.number = stored_time.generation,
                  .vote = stored_time.generation + (stored_time.is_correction ? 1 : 0)} {
  add_signatures(stored_time.signatures);
  settled_ = generation_;
}

void GenerationTracker::merge_signatures(const TimeGeneration& generation) {
  if (generation.number < generation_.number + (generation_.has_proof ? 1 : 0)) return;
  std::vector<StoreSignature> valid = generation.signatures;
  if (valid.size() > kProofSize) return;
  std::erase_if(valid, [&](const StoreSignature& signature) {
    return !signer_.verify_generation(generation.number, signature);
  });
  if (generation.number > generation_.number) {
    if (valid.size() < kProofSize || valid[0].store_name == valid[1].store_name) return;
    adopt_number(generation.number, /*keeps_vote=*/true);
  }
  add_signatures(valid);
}

void GenerationTracker::count_votes(std::span<const TimeGeneration> peers,
                                    std::size_t majority_size) {
  std::vector<std::uint64_t> values;
  for (const TimeGeneration& peer : peers) values.push_back(peer.has_proof ? peer.number : 0);
  if (const std::uint64_t number = find_common_value(values, kProofSize);
      number >= generation_.number) {
    adopt_number(number, /*keeps_vote=*/true);
    settled_ = generation_;
  }
  values = {generation_.vote};
  for (const TimeGeneration& peer : peers) values.push_back(std::max(peer.number, peer.vote));
  const std::uint64_t number = find_common_value(values, majority_size);
  if (number < generation_.number) {
    settled_.vote = generation_.vote;
    generation_ = settled_;
  }
  adopt_number(number, /*keeps_vote=*/false);
}

// A generation that came about without this store's vote may be the one that it has to correct.
void GenerationTracker::adopt_number(std::uint64_t number, bool keeps_vote) {
  if (number <= generation_.number) return;
  if (keeps_vote && is_correcting()) generation_.vote = number + 1;
  generation_.number = number;
  generation_.signatures.clear();
  add_signatures({});
}

void GenerationTracker::add_signatures(const std::vector<StoreSignature>& signatures) {
  if (generation_.number == 0) return;
  std::vector<StoreSignature>& proof = generation_.signatures;
  if (proof.empty()) proof.push_back({own_name_, signer_.sign_generation(generation_.number)});
  for (const StoreSignature& signature : signatures) {
    if (proof.size() < kProofSize && signature.store_name != own_name_) proof.push_back(signature);
  }
  generation_.has_proof = proof.size() == kProofSize;
  if (generation_.has_proof) settled_ = generation_;
}

}  // namespace sigedge::store
