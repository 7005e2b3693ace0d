#include <utility>

#include "keeper/keepers.hpp"
#include "keeper/protocol/register_state.hpp"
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

  void persist(CommittedValue committed_value, std::function<void(bool)> done) override {
    RegisterState& register_state = *saved_.mutable_register_state();
    StoredCommittedValue stored = to_stored(std::move(committed_value));
    if (stored.generation() != register_state.generation()) return answer(std::move(done), false);
    if (stored > register_state.committed_value())
      *register_state.mutable_committed_value() = std::move(stored);
    write([done = std::move(done)](std::error_code error) { done(!error); });
  }

  void read_revision(uint64_t generation, Store::Reply<Store::Revision> done) override {
    const bool is_latest = generation == saved_.register_state().generation();
    answer(std::move(done),
           is_latest ? std::optional(revision_in(saved_.register_state(), generation)) : std::nullopt);
  }

  uint64_t cluster_id() const override { return local_cluster_id; }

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
    saved_.mutable_register_state()->set_cluster_id(local_cluster_id);
    saved_.mutable_register_state()->set_generation(saved_.register_state().generation() + 1);
    write([this](std::error_code failure) {
      if (failure) return give_up(failure.message());
      listener_.ready(saved_.register_state().generation(), store_,
                      from_stored(saved_.register_state().committed_value()));
    });
  }

  void write(Disk::Done done) {
    Version& version = *saved_.mutable_register_state()->mutable_version();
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
