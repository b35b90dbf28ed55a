#include "control/revocations/record_replica.h"

#include <algorithm>

#include "base/byte_io.h"

namespace sigedge::control {
namespace {

constexpr std::size_t kPageSize = std::size_t{1} << 20;
constexpr std::uint8_t kCurrentFlag = 1;
constexpr std::uint8_t kIdListFlag = 2;
constexpr std::uint8_t kCompleteFlag = 4;
constexpr std::uint8_t kIntactFlag = 8;

}  // namespace

std::string_view get_failure_domain(const StoreNode& store, const std::vector<StoreNode>& stores) {
  std::set<std::string_view> zones;
  for (const StoreNode& other : stores) zones.insert(other.zone);
  return zones.size() >= kReplicaCount ? store.zone : store.name;
}

RecordReplica::RecordReplica(std::string name, const std::optional<PublicKey>& admin_public_key,
                             CellId cell_id)
    : name_(std::move(name)),
      records_(admin_public_key, cell_id),
      next_id_(std::hash<std::string>()(name_)) {}

Bytes RecordReplica::make_message(bool lists_ids, const std::vector<std::uint64_t>* peer_ids) {
  const auto& records = records_.get_records();
  Bytes message(1);
  ByteWriter writer(message);
  writer.write_u64(records_.get_digest());
  writer.write_u32(lists_ids ? records.size() : 0);
  for (auto record = records.begin(); lists_ids && record != records.end(); ++record)
    writer.write_u64(record->first);

  const std::size_t max_size = message.size() + kPageSize;
  bool is_complete = peer_ids != nullptr;
  auto record = records.lower_bound(next_id_);
  for (std::size_t count = 0; is_complete && count < records.size(); ++count, ++record) {
    if (record == records.end()) record = records.begin();
    if (std::ranges::binary_search(*peer_ids, record->first)) continue;
    next_id_ = record->first;
    is_complete = message.size() < max_size;
    if (!is_complete) break;
    for (const std::string_view field :
         {std::string_view{record->second.name}, records_.get_value(record->second)}) {
      writer.write_u32(field.size());
      writer.write_bytes(to_byte_view(field));
    }
  }
  message[0] = (is_current_ ? kCurrentFlag : 0) | (lists_ids ? kIdListFlag : 0) |
               (is_complete ? kCompleteFlag : 0) | (is_intact() ? kIntactFlag : 0);
  return message;
}

std::optional<RecordReplica::Response> RecordReplica::handle_message(const RecordPeer& peer,
                                                                     ByteView message) {
  ByteReader reader(message);
  const std::uint8_t flags = reader.read_u8();
  Response response{.peer_digest = reader.read_u64()};
  std::vector<std::uint64_t> peer_ids;
  for (std::uint32_t count = reader.read_u32(); count > 0 && reader.is_valid(); --count)
    peer_ids.push_back(reader.read_u64());
  bool is_complete = (flags & kCompleteFlag) != 0;
  while (reader.has_remaining()) {
    const std::string_view name = to_string_view(reader.read_bytes(reader.read_u32()));
    const std::string_view value = to_string_view(reader.read_bytes(reader.read_u32()));
    const Result<bool> merged = records_.merge_value(name, value);
    if (merged) continue;
    if (!response.error) response.error = merged.error();
    // A peer without `admin_public_key` can have any named record.
    is_complete &= !name.empty();
  }
  if (!reader.is_valid() || !std::ranges::is_sorted(peer_ids)) return std::nullopt;

  const bool is_equal = response.peer_digest == records_.get_digest();
  if (is_equal || is_complete)
    add_answer(peer, (flags & kCurrentFlag) != 0, (flags & kIntactFlag) != 0);
  response.message = make_message(!is_equal, (flags & kIdListFlag) != 0 ? &peer_ids : nullptr);
  return response;
}

void RecordReplica::add_answer(const RecordPeer& peer, bool is_peer_current, bool is_peer_intact) {
  if (peer.is_in_other_cell) {
    has_other_cell_answer_ = true;
    return;
  }
  Answer& answer = answers_[peer.name];
  answer = {peer.role, answer.is_current || is_peer_current, answer.is_intact || is_peer_intact};
}

bool RecordReplica::has_lost_revocation() const {
  return records_.lacks_announced_revocation() &&
         std::ranges::none_of(answers_, [](const auto& entry) { return entry.second.is_current; });
}

std::size_t RecordReplica::count_silent_domains(const std::vector<StoreNode>& stores,
                                                bool needs_intact_disk) const {
  std::set<std::string_view> domains;
  std::set<std::string_view> named_domains;
  for (const StoreNode& store : stores) {
    if (store.state == StoreState::kLost || records_.is_excluded(store.name)) continue;
    const std::string_view domain = *domains.insert(get_failure_domain(store, stores)).first;
    if (has_answer(store.name) && (!needs_intact_disk || answers_.at(store.name).is_intact))
      named_domains.insert(domain);
  }
  return named_domains.empty() ? SIZE_MAX : domains.size() - named_domains.size();
}

void RecordReplica::update_current(const std::vector<StoreNode>& stores, EtcdState etcd_state) {
  if (is_current_) return;
  const std::size_t silent_count =
      etcd_state == EtcdState::kAwaited ? SIZE_MAX : count_silent_domains(stores);
  is_current_ =
      !records_.lacks_announced_revocation() &&
      (silent_count == 0 || (etcd_state == EtcdState::kRead &&
                             count_silent_domains(stores, /*needs_intact_disk=*/true) <= 1));
  for (const auto& [name, answer] : answers_) {
    if (!answer.is_current || records_.is_excluded(name)) continue;
    const auto store = std::ranges::find(stores, name, &StoreNode::name);
    is_current_ |= answer.role == net::NodeRole::kStore
                       ? store != stores.end() && store->state != StoreState::kLost
                       : answer.role == net::NodeRole::kAdmin || silent_count <= 1;
  }
}

}  // namespace sigedge::control
