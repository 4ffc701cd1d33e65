// Reports each row of a new table file, with its offset, to `hot_rows.rs`. The C API has no such extension point.

#include <cstdint>
#include <memory>

#include "rocksdb/options.h"
#include "rocksdb/table_properties.h"

// The handle of the C API, as `db/c.cc` defines it.
struct rocksdb_options_t {
  rocksdb::Options rep;
};

using RowCallback = void (*)(const char* key, size_t key_bytes, uint64_t offset);

namespace {

using namespace rocksdb;

// It adds no property to the file.
class RowObserver final : public TablePropertiesCollector {
 public:
  explicit RowObserver(RowCallback handle_written_row) : handle_written_row_(handle_written_row) {}

  const char* Name() const override { return "KuroshioRowObserver"; }

  Status AddUserKey(const Slice& key, const Slice&, EntryType, SequenceNumber, uint64_t file_size) override {
    handle_written_row_(key.data(), key.size(), file_size);
    return Status::OK();
  }

  Status Finish(UserCollectedProperties*) override { return Status::OK(); }
  UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  const RowCallback handle_written_row_;
};

class RowObserverFactory final : public TablePropertiesCollectorFactory {
 public:
  explicit RowObserverFactory(RowCallback handle_written_row) : handle_written_row_(handle_written_row) {}

  const char* Name() const override { return "KuroshioRowObserverFactory"; }

  TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new RowObserver(handle_written_row_);
  }

 private:
  const RowCallback handle_written_row_;
};

}  // namespace

extern "C" void kuroshio_observe_written_rows(rocksdb_options_t* options, RowCallback handle_written_row) {
  options->rep.table_properties_collector_factories.push_back(std::make_shared<RowObserverFactory>(handle_written_row));
}
