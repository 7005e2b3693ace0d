#include "checkpoint/server/local_store.hpp"

#include <spdlog/spdlog.h>

#include "base/checksum.hpp"

namespace halo {
namespace {

using checkpoint_wire::Read;
using checkpoint_wire::Reply;

/// A small read costs a disk as much as one of this size.
constexpr uint64_t least_bytes_charged = 64 << 10;
constexpr uint64_t bytes_in_one_read = 1 << 20;

/// REFUSED is for errors that tell of the process and not of the file, so that a reader may try again.
Reply::Status status_of(std::error_code error) {
  using enum std::errc;
  if (error == no_such_file_or_directory) return Reply::MISSING;
  const bool passes = error == too_many_files_open || error == too_many_files_open_in_system ||
                      error == not_enough_memory || error == resource_unavailable_try_again;
  return passes ? Reply::REFUSED : Reply::DAMAGED;
}

/// Calls `done` when it has itself been called `count` times.
std::function<void()> after_calls(size_t count, std::function<void()> done) {
  return [left = std::make_shared<size_t>(count), done = std::move(done)] {
    if (--*left == 0) done();
  };
}

/// Erases a file's name, or the names of all files in a folder.
void erase_below(auto& names, const std::string& path) {
  names.erase(path);
  names.erase(names.lower_bound(path + '/'), names.upper_bound(path + "/~"));
}

struct Served {
  Reply reply = checkpoint_wire::reply_of(Reply::DONE);
  Bytes payload;

