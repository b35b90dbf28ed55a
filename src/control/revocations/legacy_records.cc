#include "control/revocations/legacy_records.h"

#include <algorithm>

#include "base/byte_io.h"
#include "net/message_channel.h"

namespace sigedge::control {
namespace {

constexpr const char* kCurrentMarkerName = "current";  // In the last page of a current store.

struct LegacyName {
  std::optional<std::string_view> serial;  // Absent in a record that describes a whole identity.
  std::string_view identity;
};

LegacyName parse_legacy_name(std::string_view name) {
  name.remove_prefix(kLegacyRevocationPrefix.size());
  const std::size_t index = name.find('\t', 1);
  if (!name.starts_with('\t') || index == std::string_view::npos) return {.identity = name};
  return {name.substr(1, index - 1), name.substr(index + 1)};
}

// Returns the next page, and advances `entry` past it.
NamedValues take_page(NamedValues::const_iterator& entry, NamedValues::const_iterator end) {
  constexpr std::size_t kPageSize = std::size_t{64} << 10;
  NamedValues page;
  for (std::size_t size = 0; entry != end && size < kPageSize; ++entry) {
    size += entry->first.size() + entry->second.size();
    page.insert(*entry);
  }
  return page;
}

}  // namespace

Result<std::string> convert_legacy_record(std::string_view name, std::string_view value,
                                          std::uint64_t& version) {
  const Result<RevocationRecord> record = decode_revocation_record(value);
  if (!record) return record.error();
  version = record->version;
  const auto [serial, identity] = parse_legacy_name(name);
  const IdentityDigest hash = make_identity_digest(identity);
  std::vector<RevocationEntry> entries = {
      {hash, serial.value_or(""), version, record->revoked_until}};
  if (!serial) {
    // It yields to the records of single changes, and restores no other spelling.
    const std::uint64_t base_version = record->base_version.value_or(version);
    entries[0].version = record->revoked_until == ClusterTime::max() ? base_version : 0;
    for (const std::string& revoked : record->serials)
      entries.push_back({hash, revoked, base_version});
  }
  join_entries(entries);
  return RevocationBatch::encode(hash[0], entries);
}

NamedValues make_legacy_objects(const AdminRecords& records, const std::string& identity,
                                const RevocationEntry& change) {
  std::set<std::string_view> spellings = {identity};
  for (const auto& batch : records.get_revocations().buckets[change.identity[0]]) {
    if (batch->has_signature) continue;
    const auto spelling = parse_legacy_name(records.get_records().at(batch->id).name).identity;
    if (make_identity_digest(spelling) == change.identity) spellings.insert(spelling);
  }
  NamedValues objects;
  for (const std::string_view spelling : spellings) {
    objects[fmt::format("{}\t{}\t{}", kLegacyRevocationPrefix, change.serial, spelling)] =
        encode_revocation_record({change.version, change.revoked_until});
  }
  return objects;
}

Bytes answer_legacy_fetch(const RecordReplica& replica, net::NodeRole requester, ByteView request) {
  const AdminRecords& records = replica.get_records();
  if (requester != net::NodeRole::kAdmin &&
      (records.has_batches() || (requester != net::NodeRole::kStore && !replica.is_current()))) {
    return {};
  }
  ByteReader reader(request);
  const NamedValues& values = records.get_values();
  auto entry = reader.read_u64() == records.get_digest()
                   ? values.end()
                   : values.upper_bound(to_string_view(reader.read_remaining()));
  NamedValues page = take_page(entry, values.end());
  if (replica.is_current() && entry == values.end()) page.try_emplace(kCurrentMarkerName);
  Bytes reply;
  ByteWriter writer(reply);
  writer.write_u64(records.get_digest());
  writer.write_u8(entry != values.end() ? 1 : 0);
  writer.write_bytes(to_byte_view(encode_named_values(page)));
  return reply;
}

Bytes LegacyFetch::make_request() const {
  Bytes request;
  ByteWriter writer(request);
  writer.write_u64(known_digest_);
  writer.write_bytes(to_byte_view(last_name_));
  return request;
}

bool LegacyFetch::handle_reply(RecordReplica& replica, const RecordPeer& peer, ByteView reply) {
  const std::string last_name = std::exchange(last_name_, "");
  ByteReader reader(reply);
  const std::uint64_t digest = reader.read_u64();
  const bool is_last = reader.read_u8() == 0;
  const Result<NamedValues> page = decode_named_values(to_string_view(reader.read_remaining()));
  if (!reader.is_valid() || !page) return false;
  for (const auto& [name, value] : *page)
    std::ignore = replica.get_records().merge_value(name, value);
  if (last_name.empty()) first_page_digest_ = digest;
  if (is_last) {
    known_digest_ = first_page_digest_;
    replica.add_answer(peer, page->contains(kCurrentMarkerName));
  } else if (!page->empty() && page->rbegin()->first > last_name) {
    last_name_ = page->rbegin()->first;
  }
  return !last_name_.empty();
}

Result<> push_legacy_records(const std::shared_ptr<const net::TlsContext>& tls_context,
                             const RecordPeer& peer, const NamedValues& first_values,
                             const AdminRecords& records) {
  constexpr Duration kReplyTimeout = 3s;
  net::EventLoop loop;
  std::optional<Error> error;
  std::optional<std::uint64_t> digest;
  net::MessageChannel channel(
      loop, peer.address,
      {.tls_context = tls_context,
       .peer_roles = {peer.role},
       .peer_name = peer.name,
       .alpn = kLegacyPushAlpn},
      {.on_message = [&](ByteView reply) { digest = ByteReader(reply).read_u64(); },
       .on_close = [&](const Error& reason) { error = reason; }});
  loop.run_until([&] { return error || channel.is_open(); }, kReplyTimeout);

  auto entry = records.get_values().begin();
  NamedValues page = first_values;
  do {
    digest.reset();
    if (channel.send_message(to_byte_view(encode_named_values(page))))
      loop.run_until([&] { return error || digest; }, kReplyTimeout);
    if (!digest) return make_error("cannot push records: {}", error ? error->message : "timed out");
    page = take_page(entry, records.get_values().end());
  } while (digest != records.get_digest() && !page.empty());
  return {};
}

}  // namespace sigedge::control
