#include "protocol/records/revocation_batch.h"

#include <algorithm>

#include "protocol/identity.h"

namespace sigedge {
namespace {

constexpr std::string_view kBatchLabel = "sigedge revocations 1";

RevocationEntry decode_entry(ByteReader& reader) {
  const IdentityDigest identity = reader.read_array<sizeof(IdentityDigest)>();
  const std::uint32_t certificate_tag = reader.read_u32();
  return {.identity = identity,
          .serial = to_string_view(reader.read_bytes(reader.read_u8())),
          .version = reader.read_u64(),
          .revoked_until = ClusterTime(Duration(reader.read_u64())),
          .expiry_s = reader.read_u32(),
          .certificate_tag = certificate_tag};
}

}  // namespace

IdentityDigest make_identity_digest(std::string_view identity) {
  return copy_prefix<sizeof(IdentityDigest)>(
      compute_sha256({to_byte_view(canonicalize_identity(identity))}));
}

ByteArray<16> make_entry_prefix(const IdentityDigest& identity, std::uint32_t certificate_tag) {
  ByteArray<16> prefix;
  ByteWriter writer(prefix);
  writer.write_bytes(identity);
  writer.write_u32(certificate_tag);
  return prefix;
}

void join_entries(std::vector<RevocationEntry>& entries) {
  std::ranges::sort(entries, {}, [](const RevocationEntry& entry) {
    return std::tuple_cat(entry.get_key(), entry.get_rank());
  });
  std::size_t count = 0;
  for (RevocationEntry entry : entries) {
    if (count > 0 && entries[count - 1].get_key() == entry.get_key())
      entry.expiry_s = std::max(entry.expiry_s, entries[--count].expiry_s);
    entries[count++] = entry;
  }
  entries.resize(count);
}

std::string RevocationBatch::encode(std::uint8_t bucket_index,
                                    std::span<const RevocationEntry> entries,
                                    std::uint32_t cutoff_s) {
  Bytes bytes = copy_bytes(to_byte_view(kBatchLabel));
  ByteWriter writer(bytes);
  writer.write_u8(bucket_index);
  writer.write_u32(cutoff_s);
  for (const RevocationEntry& entry : entries) {
    writer.write_bytes(make_entry_prefix(entry.identity, entry.certificate_tag));
    writer.write_u8(entry.serial.size());
    writer.write_bytes(to_byte_view(entry.serial));
    writer.write_u64(entry.version);
    writer.write_u64(entry.revoked_until.time_since_epoch().count());
    writer.write_u32(entry.expiry_s);
  }
  return std::string(to_string_view(bytes));
}

Result<std::shared_ptr<const RevocationBatch>> RevocationBatch::parse(std::string bytes,
                                                                      std::uint64_t id,
                                                                      bool has_signature) {
  const auto batch = std::make_shared<RevocationBatch>();
  batch->bytes = std::move(bytes);
  batch->id = id;
  batch->has_signature = has_signature;
  ByteReader reader(to_byte_view(batch->bytes));
  if (to_string_view(reader.read_bytes(kBatchLabel.size())) != kBatchLabel) reader.set_failed();
  batch->bucket_index = reader.read_u8();
  batch->cutoff_s = reader.read_u32();
  const std::size_t trailer_size = has_signature ? kSignatureSize : 0;
  for (std::optional<RevocationEntry> previous; reader.peek_remaining().size() > trailer_size;) {
    batch->offsets_.push_back(batch->bytes.size() - reader.peek_remaining().size());
    const RevocationEntry entry = decode_entry(reader);
    if (entry.identity[0] != batch->bucket_index ||
        (previous && entry.get_key() <= previous->get_key()))
      reader.set_failed();
    batch->min_expiry_s = std::min(batch->min_expiry_s, entry.expiry_s);
    batch->max_version = std::max(batch->max_version, entry.version);
    previous = entry;
  }
  batch->offsets_.shrink_to_fit();
  reader.read_bytes(trailer_size);
  if (!reader.is_complete()) return Error{"malformed revocation batch"};
  return {batch};
}

RevocationEntry RevocationBatch::read_entry(std::uint32_t offset) const {
  ByteReader reader(to_byte_view(bytes).subspan(offset));
  return decode_entry(reader);
}

void RevocationBatch::append_entries(ByteView prefix, std::vector<RevocationEntry>& entries) const {
  const auto read_prefix = [&](std::uint32_t offset) {
    return std::string_view{bytes}.substr(offset, prefix.size());
  };
  for (auto offset = std::ranges::lower_bound(offsets_, to_string_view(prefix), {}, read_prefix);
       offset != offsets_.end() && read_prefix(*offset) == to_string_view(prefix); ++offset) {
    entries.push_back(read_entry(*offset));
  }
}

bool RevocationBatch::covers(const RevocationBatch& other) const {
  return other.cutoff_s <= cutoff_s && std::ranges::all_of(other.offsets_, [&](auto offset) {
           const RevocationEntry entry = other.read_entry(offset);
           std::vector<RevocationEntry> own_entries;
           append_entries(make_entry_prefix(entry.identity, entry.certificate_tag), own_entries);
           return entry.expiry_s <= cutoff_s ||
                  std::ranges::any_of(own_entries, [&](const RevocationEntry& own) {
                    return own.serial == entry.serial && own.get_rank() >= entry.get_rank() &&
                           own.expiry_s >= entry.expiry_s;
                  });
         });
}

}  // namespace sigedge
