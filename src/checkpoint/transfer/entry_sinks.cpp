#include "checkpoint/transfer/entry_sinks.hpp"

#include <fmt/format.h>

#include "checkpoint/upload.hpp"

namespace halo {
namespace {

class NodesSink final : public EntrySink {
 public:
  NodesSink(Calls& calls, const Shard& copy, const Replicas& targets, Done done)
      : upload_(calls, copy.name, copy.bytes, targets, {.window_slices = calls.settings().window_slices},
                [done = std::move(done)](const Upload::Result& result) {
                  const Shard& shard = result.shard;
                  if (!shard.replicas.empty()) return done("", shard.replicas);
                  done(fmt::format("no node has taken {}: {}", shard.name, result.reason), {});
                }) {}

  void add(StoredEntry entry, std::function<void()> taken) override {
    upload_.add(std::move(entry), std::move(taken));
  }
  void finish() override { upload_.finish(); }

 private:
  Upload upload_;
};

/// Fills one buffer while another is written. All writes but the last are whole pages, which lets them go
/// past the page cache.
class DraftSink final : public StoreOperationOf<EntrySink> {
 public:
  DraftSink(Calls& calls, SharedFiles& files, std::string draft, Done done)
      : StoreOperationOf(calls),
        files_(files),
        draft_(std::move(draft)),
        done_(std::move(done)),
        write_bytes_(std::bit_ceil(calls.settings().window_slices * calls.settings().slice_bytes / 2)) {}

  void add(StoredEntry entry, std::function<void()> taken) override {
    index_.entries.push_back(entry.entry);
    buffer_.reserve(2 * write_bytes_);
    buffer_.append(entry.bytes);
    waiting_.push_back(std::move(taken));
    pump();
  }

  void finish() override {
    buffer_.append(index_.serialise());
    is_finishing_ = true;
    pump();
  }

 private:
  void pump() {
    if (!is_writing_ && (is_finishing_ || buffer_.size() >= write_bytes_)) write();
    if (buffer_.size() >= write_bytes_) return;
    for (std::function<void()>& taken : std::exchange(waiting_, {})) tell(std::move(taken));
  }

  void write() {
    is_writing_ = true;
    if (buffer_.empty()) return files_.sync(draft_, unless_failed([this] { end(""); }));
    const size_t count = is_finishing_ ? buffer_.size() : buffer_.size() / write_bytes_ * write_bytes_;
    Bytes front = std::exchange(buffer_, Bytes(ByteView(buffer_).subspan(count)));
    front.resize(count);
    files_.append(draft_, std::exchange(offset_, offset_ + count), std::move(front), unless_failed([this] {
                    is_writing_ = false;
                    pump();
                  }));
  }

  SharedFiles::Done unless_failed(std::function<void()> next) {
    return lifetime_.guard([this, next = std::move(next)](std::error_code error) {
      error ? end(fmt::format("cannot write {}: {}", draft_, error.message())) : next();
    });
  }

  void end(std::string failure) { tell(done_, std::move(failure), std::vector<std::string>()); }

  SharedFiles& files_;
  const std::string draft_;
  const Done done_;
  const size_t write_bytes_;
  ShardIndex index_;
  Bytes buffer_;
  std::vector<std::function<void()>> waiting_;
  uint64_t offset_ = 0;
  bool is_writing_ = false, is_finishing_ = false;
};

}  // namespace

std::unique_ptr<EntrySink> write_to_nodes(Calls& calls, const Shard& copy, const Replicas& targets,
                                          EntrySink::Done done) {
  return std::make_unique<NodesSink>(calls, copy, targets, std::move(done));
}

std::unique_ptr<EntrySink> write_to_draft(Calls& calls, SharedFiles& files, std::string draft,
                                          EntrySink::Done done) {
  return std::make_unique<DraftSink>(calls, files, std::move(draft), std::move(done));
}

}  // namespace halo
