#pragma once

#include <absl/hash/hash.h>

#include <unordered_map>

namespace sigedge {

// For tables that the client library uses. Abseil's maps and sets are faster, but cannot be
// destroyed after one of their allocations has failed.
template <typename Key, typename Value>
using HashMap = std::unordered_map<Key, Value, absl::Hash<Key>>;

}  // namespace sigedge
