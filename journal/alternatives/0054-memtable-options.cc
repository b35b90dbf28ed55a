// CPU time of RocksDB for a store's writes and for the replay of their log, with and without insert
// hints and sorted batches.
//
//   g++ -std=c++20 -O1 0054-memtable-options.cc -lrocksdb && ./a.out NEW_DIRECTORY
#include <rocksdb/db.h>
#include <rocksdb/slice_transform.h>

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <random>
#include <set>

using namespace rocksdb;

void measure_variant(const char* path, bool has_record_hints, bool has_digest_hints,
                     bool is_sorted) {
  DBOptions options;
  options.create_if_missing = options.create_missing_column_families = true;
  std::vector<ColumnFamilyDescriptor> families{{"default", {}}, {"segment", {}}};
  for (const int index : {0, 1}) {
    families[index].options.compression = kNoCompression;
    if (!(index == 0 ? has_digest_hints : has_record_hints)) continue;
    families[index].options.memtable_insert_with_hint_prefix_extractor.reset(
        NewFixedPrefixTransform(4 - index));
  }
  DB* database = nullptr;
  std::vector<ColumnFamilyHandle*> handles;
  const auto close_database = [&] {
    for (ColumnFamilyHandle* handle : handles) delete handle;
    delete database;
  };
  DB::Open(options, path, families, &handles, &database);

  constexpr int kRecordCount = 240'000;  // 6 s at 40,000 records/s.
  std::mt19937_64 random;
  std::clock_t write_time = 0;
  for (int number = 0; number < kRecordCount; number += 160) {
    std::vector<std::string> keys(160, std::string(16, 0));
    std::set<std::string> buckets;
    for (std::string& key : keys) {
      std::generate(key.begin() + 2, key.end(), std::ref(random));
      key[1] = number / 80'000;
      buckets.insert({0, 0, key[1], static_cast<char>(key[2] & 0xfc)});
    }
    if (is_sorted) std::sort(keys.begin(), keys.end());
    WriteBatch batch;
    for (const std::string& key : keys) batch.Put(handles[1], key, std::string(174, 'r'));
    for (const std::string& key : buckets) batch.Put(key, std::string(24, 'd'));
    write_time -= std::clock();
    database->Write({}, &batch);
    write_time += std::clock();
  }
  close_database();
  const std::clock_t start_time = std::clock();
  DB::Open(options, path, families, &handles, &database);
  std::printf("record hints %d, digest hints %d, sorted %d: write %ld ms, replay %ld ms\n",
              has_record_hints, has_digest_hints, is_sorted, write_time / 1000,
              (std::clock() - start_time) / 1000);
  close_database();
  DestroyDB(path, {});
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  for (int round = 0; round < 3; ++round) {
    for (const int variant : {0, 1, 3, 7}) {
      measure_variant(argv[1], variant & 1, variant & 2, variant & 4);
    }
  }
}
