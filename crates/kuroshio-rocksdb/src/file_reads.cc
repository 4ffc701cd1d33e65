// A RocksDB environment that passes the reads of table and blob files to `file_reads.rs`, and reports the syncs of
// manifests to `manifest.rs` and finished table files to `hot_rows.rs`. It also keeps a full disk from failing the
// database. The C API has no such extension point.

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <system_error>

#include "rocksdb/env.h"
#include "rocksdb/file_system.h"

// The handle of the C API, as `db/c.cc` defines it.
struct rocksdb_env_t {
  rocksdb::Env* rep;
  bool is_default;
};

struct FileCallbacks {
  void (*handle_open)();
  // Returns the number of bytes, or a negated error number.
  ssize_t (*read_file)(int descriptor, char* buffer, size_t size_bytes, uint64_t offset, bool is_sequential);
  void (*read_ahead)(int descriptor, size_t size_bytes, uint64_t offset);
  // Returns 0 or an error number.
  int (*handle_manifest_sync)(const char* path);
  void (*handle_table_close)(const char* path);
  // Blocks, and returns whether to repeat the write that failed with `error`.
  bool (*wait_for_space)(const char* error);
};

namespace {

using namespace rocksdb;

IOStatus ConvertError(const char* action, const std::string& path, int error_number) {
  const std::string context = action + path, cause = std::generic_category().message(error_number);
  return error_number == ENOENT ? IOStatus::PathNotFound(context, cause) : IOStatus::IOError(context, cause);
}

class TableFile final : public FSRandomAccessFile {
 public:
  TableFile(std::string path, int descriptor, FileCallbacks callbacks)
      : path_(std::move(path)), descriptor_(descriptor), callbacks_(callbacks) {}
  ~TableFile() override { close(descriptor_); }

  IOStatus Read(uint64_t offset, size_t size_bytes, const IOOptions& options, Slice* result, char* buffer,
                IODebugContext*) const override {
    const bool is_sequential = options.io_activity == Env::IOActivity::kCompaction && path_.ends_with(".blob");
    const ssize_t read_bytes = callbacks_.read_file(descriptor_, buffer, size_bytes, offset, is_sequential);
    *result = Slice(buffer, read_bytes < 0 ? 0 : read_bytes);
    // Every cache miss returns this error, so it allocates no message.
    if (read_bytes == -EAGAIN) return IOStatus::IOError();
    return read_bytes < 0 ? ConvertError("While reading ", path_, static_cast<int>(-read_bytes)) : IOStatus::OK();
  }

  IOStatus Prefetch(uint64_t offset, size_t size_bytes, const IOOptions&, IODebugContext*) override {
    callbacks_.read_ahead(descriptor_, size_bytes, offset);
    return IOStatus::OK();
  }

  void Hint(AccessPattern pattern) override {
    posix_fadvise(descriptor_, 0, 0, pattern == kRandom ? POSIX_FADV_RANDOM : POSIX_FADV_NORMAL);
  }

  IOStatus GetFileSize(uint64_t* size_bytes) override {
    struct stat status;
    if (fstat(descriptor_, &status) != 0) return ConvertError("While reading the size of ", path_, errno);
    *size_bytes = status.st_size;
    return IOStatus::OK();
  }

 private:
  const std::string path_;
  const int descriptor_;
  const FileCallbacks callbacks_;
};

template <typename Write>
IOStatus RetryOnFullDisk(const FileCallbacks& callbacks, Write write) {
  IOStatus status;
  do {
    status = write();
  } while (status.IsNoSpace() && callbacks.wait_for_space(status.ToString().c_str()));
  return status;
}

// After `NoSpace`, RocksDB refuses all writes. So the write of a flush or of a manifest waits for space, and a
// compaction is abandoned, which frees its output.
class RetryingFile final : public FSWritableFileOwnerWrapper {
 public:
  RetryingFile(std::unique_ptr<FSWritableFile> file, bool has_rows, FileCallbacks callbacks)
      : FSWritableFileOwnerWrapper(std::move(file)), has_rows_(has_rows), callbacks_(callbacks) {}

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* context) override {
    return PerformWrite(options, context, [&] {
      const uint64_t size_bytes = target()->GetFileSize(options, context);
      IOStatus status = target()->Append(data, options, context);
      if (!status.IsNoSpace()) return status;
      // It removes the part of `data` that was written, and moves the file offset back.
      IOStatus truncation_status = target()->Truncate(size_bytes, options, context);
      return truncation_status.ok() ? status : IOStatus::IOError(truncation_status.ToString());
    });
  }

  IOStatus Append(const Slice& data, const IOOptions& options, const DataVerificationInfo&,
                  IODebugContext* context) override {
    return Append(data, options, context);
  }

