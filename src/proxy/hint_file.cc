#include "proxy/hint_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

#include "crypto/hash.h"
#include "net/socket.h"
#include "service/log.h"

namespace sigedge::proxy {
namespace {

// Flow ID, endpoint ID, the phone's IP address and port, and the local IP address that it
// contacted. An empty slot has port 0.
constexpr std::size_t kSlotContentSize = 66;
using SlotChecksum = ByteArray<6>;
constexpr std::size_t kSlotSize = kSlotContentSize + sizeof(SlotChecksum);
constexpr std::size_t kSlotsPerRead = 4096;
constexpr std::size_t kMaxUnwrittenBytes = std::size_t{32} << 20;

// Slots of another format version fail the check.
SlotChecksum compute_slot_checksum(ByteView content) {
  return copy_prefix<sizeof(SlotChecksum)>(compute_sha256({to_byte_view("hint/1"), content}));
}

std::optional<AddressHint> read_slot(ByteReader& slots, LocalAddresses& local_addresses) {
  const ByteView content = slots.read_bytes(kSlotContentSize);
  if (slots.read_array<sizeof(SlotChecksum)>() != compute_slot_checksum(content)) {
    return std::nullopt;
  }
  ByteReader reader(content);
  AddressHint hint{.flow_id = FlowId::read_from(reader),
                   .endpoint = EndpointId::read_from(reader),
                   .path = {.address = {{reader.read_array<16>()}, reader.read_u16()}}};
  if (hint.path.address.port == 0) return std::nullopt;
  hint.path.local_address_index = local_addresses.find_or_add_index({reader.read_array<16>()});
  return hint;
}

}  // namespace

struct HintFile::SharedFile {
  void write_updates(ByteView updates) {
    for (ByteReader reader(updates); reader.has_remaining();) {
      const auto offset = static_cast<off_t>(reader.read_u32() * kSlotSize);
      ByteArray<kSlotSize> slot;
      ByteWriter writer(slot);
      writer.write_bytes(reader.read_bytes(kSlotContentSize));
      writer.write_bytes(compute_slot_checksum(writer.get_written()));
      if (pwrite(descriptor.get(), slot.data(), slot.size(), offset) < 0) {
        service::log_warning("cannot save address hints",
                             {{"error", net::describe_errno(errno)}, {"path", path}});
        break;
      }
    }
    unwritten_bytes -= updates.size();
  }

  std::string path;
  net::FileDescriptor descriptor;
  std::atomic<std::size_t> unwritten_bytes = 0;
};

Result<HintFile> HintFile::open(const std::string& path, net::EventLoop& writer_loop,
                                LocalAddresses& local_addresses) {
  const auto file = std::make_shared<SharedFile>();
  file->path = path;
  file->descriptor = net::FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file->descriptor) return make_error("cannot open {}: {}", path, net::describe_errno(errno));
  return HintFile(file, writer_loop, local_addresses);
}

HintSlots HintFile::read_hints(std::size_t max_slot_count) {
  HintSlots hints;
  Bytes buffer(kSlotsPerRead * kSlotSize);
  while (hints.size() < max_slot_count) {
    const ssize_t size = pread(file_->descriptor.get(), buffer.data(), buffer.size(),
                               static_cast<off_t>(hints.size() * kSlotSize));
    if (size < static_cast<ssize_t>(kSlotSize)) break;
    ByteReader slots(ByteView(buffer).first(size - size % kSlotSize));
    while (slots.has_remaining() && hints.size() < max_slot_count) {
      hints.push_back(read_slot(slots, local_addresses_));
    }
  }
  return hints;
}

void HintFile::queue_hint(HintIndex index, const std::optional<AddressHint>& hint) {
  const AddressHint content = hint.value_or(AddressHint{});
  ByteWriter writer(queued_updates_);
  writer.write_u32(index);
  writer.write_bytes(content.flow_id.bytes);
  writer.write_bytes(content.endpoint.bytes);
  writer.write_bytes(content.path.address.ip.bytes);
  writer.write_u16(content.path.address.port);
  writer.write_bytes(local_addresses_.get_address(content.path.local_address_index).bytes);
}

void HintFile::flush_hints() {
  Bytes updates = std::exchange(queued_updates_, {});
  if (updates.empty() || file_->unwritten_bytes > kMaxUnwrittenBytes) return;
  file_->unwritten_bytes += updates.size();
  writer_loop_.post([file = file_, updates = std::move(updates)] { file->write_updates(updates); });
}

}  // namespace sigedge::proxy
