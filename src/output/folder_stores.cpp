#include "output/folder_stores.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <deque>
#include <map>

#include "base/descriptor.hpp"
#include "checkpoint/shard_format.hpp"
#include "platform/real/files.hpp"

namespace halo {
namespace {

namespace fs = std::filesystem;

/// Hands messages to the others of this process.
class InProcessNetwork final : public Network {
 public:
  using Listeners = std::map<Address, Listener>;
  InProcessNetwork(Loop& loop, Listeners& listeners, Address address)
      : loop_(loop), listeners_(listeners), address_(std::move(address)) {}

  const Address& address() const override { return address_; }
  void listen(Lane, Listener listener) override { listeners_[address_] = std::move(listener); }
  void send(const Address& to, Lane, Bytes message) override {
    loop_.after({}, [this, to, message = std::move(message)]() mutable {
      listeners_.at(to).received(address_, std::move(message));
    });
  }
  size_t queued_bytes(const Address&, Lane) const override { return 0; }
  void disconnect(const Address&, Lane) override {}
  uint64_t sent_bytes(Lane) const override { return 0; }

 private:
  Loop& loop_;
  Listeners& listeners_;
  Address address_;
};

/// Refuses all changes. It lists nothing, since `has` finds the copies and its checkpoint store needs no
/// inventory.
class ReadOnlyDisk final : public Disk {
 public:
  ReadOnlyDisk(Loop& loop, fs::path folder) : loop_(loop), folder_(std::move(folder)) {}

  enum class Has : uint8_t { nothing, beginning, all };
  /// Keeps the file open if it gets a descriptor below `pin_below`.
  Has has(const Shard& shard, rlim_t pin_below) {
    Descriptor file = open_to_read(folder_ / shard.name);
    struct stat status {};
    if (!file.is_open() || fstat(file.number(), &status) != 0)
      return errno == ENOENT ? Has::nothing : Has::all;  // Reading tells what is wrong.
    if (S_ISREG(status.st_mode) && static_cast<uint64_t>(status.st_size) < shard.bytes) return Has::beginning;
    if (static_cast<rlim_t>(file.number()) < pin_below)
      pinned_[shard.name] = std::make_shared<const Descriptor>(std::move(file));
    return Has::all;
  }

  void read(const std::string& path, uint64_t offset, uint64_t count,
            std::function<void(std::error_code, Bytes)> done) override {
    const auto result = std::make_shared<std::pair<std::error_code, Bytes>>();
    const auto pinned = pinned_.contains(path) ? pinned_[path] : nullptr;
    loop_.background(
        [=, file = folder_ / path] {
          result->first = pinned ? read_into(result->second, *pinned, offset, count)
                                 : read_into(result->second, open_to_read(file), offset, count);
        },
        [result, done = std::move(done)] { done(result->first, std::move(result->second)); });
  }

  void drop_from_cache(const std::string& path) override {
    try {
      drop_cached_pages(folder_ / path);
    } catch (const std::system_error&) {
      return;  // Reading tells what is wrong.
    }
  }

  void write(const std::string&, uint64_t, std::shared_ptr<const Bytes>, Done done) override { refuse(done); }
  void sync(const std::string&, Done done) override { refuse(done); }
  void replace(const std::string&, Bytes, Done done) override { refuse(done); }
  void rename(const std::string&, const std::string&, Done done) override { refuse(done); }
  void remove(const std::string&, Done done) override { refuse(done); }
  void copy_from_neighbour(const std::string&, size_t, Done done) override { refuse(done); }
  void list(const std::string&, std::function<void(std::error_code, std::vector<Entry>)> done) override {
    loop_.after({}, [done] { done({}, {}); });
  }
  uint64_t free_bytes() const override { return 0; }

 private:
  static Descriptor open_to_read(const fs::path& path) {
    return Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }

  static std::error_code read_into(Bytes& bytes, const Descriptor& file, uint64_t offset, uint64_t count) {
    struct stat status {};
    if (!file.is_open() || fstat(file.number(), &status) != 0) return {errno, std::generic_category()};
    if (!S_ISREG(status.st_mode)) return make_error_code(std::errc::io_error);
    // What lies beyond the end of a file that is cut short is missing, and not damaged.
    if (static_cast<uint64_t>(status.st_size) < offset)
      return make_error_code(std::errc::no_such_file_or_directory);
    bytes.resize(count);
    for (size_t filled = 0; filled < bytes.size();) {
      const ssize_t got = TEMP_FAILURE_RETRY(
          pread(file.number(), &bytes[filled], bytes.size() - filled, static_cast<off_t>(offset + filled)));
      if (got < 0) return {errno, std::generic_category()};
      if (got == 0) bytes.resize(filled);
      filled += static_cast<size_t>(got);
    }
    return {};
  }

