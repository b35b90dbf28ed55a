#include "data_set.h"

#include <fcntl.h>

#include <fstream>

#include "net/clock.h"
#include "net/file_descriptor.h"
#include "store/disk/digest_index.h"
#include "store/disk/record_database.h"

namespace sigedge::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCreationInterval = 250us;
constexpr std::uint64_t kRecordsPerSlot = kCreationSlotDuration / kCreationInterval;
constexpr std::size_t kContentSize = 166;
constexpr Duration kRecordLifetime = 24h;
constexpr Duration kMaxDataSetAge = 6h;

Result<> write_data_set(const DataSet& data_set) {
  using store::RecordDatabase;
  const auto database =
      RecordDatabase::open(data_set.directory, RecordDatabase::Access::kReadWrite);
  if (!database) return Error{database.error().message};
  // Each commit is one whole creation slot, so its digests are final.
  for (std::uint64_t number = 0; number < data_set.record_count;) {
    store::Commit commit;
    do {
      const SealedRecord& record = commit.records.emplace_back(data_set.get_record(number++));
      commit.digests[store::get_home_bucket(record)].add_digest(
          store::compute_record_digest(record));
    } while ((data_set.record_count - number) % kRecordsPerSlot != 0);
    std::ranges::sort(commit.records, {}, &SealedRecord::flow_id);
    if (const auto written = (*database)->write_commit(commit); !written) {
      return Error{written.error().message};
    }
  }
  return {};
}

}  // namespace

SealedRecord generate_record(std::uint64_t number, ClusterTime created_at, CellId home) {
  ByteArray<192> bytes;
  ByteWriter writer(bytes);
  // SplitMix64. The standard engines take longer to seed than a store takes to read a record.
  for (std::uint64_t index = 0; index < bytes.size() / 8; ++index) {
    std::uint64_t word = (number * bytes.size() + index + 1) * 0x9e3779b97f4a7c15;
    word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
    word = (word ^ word >> 27) * 0x94d049bb133111eb;
    writer.write_u64(word ^ word >> 31);
  }
  ByteWriter(bytes).write_u16(static_cast<std::uint16_t>(to_creation_slot(created_at)));
  ByteWriter content{MutableByteView(bytes).last(kContentSize)};
  content.write_u8(1);  // The format, and then the key ID.
  content.write_u16(static_cast<KeyId>(static_cast<KeyId>(home) * kKeyIdsPerCell));
  return {{copy_prefix<FlowId::kSize>(bytes)},
          created_at + kRecordLifetime,
          copy_bytes(ByteView(bytes).last(kContentSize))};
}

Result<DataSet> DataSet::prepare(const fs::path& directory, std::uint64_t record_count) {
  const fs::path description_path = directory / "description";
  std::uint64_t stored_count = 0;
  CreationSlot end_slot = 0;
  std::ifstream(description_path) >> stored_count >> end_slot;
  const auto make_data_set = [&] {
    return DataSet{directory, record_count, ClusterTime(end_slot * kCreationSlotDuration)};
  };
  if (stored_count != record_count ||
      net::read_wall_time() - make_data_set().end_time > kMaxDataSetAge) {
    end_slot = to_creation_slot(net::read_wall_time());
    fs::remove_all(directory);
    if (const Result<> written = write_data_set(make_data_set()); !written) return written.error();
    std::ofstream(description_path) << record_count << ' ' << end_slot << '\n';
  }
  return make_data_set();
}

SealedRecord DataSet::get_record(std::uint64_t number) const {
  return generate_record(
      number, end_time - static_cast<std::int64_t>(record_count - number) * kCreationInterval);
}

void DataSet::copy_to(const fs::path& data_directory) const {
  const fs::path target = store::get_database_path(data_directory);
  fs::create_directories(target);
  for (const fs::directory_entry& file :
       fs::directory_iterator(store::get_database_path(directory))) {
    const bool is_immutable = file.path().extension() == ".sst";
    fs::copy(file, target / file.path().filename(),
             is_immutable ? fs::copy_options::create_hard_links : fs::copy_options::none);
  }
}

void DataSet::set_page_cache_state(bool is_cached) const {
  Bytes buffer(std::size_t{1} << 20);
  for (const fs::directory_entry& entry :
       fs::directory_iterator(store::get_database_path(directory))) {
    const net::FileDescriptor file(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    if (!is_cached) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    while (is_cached && ::read(file.get(), buffer.data(), buffer.size()) > 0) {
    }
  }
}

}  // namespace sigedge::bench
