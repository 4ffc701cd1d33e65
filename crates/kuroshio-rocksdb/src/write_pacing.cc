// A RocksDB rate limiter that passes the writes of flushes and compactions to `write_pacing.rs`. The C API can only
// create limiters with a fixed maximum.

#include <cstdint>
#include <memory>

#include "rocksdb/options.h"
#include "rocksdb/rate_limiter.h"

// The handle of the C API, as `db/c.cc` defines it.
struct rocksdb_options_t {
  rocksdb::Options rep;
};

struct PacingCallbacks {
  const void* pacers;
  void (*wait_for_turn)(const void* pacers, bool is_flush, size_t size_bytes);
  void (*release_pacers)(const void* pacers);
  size_t max_write_bytes;
};

namespace {

using namespace rocksdb;

class PacingLimiter final : public RateLimiter {
 public:
  explicit PacingLimiter(PacingCallbacks callbacks) : callbacks_(callbacks) {}
  ~PacingLimiter() override { callbacks_.release_pacers(callbacks_.pacers); }

  using RateLimiter::Request;
  void Request(int64_t size_bytes, Env::IOPriority priority, Statistics*) override {
    // While foreground writes are delayed or stopped, flushes and compactions have the priority `IO_USER`.
    if (priority == Env::IO_USER) return;
    callbacks_.wait_for_turn(callbacks_.pacers, priority == Env::IO_HIGH, static_cast<size_t>(size_bytes));
  }

  int64_t GetSingleBurstBytes() const override { return static_cast<int64_t>(callbacks_.max_write_bytes); }

  // There is no fixed rate. For 0, RocksDB keeps its default `delayed_write_rate`.
  int64_t GetBytesPerSecond() const override { return 0; }
  // RocksDB itself calls none of these.
  void SetBytesPerSecond(int64_t) override {}
  int64_t GetTotalBytesThrough(Env::IOPriority) const override { return 0; }
  int64_t GetTotalRequests(Env::IOPriority) const override { return 0; }

 private:
  const PacingCallbacks callbacks_;
};

}  // namespace

extern "C" void kuroshio_set_rate_limiter(rocksdb_options_t* options, PacingCallbacks callbacks) {
  options->rep.rate_limiter = std::make_shared<PacingLimiter>(callbacks);
}