  IOStatus PositionedAppend(const Slice& data, uint64_t offset, const IOOptions& options,
                            IODebugContext* context) override {
    return PerformWrite(options, context, [&] { return target()->PositionedAppend(data, offset, options, context); });
  }

  IOStatus PositionedAppend(const Slice& data, uint64_t offset, const IOOptions& options, const DataVerificationInfo&,
                            IODebugContext* context) override {
    return PositionedAppend(data, offset, options, context);
  }

 private:
  template <typename Write>
  IOStatus PerformWrite(const IOOptions& options, IODebugContext* context, Write write) {
    if (!has_rows_ || options.io_activity != Env::IOActivity::kCompaction) return RetryOnFullDisk(callbacks_, write);
    IOStatus status = write();
    if (!status.IsNoSpace()) return status;
    // RocksDB removes the file only after a delay, and after every flush that began earlier.
    target()->Truncate(0, options, context).PermitUncheckedError();
    // A compaction that fails with a retryable error of another kind leaves the database writable.
    status = IOStatus::IOError(status.ToString());
    status.SetRetryable(true);
    return status;
  }

  // Whether it is a table or blob file.
  const bool has_rows_;
  const FileCallbacks callbacks_;
};

class ManifestFile final : public FSWritableFileOwnerWrapper {
 public:
  ManifestFile(std::string path, std::unique_ptr<FSWritableFile> file, FileCallbacks callbacks)
      : FSWritableFileOwnerWrapper(std::move(file)), path_(std::move(path)), callbacks_(callbacks) {}

  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return ReportSync(target()->Sync(options, context));
  }

  IOStatus Fsync(const IOOptions& options, IODebugContext* context) override {
    return ReportSync(target()->Fsync(options, context));
  }

 private:
  IOStatus ReportSync(IOStatus status) const {
    if (!status.ok()) return status;
    const int error_number = callbacks_.handle_manifest_sync(path_.c_str());
    return error_number == 0 ? status : ConvertError("While storing the synced length of ", path_, error_number);
  }

  const std::string path_;
  const FileCallbacks callbacks_;
};

class OutputTableFile final : public FSWritableFileOwnerWrapper {
 public:
  OutputTableFile(std::string path, std::unique_ptr<FSWritableFile> file, FileCallbacks callbacks)
      : FSWritableFileOwnerWrapper(std::move(file)), path_(std::move(path)), callbacks_(callbacks) {}

  IOStatus Close(const IOOptions& options, IODebugContext* context) override {
    IOStatus status = target()->Close(options, context);
    callbacks_.handle_table_close(path_.c_str());
    return status;
  }

 private:
  const std::string path_;
  const FileCallbacks callbacks_;
};

class TableFileSystem final : public FileSystemWrapper {
 public:
  explicit TableFileSystem(FileCallbacks callbacks) : FileSystemWrapper(FileSystem::Default()), callbacks_(callbacks) {}

  const char* Name() const override { return "KuroshioTableFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& options,
                               std::unique_ptr<FSRandomAccessFile>* file, IODebugContext* context) override {
    callbacks_.handle_open();
    if (options.use_direct_reads) return target()->NewRandomAccessFile(path, options, file, context);
    const int descriptor = TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (descriptor < 0) return ConvertError("While opening ", path, errno);
    *file = std::make_unique<TableFile>(path, descriptor, callbacks_);
    return IOStatus::OK();
  }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& options, std::unique_ptr<FSWritableFile>* file,
                           IODebugContext* context) override {
    const auto create_file = [&] { return target()->NewWritableFile(path, options, file, context); };
    const std::string name = path.substr(path.rfind('/') + 1);
    // The thread that measures the disk writes the options, and tolerates a failure.
    if (name.starts_with("OPTIONS-")) return create_file();
    IOStatus status = RetryOnFullDisk(callbacks_, create_file);
    if (!status.ok()) return status;
    const bool is_table = name.ends_with(".sst");
    *file = std::make_unique<RetryingFile>(std::move(*file), is_table || name.ends_with(".blob"), callbacks_);
    if (name.starts_with("MANIFEST-")) {
      *file = std::make_unique<ManifestFile>(path, std::move(*file), callbacks_);
    } else if (is_table) {
      *file = std::make_unique<OutputTableFile>(path, std::move(*file), callbacks_);
    }
    return status;
  }

 private:
  const FileCallbacks callbacks_;
};

}  // namespace

// Returns a new handle of one environment, which is never destroyed. It shares the threads of the default one.
extern "C" rocksdb_env_t* kuroshio_get_environment(FileCallbacks callbacks) {
  static Env* const environment = NewCompositeEnv(std::make_shared<TableFileSystem>(callbacks)).release();
  return new rocksdb_env_t{environment, true};
}
