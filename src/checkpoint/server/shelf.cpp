#include "checkpoint/server/shelf.hpp"

#include <spdlog/spdlog.h>

#include "base/checksum.hpp"

namespace halo {
namespace {

using vault_wire::Read;
using vault_wire::Reply;

Reply::Status status_of(std::error_code error) {
  if (error == std::errc::no_such_file_or_directory) return Reply::MISSING;
  // Other errors, such as a lack of memory or of file handles, say nothing about the copy.
  return error == std::errc::io_error ? Reply::DAMAGED : Reply::REFUSED;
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
  Reply reply = vault_wire::reply_of(Reply::DONE);
  Bytes payload;

  void add_item(size_t stored_bytes, size_t plain_bytes) {
    Reply::Item& item = *reply.add_items();
    item.set_stored_bytes(static_cast<uint32_t>(stored_bytes));
    item.set_plain_bytes(static_cast<uint32_t>(plain_bytes));
  }
};

Bytes wanted_part(const World& world, const ParcelView& parcel, const Read& read, const Read::Entry& entry) {
  return read.has_thinning() ? thin(world, parcel, from_wire(read.thinning()))
                             : clip(world, parcel, from_wire(entry.clip()));
}

/// Checks the entries, and makes of them what was asked for. Throws Corrupt.
Served serve(const Read& read, Bytes stored, const Model* model) {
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
      const ParcelView parcel = unpack(model->world, plain);
      const Bytes part = digesting ? Bytes() : wanted_part(model->world, parcel, read, entry);
      if (digesting) digest += digest_of(model->world, parcel);
      if (digesting) served.reply.set_agents(served.reply.agents() + parcel.agents());
      served.add_item(part.size(), part.size());
      served.payload.append(part);
    } else {
      served.add_item(entry.stored_bytes(), entry.plain_bytes());
      if (!as_stored) served.payload.append(bytes);
    }
  }
  if (as_stored) served.payload = std::move(stored);
  *served.reply.mutable_digest() = vault_wire::to_wire(digest);
  return served;
}

}  // namespace

Shelf::Shelf(Calls& calls, Disk& disk) : calls_(calls), disk_(disk) {
  inventory([](const std::vector<Piece>&) {});
}

void Shelf::examine(const std::string& name, std::function<void(Reply::Status, const Piece&)> done) {
  const auto fail = [=, this](Reply::Status status) { done(report(name, status).status(), {}); };
  const auto listed = [=, this](std::error_code error, const std::vector<Disk::Entry>& files) {
    const auto file = std::ranges::find(files, name, &Disk::Entry::path);
    if (file == files.end()) return fail(error ? Reply::REFUSED : Reply::MISSING);
    load_index(name, file->bytes, [=, this](Reply::Status status, const PieceIndex& index) {
      status == Reply::DONE ? done(status, describe(name, index)) : fail(status);
    });
  };
  // There is seldom such a file, and then the folder need not be listed to learn its length.
  disk_.read(name, 0, 1, from_disk([=, this](std::error_code error, const Bytes&) {
               if (error) return fail(status_of(error));
               disk_.list(name.substr(0, name.rfind('/')), from_disk(listed));
             }));
}

void Shelf::add(const Piece& piece) {
  files_.insert(piece.name);
  whole_[piece.name] = piece;
  damaged_.erase(piece.name);
}

void Shelf::read_index(const std::string& name, const vault_wire::ReadIndex& read, Calls::Answer answer) {
  load_index(name, read.bytes(), [=, this](Reply::Status status, const PieceIndex& index) {
    if (status != Reply::DONE) return answer(report(name, status), {});
    if (index.seal() != read.seal()) return answer(reply_of(Reply::MISSING), {});
    answer(reply_of(Reply::DONE), index.serialise());
  });
}

void Shelf::read(const std::string& name, Read read, ModelPtr model, Calls::Answer answer) {
  uint64_t stored_bytes = 0, plain_bytes = 0;
  for (const Read::Entry& entry : read.entries()) {
    stored_bytes += entry.stored_bytes();
    plain_bytes += entry.plain_bytes();
  }
  if (stored_bytes > plain_bytes || plain_bytes > max_blob_bytes) {
    return answer(reply_of(Reply::REFUSED, "is asked for too much"), {});
  }
  const auto respond = lifetime_.guard([this, name, answer](std::optional<Served> served) {
    if (!served) return answer(report(name, Reply::DAMAGED), {});
    answer(std::move(served->reply), std::move(served->payload));
  });
  disk_.read(name, read.offset(), stored_bytes, from_disk([=, this](std::error_code error, Bytes stored) {
               if (error) return answer(report(name, status_of(error)), {});
               in_background(
                   calls_.loop(),
                   [read, model, stored = std::move(stored)]() mutable {
                     return serve(read, std::move(stored), model.get());
                   },
                   respond);
             }));
}

