#include "proxy/flows/hint_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <fstream>

#include "crypto/hash.h"
#include "net/file.h"
#include "net/socket.h"
#include "protocol/flow_id.h"
#include "service/log.h"

namespace sigedge::proxy {
namespace {

// A slot's content is the flow ID, the endpoint ID, the phone's IP address and port, and the local
// IP address that it contacted. An empty slot has port 0. Four zero bytes and the expiry follow,
// the latter in creation slots after the flow's own, or 0 for none.
constexpr std::size_t kSlotContentSize = 66;
constexpr std::size_t kSlotPortOffset = 48;
constexpr std::size_t kSlotsPerRead = 4096;

// XORs the bytes after the content with the content's hash, so it is its own inverse.
void apply_checksum(MutableByteView slot) {
  const auto hash = compute_sha256({to_byte_view("hint/1"), slot.first(kSlotContentSize)});
  const MutableByteView trailer = slot.subspan(kSlotContentSize);
  std::ranges::transform(trailer, hash, trailer.begin(), std::bit_xor<std::uint8_t>());
}

std::optional<AddressHint> read_slot(ClusterTime now, MutableByteView slot,
                                     LocalAddresses& local_addresses) {
  apply_checksum(slot);
  ByteReader reader(slot);
  AddressHint hint{.flow_id = FlowId::read_from(reader),
                   .endpoint = EndpointId::read_from(reader),
                   .path = {.address = {{reader.read_array<16>()}, reader.read_u16()}}};
  const IpAddress local_ip{reader.read_array<16>()};
  if (reader.read_u32() != 0 || hint.path.address.port == 0) return std::nullopt;
  hint.path.local_address_index = local_addresses.find_or_add_index(local_ip);
  if (const std::uint16_t age = reader.read_u16(); age != 0) {
    hint.expires_at =
        ClusterTime(kCreationSlotDuration * (get_creation_slot(hint.flow_id, now) + age));
  }
  return hint;
}

std::uint16_t encode_expiry(const AddressHint& hint) {
  if (hint.expires_at == ClusterTime::max()) return 0;
  return to_creation_slot(hint.expires_at) - get_creation_slot(hint.flow_id, hint.expires_at);
}

}  // namespace

// Only the atomic members are shared between threads.
struct HintFile::Writer {
  void write_updates(const SlotUpdates& updates) {
    for (const auto& [index, slot] : updates) apply_checksum(unwritten[index] = slot);
    if (!descriptor) {
      descriptor = net::FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    }
    while (descriptor && !unwritten.empty()) {
      const auto& [index, slot] = *unwritten.begin();
      errno = ENOSPC;  // A short write sets none.
      const auto offset = static_cast<off_t>(index * slot.size());
      if (pwrite(descriptor.get(), slot.data(), slot.size(), offset) != std::ssize(slot)) break;
      unwritten.erase(unwritten.begin());
    }
    if (!is_failing.exchange(!unwritten.empty()) && !unwritten.empty()) {
      service::log_warning("cannot save address hints",
                           {{"error", net::describe_errno(errno)}, {"path", path}});
    }
    is_busy = false;
  }

  std::string path;
  net::FileDescriptor descriptor;
  SlotUpdates unwritten;
  std::atomic<bool> is_busy = false;
  std::atomic<bool> is_failing = false;
};

HintFile::HintFile(std::string path, net::EventLoop& writer_loop, LocalAddresses& local_addresses)
    : writer_(std::make_shared<Writer>()),
      writer_loop_(writer_loop),
      local_addresses_(local_addresses) {
  writer_->path = std::move(path);
}

HintSlots HintFile::read_hints(ClusterTime now, std::size_t max_slot_count) {
  const net::FileDescriptor descriptor(open(writer_->path.c_str(), O_RDONLY | O_CLOEXEC));
  HintSlots hints;
  std::vector<Slot> slots(kSlotsPerRead);
  while (descriptor) {
    const std::size_t slot_count = std::min(slots.size(), max_slot_count - hints.size());
    const ssize_t size = pread(descriptor.get(), slots.data(), slot_count * sizeof(Slot),
                               static_cast<off_t>(hints.size() * sizeof(Slot)));
    if (std::cmp_less(size, sizeof(Slot))) break;
    for (Slot& slot : std::span(slots).first(size / sizeof(Slot))) {
      hints.push_back(read_slot(now, slot, local_addresses_));
    }
  }
  return hints;
}

void HintFile::queue_hint(HintIndex index, const std::optional<AddressHint>& hint) {
  const AddressHint content = hint.value_or(AddressHint{});
  ByteWriter writer(queued_updates_[index]);
  writer.write_bytes(content.flow_id.bytes);
  writer.write_bytes(content.endpoint.bytes);
  writer.write_bytes(content.path.address.ip.bytes);
  writer.write_u16(content.path.address.port);
  writer.write_bytes(local_addresses_.get_address(content.path.local_address_index).bytes);
  writer.write_u32(0);
  writer.write_u16(encode_expiry(content));
}

void HintFile::flush_hints() {
  if ((queued_updates_.empty() && !is_failing()) || writer_->is_busy.exchange(true)) return;
  writer_loop_.post([writer = writer_, updates = std::exchange(queued_updates_, {})] {
    writer->write_updates(updates);
  });
}

bool HintFile::is_failing() const { return writer_->is_failing; }

std::string get_hint_file_path(const std::string& directory, std::size_t worker_index) {
  return fmt::format("{}/address-hints-{}", directory, worker_index);
}

Result<> redistribute_hint_files(const std::string& directory, std::size_t worker_count) {
  constexpr std::size_t kMaxFileCount = 256;  // One for each shard.
  std::vector<Bytes> contents(worker_count);
  bool has_misplaced_hint = false;
  for (std::size_t index = 0; index < kMaxFileCount; ++index) {
    std::ifstream file(get_hint_file_path(directory, index));
    for (HintFile::Slot slot; file.read(reinterpret_cast<char*>(slot.data()), slot.size());) {
      if (ByteReader(ByteView(slot).subspan(kSlotPortOffset)).read_u16() == 0) continue;
      ByteReader reader(slot);
      const std::size_t owner_index =
          select_worker(get_shard(FlowId::read_from(reader)), worker_count);
      ByteWriter(contents[owner_index]).write_bytes(slot);
      has_misplaced_hint |= owner_index != index;
    }
  }
  for (std::size_t index = 0; has_misplaced_hint && index < kMaxFileCount; ++index) {
    const std::string path = get_hint_file_path(directory, index);
    if (index >= worker_count) {
      unlink(path.c_str());
    } else if (Result<> written = net::write_file_atomically(path, to_string_view(contents[index]),
                                                             0600, net::IfExists::kReplace);
               !written) {
      return written;
    }
  }
  return {};
}

}  // namespace sigedge::proxy