  void add_item(size_t stored_bytes, size_t plain_bytes) {
    Reply::Item& item = *reply.add_items();
    item.set_stored_bytes(static_cast<uint32_t>(stored_bytes));
    item.set_plain_bytes(static_cast<uint32_t>(plain_bytes));
  }
};

Bytes wanted_part(const World& world, const ChunkView& chunk, const Read& read, const Read::Entry& entry) {
  return read.has_thinning() ? thin(world, chunk, from_wire(read.thinning()))
                             : clip(world, chunk, from_wire(entry.clip()));
}

/// Checks the entries, and makes of them what was asked for. Throws Corrupt.
Served serve(const Read& read, Bytes stored, const Model* model) {
  if (read.want() == Read::UNCHECKED) return {.payload = std::move(stored)};
  Served served;
  Digest digest;
  const bool digesting = model != nullptr && read.want() == Read::DIGEST;
  const auto clipping = [&](const Read::Entry& entry) {
    return model != nullptr && (entry.has_clip() || read.has_thinning());
  };
  const bool as_stored = read.want() != Read::NOTHING && !digesting &&
                         std::none_of(read.entries().begin(), read.entries().end(), clipping);
  Reader in(stored);
  for (const Read::Entry& entry : read.entries()) {
    const ByteView bytes = in.take(entry.stored_bytes());
    if (checksum(bytes) != entry.checksum()) throw Corrupt("an entry is damaged");
    if (read.want() == Read::NOTHING) {
      served.add_item(0, 0);
    } else if (digesting || clipping(entry)) {
      const Bytes plain = to_plain(Bytes(bytes), entry.plain_bytes());
      const ChunkView chunk = unpack(model->world, plain);
      Bytes part = digesting ? Bytes() : wanted_part(model->world, chunk, read, entry);
      if (digesting) digest += digest_of(model->world, chunk);
      if (digesting) served.reply.set_agents(served.reply.agents() + chunk.agents());
      const size_t plain_bytes = part.size();
      // Thinned chunks all go to one client, whose link is the limit. Clipped ones go from node to node.
      if (read.has_thinning() && !part.empty())
        part = compress_chunk(model->world, unpack(model->world, part)).bytes;
      served.add_item(part.size(), plain_bytes);
      served.payload.append(part);
    } else {
      served.add_item(entry.stored_bytes(), entry.plain_bytes());
      if (!as_stored) served.payload.append(bytes);
    }
  }
  if (as_stored) served.payload = std::move(stored);
  *served.reply.mutable_digest() = checkpoint_wire::to_wire(digest);
  return served;
}

}  // namespace

struct LocalStore::FullRead {
  std::string name;
  Pace pace;
  IndexDone done;
  ShardIndex index{};
  size_t next_entry = 0;
  uint64_t next_offset = 0;
};

LocalStore::LocalStore(Calls& calls, Disk& disk) : calls_(calls), disk_(disk) {
  inventory([](const std::vector<Shard>&) {});
}

void LocalStore::examine(const std::string& name, std::function<void(Reply::Status, const Shard&)> done) {
  const auto fail = [=, this](Reply::Status status) { done(report(name, status).status(), {}); };
  const auto listed = [=, this](std::error_code error, const std::vector<Disk::Entry>& files) {
    const auto file = std::ranges::find(files, name, &Disk::Entry::path);
    if (file == files.end()) return fail(error ? Reply::REFUSED : Reply::MISSING);
    const auto tell = [=, this](Reply::Status status, const ShardIndex& index) {
      status == Reply::DONE ? done(status, describe(name, index)) : fail(status);
    };
    holds(name) ? read_in_full(name, file->bytes, Pace::full, tell) : load_index(name, file->bytes, tell);
  };
  // There is seldom such a file, and then the folder need not be listed to learn its length.
  disk_.read(name, 0, 1, from_disk([=, this](std::error_code error, const Bytes&) {
               if (error) return fail(note_failed_read(error));
               disk_.list(name.substr(0, name.rfind('/')), from_disk(listed));
             }));
}

void LocalStore::copy_from_neighbour(const Shard& shard, std::function<void(bool)> done, size_t skipped) {
  // A damaged copy of its own may still have parts that no other has.
  if (disk_.medium() != Medium::shared || lengths_.contains(shard.name)) return done(false);
  const auto copied = [=, this](std::error_code error) {
    if (error) return done(false);
    adopt({shard.name, shard.bytes}, shard.index_checksum, done,
          [=, this] { copy_from_neighbour(shard, done, skipped + 1); });
  };
  disk_.copy_from_neighbour(shard.name, skipped, from_disk(copied));
}

void LocalStore::copy_manifest_from_neighbour(const SaveId& state, std::function<void(bool)> done,
                                              size_t skipped) {
  const auto is_wanted = [state](const std::string& name) {
    return is_manifest(name) && id_in_name(name) == state;
  };
  for (const auto& [name, bytes] : lengths_) {
    if (is_wanted(name)) return done(holds(name));
  }
  if (disk_.medium() != Medium::shared) return done(false);
  const auto listed = from_disk([=, this](std::error_code, const std::vector<Disk::Entry>& files) {
    const auto file = std::ranges::find_if(files, is_wanted, &Disk::Entry::path);
    if (file == files.end()) return done(false);
    adopt(*file, std::nullopt, done, [=, this] { copy_manifest_from_neighbour(state, done, skipped + 1); });
  });
  disk_.copy_from_neighbour(name_prefix(state) + "*.manifest", skipped,
                            from_disk([=, this](std::error_code error) {
                              error ? done(false) : disk_.list(run_folder(state.run), listed);
                            }));
}

/// Holds a file that has just been copied from a neighbour if all of it is sound, and else removes it.
void LocalStore::adopt(const Disk::Entry& file, std::optional<uint32_t> index_checksum,
                       std::function<void(bool)> done, std::function<void()> try_next) {
  read_in_full(file.path, file.bytes, Pace::full, [=, this](Reply::Status status, const ShardIndex& index) {
    if (status != Reply::DONE || (index_checksum && index.index_checksum() != index_checksum))
      return remove({file.path}, try_next);
    add(describe(file.path, index));
    done(true);
  });
}

void LocalStore::add(const Shard& shard) {
  files_.insert(shard.name);
  lengths_[shard.name] = shard.bytes;
  whole_[shard.name] = shard;
  suspects_.erase(shard.name);
  damaged_.erase(shard.name);
}

void LocalStore::read_index(const std::string& name, const checkpoint_wire::ReadIndex& read,
                            Calls::Answer answer) {
  load_index(name, read.bytes(), [=, this](Reply::Status status, const ShardIndex& index) {
    if (status != Reply::DONE) return answer(report(name, status), {});
    if (index.index_checksum() != read.index_checksum()) return answer(reply_of(Reply::MISSING), {});
    answer(reply_of(Reply::DONE), index.serialise());
  });
}

void LocalStore::read(const std::string& name, Read read, ModelPtr model, Calls::Answer answer) {
  uint64_t stored_bytes = 0, plain_bytes = 0;
  for (const Read::Entry& entry : read.entries()) {
    stored_bytes += entry.stored_bytes();
    plain_bytes += entry.plain_bytes();
  }
  if (stored_bytes > most_stored_bytes(plain_bytes) || plain_bytes > max_blob_bytes) {
    return answer(reply_of(Reply::REFUSED, "is asked for too much"), {});
  }
  const auto respond = lifetime_.guard([this, name, answer](std::optional<Served> served) {
    if (--computing_ == 0) showing_progress_.cancel();
    if (!served) return answer(report(name, Reply::DAMAGED), {});
    answer(std::move(served->reply), std::move(served->payload));
  });
  disk_.read(name, read.offset(), stored_bytes, from_disk([=, this](std::error_code error, Bytes stored) {
               if (error) return answer(report(name, note_failed_read(error)), {});
               fails_reads_ = false;
               if (computing_++ == 0) show_progress_while_computing();
               in_background(
                   calls_, plain_bytes,
                   [read, model, stored = std::move(stored)]() mutable {
                     return serve(read, std::move(stored), model.get());
                   },
                   respond);
             }));
}

/// Unlike a disk, the background thread always gets to its work, however long its queue is.
void LocalStore::show_progress_while_computing() {
  calls_.loop().after(calls_.settings().patience / 4, showing_progress_.guard([this] {
    calls_.show_progress();
    hang_watch_.progressed();
    show_progress_while_computing();
  }));
}

/// Every reading of a copy begins here, so each tells what the medium has, and not what it once had.
void LocalStore::load_index(const std::string& name, uint64_t file_bytes, IndexDone done) {
  disk_.drop_from_cache(name);
  const auto parse = from_disk([this, name, done](std::error_code error, const Bytes& tail) {
    if (error) return done(note_failed_read(error), {});
    ShardIndex index;
    try {
      index = ShardIndex::parse(tail);
    } catch (const Corrupt&) {
      return done(Reply::DAMAGED, {});
    }
    // Another shard has been put in the copy's place. The next scan lists it as what it is.
    if (holds(name) && whole_.at(name).index_checksum != index.index_checksum()) whole_.erase(name);
    done(Reply::DONE, std::move(index));
  });
  const size_t last = std::min<uint64_t>(file_bytes, ShardIndex::trailer_bytes);
  disk_.read(name, file_bytes - last, last, from_disk([=, this](std::error_code error, const Bytes& trailer) {
               if (error) return done(note_failed_read(error), {});
               size_t tail_bytes = 0;
               try {
                 tail_bytes = ShardIndex::tail_bytes(trailer, file_bytes);
               } catch (const Corrupt&) {
                 return done(Reply::DAMAGED, {});
               }
               disk_.read(name, file_bytes - tail_bytes, tail_bytes, parse);
             }));
}

void LocalStore::read_in_full(const std::string& name, uint64_t file_bytes, Pace pace, IndexDone done) {
  const auto reading = std::make_shared<FullRead>(FullRead{name, pace, std::move(done)});
  load_index(name, file_bytes, [this, reading](Reply::Status status, ShardIndex index) {
    if (status != Reply::DONE) return reading->done(report(reading->name, status).status(), {});
    reading->index = std::move(index);
    read_on(reading);
  });
}

void LocalStore::read_on(const std::shared_ptr<FullRead>& reading) {
  const std::vector<IndexEntry>& entries = reading->index.entries;
  if (reading->next_entry == entries.size()) return reading->done(Reply::DONE, std::move(reading->index));
  Read part;
  part.set_want(Read::NOTHING);
  part.set_offset(reading->next_offset);
  for (uint64_t plain_bytes = 0; reading->next_entry < entries.size(); ++reading->next_entry) {
    const IndexEntry& entry = entries[reading->next_entry];
    plain_bytes += entry.plain_bytes;
    if (plain_bytes > bytes_in_one_read && !part.entries().empty()) break;
    Read::Entry& asked = *part.add_entries();
    asked.set_stored_bytes(entry.stored_bytes);
    asked.set_plain_bytes(entry.plain_bytes);
    asked.set_checksum(entry.checksum);
    reading->next_offset += entry.stored_bytes;
  }
  const auto charged =
      static_cast<double>(std::max(reading->next_offset - part.offset(), least_bytes_charged));
  const std::chrono::duration<double> pause(
      reading->pace == Pace::scrubbing ? charged / calls_.settings().scrub_bytes_per_second : 0);
  read(reading->name, std::move(part), nullptr, [=, this](const Reply& reply, const Bytes&) {
    calls_.loop().after(duration_cast<Duration>(pause), lifetime_.guard([=, this, status = reply.status()] {
      status == Reply::DONE ? read_on(reading) : reading->done(status, {});
    }));
  });
}

void LocalStore::check(const std::string& name, Pace pace, std::function<void()> done) {
  if (!lengths_.contains(name)) return calls_.loop().after({}, lifetime_.guard(std::move(done)));
  const bool was_held = holds(name);
  read_in_full(name, was_held ? whole_.at(name).bytes : lengths_.at(name), pace,
               [=, this](Reply::Status status, const ShardIndex& index) {
                 status == Reply::DONE && !was_held ? sync_and_add(describe(name, index), done) : done();
               });
}

/// One at a time, which bounds the memory.
void LocalStore::check_each(std::vector<std::string> names, std::function<void()> done) {
  if (names.empty()) return done();
  const std::string name = std::move(names.back());
  names.pop_back();
  check(name, Pace::full, [this, names = std::move(names), done = std::move(done)]() mutable {
    check_each(std::move(names), std::move(done));
  });
}

void LocalStore::inventory(CheckpointStore::Done<std::vector<Shard>> done) {
  hang_watch_.began();
  suspects_.when_loaded([this, done = std::move(done)] { scan(done); });
}

void LocalStore::scan(CheckpointStore::Done<std::vector<Shard>> done) {
  const auto listed = [this, done = std::move(done)](std::error_code error,
                                                     const std::vector<Disk::Entry>& files) {
    if (error) note_listing(error);
    // Disk operations keep their order, so whatever is known to be whole was there to be listed.
    std::erase_if(whole_, [&](const auto& known) {
      const auto file = std::ranges::lower_bound(files, known.first, {}, &Disk::Entry::path);
      return file == files.end() || file->path != known.first || file->bytes < known.second.bytes;
    });
    const auto seen = after_calls(files.size() + 1, [this, error, done] {
      if (!error) suspects_.complete([this](const std::string& name) { return files_.contains(name); });
      note_listing(error);
      hang_watch_.ended();
      done(held());
    });
    std::vector<std::string> to_check;
    for (const Disk::Entry& file : files) {
      const bool is_shard = id_in_name(file.path).has_value();
      if (is_shard) files_.insert(file.path);
      if (is_shard) lengths_[file.path] = file.bytes;
      if (!is_shard || holds(file.path) || damaged_.contains(file.path)) {
        seen();
      } else if (suspects_.is_suspect(file.path)) {
        to_check.push_back(file.path);
        seen();
      } else {
        recognise(file, seen);
      }
    }
    check_each(std::move(to_check), seen);
  };
  disk_.list(std::string(checkpoint_store_folder), from_disk(listed));
}

void LocalStore::note_listing(std::error_code error) {
  if (std::exchange(listing_error_, error) != error && error)
    spdlog::warn("this node cannot list all of its folder {}: {}", checkpoint_store_folder, error.message());
}

std::string LocalStore::doubt() const {
  if (listing_error_)
    return fmt::format("listing its folder {} fails: {}", checkpoint_store_folder, listing_error_.message());
  for (const std::string& name : suspects()) {
    if (!damaged_.contains(name)) return "it lacked the file handles or the memory to read " + name;
  }
  return "";
}

std::vector<Shard> LocalStore::held() const {
  std::vector<Shard> shards;
  if (hangs()) return shards;
  for (const auto& [name, shard] : whole_) shards.push_back(shard);
  return shards;
}

uint64_t LocalStore::bytes_of(const SaveId& save) const {
  const std::string prefix = name_prefix(save);
  uint64_t bytes = 0;
  for (auto file = whole_.lower_bound(prefix); file != whole_.end() && file->first.starts_with(prefix);
       ++file)
    bytes += file->second.bytes;
  return bytes;
}

std::vector<std::string> LocalStore::suspects() const {
  std::vector<std::string> names;
  for (const std::string& name : suspects_.names()) {
    if (lengths_.contains(name)) names.push_back(name);
  }
  return names;
}

std::vector<std::string> LocalStore::held_or_suspect() const {
  std::vector<std::string> names = suspects();
  for (const Shard& shard : held()) names.push_back(shard.name);
  return names;
}

/// Holds a file that is not suspect if it ends in a sound index.
void LocalStore::recognise(const Disk::Entry& file, std::function<void()> done) {
  load_index(file.path, file.bytes,
             [this, name = file.path, done](Reply::Status status, const ShardIndex& index) {
               // Meanwhile the copy may have been replaced, or have failed another read.
               if (holds(name) || suspects_.is_suspect(name)) return done();
               if (status == Reply::DONE) return sync_and_add(describe(name, index), done);
               report(name, status);
               done();
             });
}

/// An earlier process may have died before it had synced the folder. The copy is not added if it becomes
/// suspect meanwhile.
void LocalStore::sync_and_add(const Shard& shard, std::function<void()> done) {
  const bool was_suspect = suspects_.is_suspect(shard.name);
  disk_.sync(
      shard.name, from_disk([this, shard, was_suspect, done = std::move(done)](std::error_code error) {
        if (error && !holds(shard.name)) report(shard.name, status_of(error));
        if (!error && files_.contains(shard.name) && (was_suspect || !suspects_.is_suspect(shard.name))) {
          if (damaged_.contains(shard.name))
            spdlog::info("this node's copy of {} can be read again", shard.name);
          add(shard);
        }
        done();
      }));
}

void LocalStore::remove_if(uint64_t run, const std::function<bool(const std::string&)>& unwanted,
                           std::function<void()> done) {
  const std::string folder = run_folder(run);
  std::vector<std::string> paths;
  for (auto file = files_.lower_bound(folder); file != files_.end() && file->starts_with(folder); ++file) {
    if (unwanted(*file)) paths.push_back(*file);
  }
  remove(paths, std::move(done));
}

void LocalStore::remove_runs(const std::function<bool(uint64_t)>& unwanted, std::function<void()> done) {
  std::vector<std::string> folders;
  for (auto file = files_.begin(); file != files_.end();) {
    const std::string folder = file->substr(0, file->rfind('/'));
    if (unwanted(id_in_name(*file)->run)) folders.push_back(folder);
    file = files_.upper_bound(folder + "/~");
  }
  remove(folders, std::move(done));
}

void LocalStore::remove(const std::vector<std::string>& paths, std::function<void()> done) {
  const auto removed = after_calls(paths.size() + 1, std::move(done));
  for (const std::string& path : paths) {
    erase_below(files_, path);
    erase_below(lengths_, path);
    disk_.remove(path, from_disk([this, path, removed](std::error_code) {
                   erase_below(whole_, path);
                   erase_below(damaged_, path);
                   removed();
                 }));
  }
  calls_.loop().after({}, lifetime_.guard(removed));
}

Shard LocalStore::describe(const std::string& name, const ShardIndex& index) const {
  return {name, index.file_bytes(), index.index_checksum(), index.box(), {calls_.settings().name}};
}

Reply::Status LocalStore::note_failed_read(std::error_code error) {
  fails_reads_ |= error == std::errc::io_error;
  return status_of(error);
}

Reply LocalStore::report(const std::string& name, Reply::Status fault) {
  if (fault == Reply::DAMAGED && damaged_.insert(name).second)
    spdlog::warn("this node's copy of {} is damaged, or may not be read", name);
  if (fault != Reply::MISSING) suspects_.add(name);
  if (fault == Reply::MISSING) lengths_.erase(name);
  whole_.erase(name);
  return reply_of(fault, "cannot read its copy");
}

}  // namespace halo