void Shelf::load_index(const std::string& name, uint64_t file_bytes, IndexDone done) {
  const auto parse = from_disk([done](std::error_code error, const Bytes& tail) {
    if (error) return done(status_of(error), {});
    PieceIndex index;
    try {
      index = PieceIndex::parse(tail);
    } catch (const Corrupt&) {
      return done(Reply::DAMAGED, {});
    }
    done(Reply::DONE, std::move(index));
  });
  const size_t last = std::min<uint64_t>(file_bytes, PieceIndex::trailer_bytes);
  disk_.read(name, file_bytes - last, last, from_disk([=, this](std::error_code error, const Bytes& trailer) {
               if (error) return done(status_of(error), {});
               size_t tail_bytes = 0;
               try {
                 tail_bytes = PieceIndex::tail_bytes(trailer, file_bytes);
               } catch (const Corrupt&) {
                 return done(Reply::DAMAGED, {});
               }
               disk_.read(name, file_bytes - tail_bytes, tail_bytes, parse);
             }));
}

void Shelf::inventory(Vault::Done<std::vector<Piece>> done) {
  hang_watch_.began();
  disk_.list(std::string(vault_folder),
             from_disk([this, done](std::error_code, const std::vector<Disk::Entry>& files) {
               const auto seen = after_calls(files.size() + 1, [this, done] {
                 hang_watch_.ended();
                 done(held());
               });
               // Disk operations keep their order, so whatever is known to be whole was there to be listed.
               std::erase_if(whole_, [&](const auto& known) {
                 const auto file = std::ranges::lower_bound(files, known.first, {}, &Disk::Entry::path);
                 return file == files.end() || file->path != known.first || file->bytes < known.second.bytes;
               });
               for (const Disk::Entry& file : files) recognise(file, seen);
               seen();
             }));
}

std::vector<Piece> Shelf::held() const {
  std::vector<Piece> pieces;
  if (hangs()) return pieces;
  for (const auto& [name, piece] : whole_) pieces.push_back(piece);
  return pieces;
}

std::vector<Piece> Shelf::held_or_damaged() const {
  std::vector<Piece> pieces = held();
  for (const auto& [name, piece] : damaged_) {
    if (piece) pieces.push_back(*piece);
  }
  return pieces;
}

void Shelf::found_sound(const Piece& piece) {
  const auto known = damaged_.find(piece.name);
  if (known == damaged_.end() || !files_.contains(piece.name)) return;
  spdlog::info("this node's copy of {} can be read again", piece.name);
  add(piece);
}

/// Adds a file to `whole_` if it is a whole piece. An earlier process may have died before it had synced
/// the folder.
void Shelf::recognise(const Disk::Entry& file, std::function<void()> done) {
  const std::string name = file.path;
  if (!id_in_name(name)) return done();
  files_.insert(name);
  if (whole_.contains(name) || damaged_.contains(name)) return done();
  load_index(name, file.bytes, [=, this](Reply::Status status, const PieceIndex& index) {
    if (status != Reply::DONE) return done();
    disk_.sync(name, from_disk([this, piece = describe(name, index), done](std::error_code error) {
                 if (!error && !damaged_.contains(piece.name)) whole_[piece.name] = piece;
                 done();
               }));
  });
}

void Shelf::remove_if(uint64_t run, const std::function<bool(const std::string&)>& unwanted,
                      std::function<void()> done) {
  const std::string folder = run_folder(run);
  std::vector<std::string> paths;
  for (auto file = files_.lower_bound(folder); file != files_.end() && file->starts_with(folder); ++file) {
    if (unwanted(*file)) paths.push_back(*file);
  }
  remove(paths, std::move(done));
}

void Shelf::remove_runs(const std::function<bool(uint64_t)>& unwanted, std::function<void()> done) {
  std::vector<std::string> folders;
  for (auto file = files_.begin(); file != files_.end();) {
    const std::string folder = file->substr(0, file->rfind('/'));
    if (unwanted(id_in_name(*file)->run)) folders.push_back(folder);
    file = files_.upper_bound(folder + "/~");
  }
  remove(folders, std::move(done));
}

void Shelf::remove(const std::vector<std::string>& paths, std::function<void()> done) {
  const auto removed = after_calls(paths.size() + 1, std::move(done));
  for (const std::string& path : paths) {
    erase_below(files_, path);
    disk_.remove(path, from_disk([this, path, removed](std::error_code) {
                   erase_below(whole_, path);
                   erase_below(damaged_, path);
                   removed();
                 }));
  }
  calls_.loop().after({}, lifetime_.guard(removed));
}

Piece Shelf::describe(const std::string& name, const PieceIndex& index) const {
  return {name, index.file_bytes(), index.seal(), index.box(), {calls_.settings().name}};
}

Reply Shelf::report(const std::string& name, Reply::Status fault) {
  if (fault == Reply::DAMAGED && !damaged_.contains(name)) {
    spdlog::warn("this node's copy of {} is damaged", name);
    damaged_[name] = holds(name) ? std::optional(whole_.at(name)) : std::nullopt;
  }
  if (fault != Reply::REFUSED) whole_.erase(name);
  return reply_of(fault, "cannot read its copy");
}

}  // namespace halo
