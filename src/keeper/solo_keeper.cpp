#include <utility>

#include "keeper/keepers.hpp"
#include "keeper/protocol/record.hpp"
#include "platform/memory_store.hpp"

namespace halo::keeping {
namespace {

class SoloKeeper final : public Keeper {
 public:
  SoloKeeper(Loop& loop, Disk& disk) : loop_(loop), disk_(disk), store_(loop) {}

  void start(Listener listener) override {
    listener_ = std::move(listener);
    disk_.read(saved_path, 0, max_message_bytes,
               lifetime_.guard([this](std::error_code error, const Bytes& bytes) { found(error, bytes); }));
  }

  void secure(Anchor anchor, std::function<void(bool)> done) override {
    Record& record = *saved_.mutable_record();
    StoredAnchor stored = to_stored(std::move(anchor));
    if (stored.generation() != record.generation()) return answer(std::move(done), false);
    if (stored > record.anchor()) *record.mutable_anchor() = std::move(stored);
    write([done = std::move(done)](std::error_code error) { done(!error); });
  }

  void read_revision(uint64_t generation, Store::Reply<Store::Revision> done) override {
    const bool is_latest = generation == saved_.record().generation();
    answer(std::move(done),
           is_latest ? std::optional(revision_in(saved_.record(), generation)) : std::nullopt);
  }

  uint64_t lineage() const override { return local_lineage; }

 private:
  void answer(auto done, auto result) {
    loop_.after({}, lifetime_.guard([done = std::move(done), result] { done(result); }));
  }

  void found(std::error_code error, const Bytes& bytes) {
    if (error && error != std::errc::no_such_file_or_directory) return give_up(error.message());
    try {
      if (!error) saved_ = decode_saved(bytes);
    } catch (const Corrupt& damage) {
      return give_up(damage.what());
    }
    saved_.mutable_record()->set_lineage(local_lineage);
    saved_.mutable_record()->set_generation(saved_.record().generation() + 1);
    write([this](std::error_code failure) {
      if (failure) return give_up(failure.message());
      listener_.ready(saved_.record().generation(), store_, from_stored(saved_.record().anchor()));
    });
  }

  void write(Disk::Done done) {
    Version& version = *saved_.mutable_record()->mutable_version();
    version.set_serial(version.serial() + 1);
    disk_.replace(saved_path, encode_saved(saved_), lifetime_.guard(std::move(done)));
  }

  void give_up(const std::string& why) const { listener_.waiting("cannot use " + saved_path + ": " + why); }

  Loop& loop_;
  Disk& disk_;
  MemoryStore store_;
  Listener listener_;
  Saved saved_;
  Lifetime lifetime_;
};

}  // namespace
}  // namespace halo::keeping

std::unique_ptr<halo::Keeper> halo::make_solo_keeper(Loop& loop, Disk& disk) {
  return std::make_unique<keeping::SoloKeeper>(loop, disk);
}
