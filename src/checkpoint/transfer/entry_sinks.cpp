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

/// Has one operation under way on its draft, and after a failure begins no other.
class DraftSink : public StoreOperationOf<EntrySink> {
 protected:
  DraftSink(Calls& calls, SharedFiles& files, std::string draft, Done done)
      : StoreOperationOf(calls), files_(files), draft_(std::move(draft)), done_(std::move(done)) {}

  SharedFiles::Done unless_failed(std::function<void()> next) {
    return lifetime_.guard(
        [this, next = std::move(next)](std::error_code error) { error ? fail(error.message()) : next(); });
  }
  void fail(const std::string& reason) { end(fmt::format("cannot write {}: {}", draft_, reason)); }
  void sync_and_end() {
    files_.sync(draft_, unless_failed([this] { end(""); }));
  }

  SharedFiles& files_;
  const std::string draft_;

 private:
  void end(std::string failure) { tell(done_, std::move(failure), std::vector<std::string>()); }

  const Done done_;
};

/// Fills one buffer while another is written. All writes but the last are whole pages, which lets them go
/// past the page cache.
class ShardSink final : public DraftSink {
 public:
  ShardSink(Calls& calls, SharedFiles& files, std::string draft, Done done)
      : DraftSink(calls, files, std::move(draft), std::move(done)),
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
    if (buffer_.empty()) return sync_and_end();
    const size_t count = is_finishing_ ? buffer_.size() : buffer_.size() / write_bytes_ * write_bytes_;
    Bytes front = std::exchange(buffer_, Bytes(ByteView(buffer_).subspan(count)));
    front.resize(count);
    files_.append(draft_, std::exchange(offset_, offset_ + count), std::move(front), unless_failed([this] {
                    is_writing_ = false;
                    pump();
                  }));
  }

  const size_t write_bytes_;
  ShardIndex index_;
  Bytes buffer_;
  std::vector<std::function<void()>> waiting_;
  uint64_t offset_ = 0;
  bool is_writing_ = false, is_finishing_ = false;
};

class ConvertingSink final : public DraftSink {
 public:
  ConvertingSink(Calls& calls, SharedFiles& files, std::string draft,
                 std::shared_ptr<ChunkConverter> converter, Done done)
      : DraftSink(calls, files, std::move(draft), std::move(done)), converter_(std::move(converter)) {
    steps_.push_back({std::bind_front(&ChunkConverter::begin, converter_), [] {}});
    // Appending nothing fails unless the draft is empty.
    files_.append(draft_, 0, {}, unless_failed([this] { run_first(); }));
  }

  /// Closing an unfinished file may block.
  ~ConvertingSink() override {
    steps_.clear();
    files_.work_on(
        draft_, [converter = std::move(converter_)](const std::string&) {}, [](const std::string&) {});
  }

  void add(StoredEntry entry, std::function<void()> taken) override {
    auto work = [converter = converter_, entry = std::move(entry)](const std::string&) mutable {
      converter->add(to_plain(std::move(entry.bytes), entry.entry.plain_bytes));
    };
    queue({std::move(work), std::move(taken)});
  }

  void finish() override {
    queue(
        {[converter = converter_](const std::string&) { converter->finish(); }, [this] { sync_and_end(); }});
  }

 private:
  struct Step {
    std::function<void(const std::string& path)> work;
    std::function<void()> then;
  };

  void queue(Step step) {
    steps_.push_back(std::move(step));
    if (steps_.size() == 1) run_first();
  }

  void run_first() {
    files_.work_on(draft_, std::move(steps_.front().work),
                   lifetime_.guard([this](const std::string& failure) {
                     if (!failure.empty()) return fail(failure);
                     tell(std::move(steps_.front().then));
                     steps_.pop_front();
                     if (!steps_.empty()) run_first();
                   }));
  }

  std::shared_ptr<ChunkConverter> converter_;
  std::deque<Step> steps_;  ///< the first is under way
};

}  // namespace

std::unique_ptr<EntrySink> write_to_nodes(Calls& calls, const Shard& copy, const Replicas& targets,
                                          EntrySink::Done done) {
  return std::make_unique<NodesSink>(calls, copy, targets, std::move(done));
}

std::unique_ptr<EntrySink> write_to_draft(Calls& calls, SharedFiles& files, std::string draft,
                                          EntrySink::Done done) {
  return std::make_unique<ShardSink>(calls, files, std::move(draft), std::move(done));
}

std::unique_ptr<EntrySink> convert_to_draft(Calls& calls, SharedFiles& files, std::string draft,
                                            std::shared_ptr<ChunkConverter> converter, EntrySink::Done done) {
  return std::make_unique<ConvertingSink>(calls, files, std::move(draft), std::move(converter),
                                          std::move(done));
}

}  // namespace halo
