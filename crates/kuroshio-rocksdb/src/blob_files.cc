// The operations on blob files that the C API lacks, for `blob_files.rs`.

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "rocksdb/db.h"
#include "rocksdb/table_properties.h"

// The handles of the C API, as `db/c.cc` defines them.
struct rocksdb_t {
  rocksdb::DB* rep;
};
struct rocksdb_options_t {
  rocksdb::Options rep;
};
struct rocksdb_column_family_handle_t {
  rocksdb::ColumnFamilyHandle* rep;
  bool immortal;
};

struct BlobFile {
  uint64_t number;
  uint64_t size_bytes;
  uint64_t garbage_bytes;
};

namespace {

using namespace rocksdb;

// This table property has one key prefix for every `kSampleIntervalBytes` of blobs that the table refers to, in key
// order. The three constants are part of the file format.
constexpr char kSamplesProperty[] = "kuroshio.blob_samples.1";
constexpr uint64_t kSampleIntervalBytes = 256 << 10;
constexpr size_t kSampleBytes = 16;

std::string BuildSample(const Slice& key) {
  std::string sample(key.data(), std::min(key.size(), kSampleBytes));
  sample.resize(kSampleBytes);
  return sample;
}

// A reference is a type byte, then the file number, the offset and the size as varints (`db/blob/blob_index.h`).
uint64_t DecodeBlobSize(const Slice& reference) {
  uint64_t size_bytes = 0;
  for (size_t offset = 1, field_index = 0, shift = 0; offset < reference.size() && field_index < 3 && shift < 64;
       ++offset) {
    const uint64_t byte = static_cast<uint8_t>(reference[offset]);
    if (field_index == 2) {
      size_bytes |= (byte & 0x7f) << shift;
      shift += 7;
    }
    field_index += byte < 0x80;
  }
  return size_bytes;
}

class BlobSampler final : public TablePropertiesCollector {
 public:
  const char* Name() const override { return "KuroshioBlobSampler"; }

  Status AddUserKey(const Slice& key, const Slice& value, EntryType type, SequenceNumber, uint64_t) override {
    if (type == kEntryBlobIndex) unsampled_bytes_ += DecodeBlobSize(value);
    for (; unsampled_bytes_ >= kSampleIntervalBytes; unsampled_bytes_ -= kSampleIntervalBytes)
      samples_ += BuildSample(key);
    return Status::OK();
  }

  Status Finish(UserCollectedProperties* properties) override {
    if (!samples_.empty()) properties->emplace(kSamplesProperty, samples_);
    return Status::OK();
  }

  UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  uint64_t unsampled_bytes_ = kSampleIntervalBytes / 2;
  std::string samples_;
};

class BlobSamplerFactory final : public TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return "KuroshioBlobSamplerFactory"; }
  TablePropertiesCollector* CreateTablePropertiesCollector(Context) override { return new BlobSampler(); }
};

size_t CountSamplesBefore(const std::string& samples, const std::string& bound) {
  size_t start_index = 0, end_index = samples.size() / kSampleBytes;
  while (start_index < end_index) {
    const size_t index = start_index + (end_index - start_index) / 2;
    if (samples.compare(index * kSampleBytes, kSampleBytes, bound) < 0) {
      start_index = index + 1;
    } else {
      end_index = index;
    }
  }
  return start_index;
}

}  // namespace

extern "C" void kuroshio_add_blob_sampler(rocksdb_options_t* options) {
  options->rep.table_properties_collector_factories.push_back(std::make_shared<BlobSamplerFactory>());
}

// Like RocksDB's own estimates of sizes, it omits the tables that it cannot read.
extern "C" uint64_t kuroshio_estimate_blob_bytes(rocksdb_t* database, rocksdb_column_family_handle_t* family,
                                                 const char* start, size_t start_bytes, const char* end,
                                                 size_t end_bytes) {
  const Range range({start, start_bytes}, {end, end_bytes});
  const std::string start_sample = BuildSample(range.start), end_sample = BuildSample(range.limit);
  if (start_sample >= end_sample) return 0;
  TablePropertiesCollection tables;
  database->rep->GetPropertiesOfTablesInRange(family->rep, &range, 1, &tables).PermitUncheckedError();
  uint64_t sample_count = 0;
  for (const auto& [path, table] : tables) {
    const auto samples = table->user_collected_properties.find(kSamplesProperty);
    if (samples == table->user_collected_properties.end()) continue;
    sample_count += CountSamplesBefore(samples->second, end_sample) - CountSamplesBefore(samples->second, start_sample);
  }
  return sample_count * kSampleIntervalBytes;
}

// Returns the size of the blobs that the tables above the last level refer to, or 0 if a table cannot be read.
extern "C" uint64_t kuroshio_estimate_upper_blob_bytes(rocksdb_t* database, rocksdb_column_family_handle_t* family) {
  std::vector<std::unique_ptr<TablePropertiesCollection>> levels;
  if (!database->rep->GetPropertiesOfTablesByLevel(family->rep, &levels).ok()) return 0;
  uint64_t sample_count = 0;
  for (size_t level = 0; level + 1 < levels.size(); ++level) {
    for (const auto& [path, table] : *levels[level]) {
      const auto samples = table->user_collected_properties.find(kSamplesProperty);
      if (samples != table->user_collected_properties.end()) sample_count += samples->second.size() / kSampleBytes;
    }
  }
  return sample_count * kSampleIntervalBytes;
}

// Stores up to `capacity` files in `files`, oldest first, and returns the number of all files.
extern "C" size_t kuroshio_list_blob_files(rocksdb_t* database, rocksdb_column_family_handle_t* family, BlobFile* files,
                                           size_t capacity) {
  ColumnFamilyMetaData metadata;
  database->rep->GetColumnFamilyMetaData(family->rep, &metadata);
  for (size_t index = 0; index < std::min(capacity, metadata.blob_files.size()); ++index) {
    const BlobMetaData& file = metadata.blob_files[index];
    files[index] = {file.blob_file_number, file.total_blob_bytes, file.garbage_blob_bytes};
  }
  return metadata.blob_files.size();
}

// Compacts all tables of `family`, and moves the live blobs of the oldest `file_fraction` of its blob files to new
// ones. After a failure other than a full disk, RocksDB refuses writes, which report it.
extern "C" void kuroshio_rewrite_blob_files(rocksdb_t* database, rocksdb_column_family_handle_t* family,
                                            double file_fraction) {
  CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = BottommostLevelCompaction::kForceOptimized;
  options.blob_garbage_collection_policy = BlobGarbageCollectionPolicy::kForce;
  options.blob_garbage_collection_age_cutoff = file_fraction;
  database->rep->CompactRange(options, family->rep, nullptr, nullptr).PermitUncheckedError();
}