  void refuse(const Done& done) {
    loop_.after({}, [done] { done(make_error_code(std::errc::operation_not_supported)); });
  }

  Loop& loop_;
  fs::path folder_;
  std::map<std::string, std::shared_ptr<const Descriptor>> pinned_;
};

/// The others are left for reading and writing.
rlim_t pinnable_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min<rlim_t>(limit.rlim_cur / 2, 256);
}

struct FolderStore {
  FolderStore(Loop& loop, InProcessNetwork::Listeners& listeners, const fs::path& folder)
      : network(loop, listeners, folder),
        disk(loop, folder),
        checkpoint_store(loop, network, &disk, {.name = folder}) {}

  InProcessNetwork network;
  ReadOnlyDisk disk;
  CheckpointStore checkpoint_store;
};

}  // namespace

struct FolderStores::Parts {
  RealLoop loop;
  InProcessNetwork::Listeners listeners;
  InProcessNetwork network{loop, listeners, ""};
  CheckpointStore client{loop, network, nullptr, {}};
  std::deque<FolderStore> folders;
  std::map<uint64_t, std::multimap<SaveId, fs::path>> manifests;  ///< of each run that has been asked for
};

FolderStores::FolderStores(const std::vector<fs::path>& folders) : parts_(std::make_unique<Parts>()) {
  for (const fs::path& folder : folders)
    parts_->folders.emplace_back(parts_->loop, parts_->listeners, folder);
}

FolderStores::~FolderStores() = default;

RealLoop& FolderStores::loop() { return parts_->loop; }

CheckpointStore& FolderStores::client() { return parts_->client; }

ReplicasPtr FolderStores::replicas() const {
  auto replicas = std::make_shared<Replicas>();
  for (const FolderStore& folder : parts_->folders) {
    replicas->push_back({.name = folder.network.address(), .address = folder.network.address()});
  }
  return replicas;
}

std::vector<Shard> FolderStores::manifests_of(const SaveId& state) {
  const auto name_of = [&](const fs::path& file) {
    return (run_folder(state.run) / file.filename()).string();
  };
  const auto [listed, is_new] = parts_->manifests.try_emplace(state.run);
  for (size_t index = 0; is_new && index < parts_->folders.size(); ++index) {
    std::error_code unreadable;
    const fs::path folder = fs::path(parts_->folders[index].network.address()) / run_folder(state.run);
    for (const fs::directory_entry& file : fs::directory_iterator(folder, unreadable)) {
      if (const std::optional<SaveId> id = id_in_name(name_of(file)); id && is_manifest(name_of(file)))
        listed->second.emplace(*id, file);
    }
  }
  std::vector<Shard> blobs;
  for (auto [file, last] = listed->second.equal_range(state); file != last; ++file) {
    try {
      const Bytes bytes = read_at(file->second, 0, fs::file_size(file->second));
      const ByteView trailer = ByteView(bytes).last(std::min(bytes.size(), ShardIndex::trailer_bytes));
      const ShardIndex index =
          ShardIndex::parse(ByteView(bytes).last(ShardIndex::tail_bytes(trailer, bytes.size())));
      Shard blob{name_of(file->second), index.file_bytes(), index.index_checksum(), index.box()};
      locate(blob, /*pin=*/false);
      if (std::ranges::count(blobs, blob) == 0) blobs.push_back(std::move(blob));
    } catch (const std::runtime_error&) {
      continue;  // Another copy may be sound.
    }
  }
  return blobs;
}

void FolderStores::locate(Shard& shard, bool pin) {
  shard.replicas.clear();
  std::vector<std::string> beginnings;
  const rlim_t pinnable = pin ? pinnable_descriptors() : 0;
  for (FolderStore& folder : parts_->folders) {
    const ReadOnlyDisk::Has has = folder.disk.has(shard, shard.replicas.empty() ? pinnable : pinnable / 2);
    if (has == ReadOnlyDisk::Has::all) shard.replicas.push_back(folder.network.address());
    if (has == ReadOnlyDisk::Has::beginning) beginnings.push_back(folder.network.address());
  }
  // These may have what is damaged in the last whole copy.
  if (shard.replicas.size() == 1)
    shard.replicas.insert(shard.replicas.end(), beginnings.begin(), beginnings.end());
}

}  // namespace halo
