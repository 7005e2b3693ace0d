#include "output/saved_run.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <set>

#include "checkpoint/fetch.hpp"
#include "model/description.hpp"
#include "model/files.hpp"
#include "model/schema.hpp"
#include "output/local_vaults.hpp"

namespace halo {
namespace {

[[noreturn]] void throw_other_history() {
  throw std::runtime_error("the run's history has been repaired while it was read: try again");
}

/// Adds to each of `pieces` the holders that `files` has for it.
void add_holders(const std::vector<Piece*>& pieces, RunFiles& files) {
  std::map<std::string_view, const Piece*> listed;
  for (const Piece* piece : files.pieces()) listed[piece->name] = piece;
  for (Piece* piece : pieces) {
    const auto same = listed.find(piece->name);
    if (same == listed.end() || same->second->seal != piece->seal) continue;
    for (const std::string& holder : same->second->holders) {
      if (std::ranges::count(piece->holders, holder) == 0) piece->holders.push_back(holder);
    }
  }
}

}  // namespace

SavedRun::SavedRun(Access access, RunRecord record)
    : access_(std::move(access)), record_(std::move(record)), files_(RunFiles::of(record_)) {}

SavedRun SavedRun::in_folders(const std::vector<std::filesystem::path>& folders, RunRecord record) {
  const auto vaults = std::make_shared<LocalVaults>(folders);
  SavedRun run({vaults, &vaults->loop(), &vaults->client(), vaults->holders()}, std::move(record));
  for (Piece* piece : run.files_.pieces()) {
    const bool latest = !run.files_.saves.empty() && id_in_name(piece->name) == run.files_.saves.back().id;
    vaults->locate(*piece, latest);
  }
  // No coordinator is there to put a spare in the place of a save that is not whole.
  const auto is_whole = [](const Manifest& save) {
    return std::ranges::none_of(save.pieces, [](const Piece& piece) { return piece.holders.empty(); });
  };
  for (const std::string& listing : run.record_.spare_saves()) {
    Manifest spare = Manifest::parse(view_of(listing));
    for (Manifest& save : run.files_.saves) {
      if (save.id.step != spare.id.step || is_whole(save)) continue;
      for (Piece& piece : spare.pieces) vaults->locate(piece, /*pin=*/&save == &run.files_.saves.back());
      if (is_whole(spare)) save = spare;
    }
  }
  return run;
}

const Bytes& SavedRun::stored_model() {
  if (stored_model_.empty()) stored_model_ = blob(files_.model);
  return stored_model_;
}

void SavedRun::amend(Bytes model, std::optional<uint64_t> salt) {
  stored_model_ = std::move(model);
  model_.reset();
  if (salt) record_.mutable_definition()->set_salt(*salt);
  is_amended_ = true;
}

const ModelPtr& SavedRun::model() {
  stored_model();
  if (!model_) model_ = model_to_read(description_of_run(stored_model()).schema());
  return model_;
}

std::vector<const Manifest*> SavedRun::states() const {
  std::vector<const Manifest*> states;
  if (files_.imported) states.push_back(&*files_.imported);
  for (const Manifest& save : files_.saves) {
    if (!states.empty() && states.back()->id.step == save.id.step) states.pop_back();
    states.push_back(&save);
  }
  return states;
}

const Manifest& SavedRun::state(std::optional<uint64_t> step) const {
  const std::vector<const Manifest*> held = states();
  if (held.empty()) throw BadInput("the run has saved no step yet");
  if (!step) return *held.back();
  std::vector<uint64_t> steps;
  for (const Manifest* state : held) {
    if (state->id.step == *step) return *state;
    steps.push_back(state->id.step);
  }
  throw BadInput(fmt::format("step {} is not held; choose from {}, or run with --keep {}", *step,
                             fmt::join(steps, ", "), *step));
}

Bytes SavedRun::blob(const Piece& piece) {
  std::optional<Bytes> content;
  const Vault::JobPtr job =
      access_.vault->fetch_blob(piece, access_.holders, [&](RestoreResult result, Bytes bytes) {
        if (!result.failure.empty() && std::filesystem::is_regular_file(spare_model_)) {
          bytes = read_file(spare_model_);
          if (blob_name({record_.id()}, bytes) == piece.name) result.failure.clear();
        }
        take(result);
        content = std::move(bytes);
        access_.loop->stop();
      });
  follow_copies(*job);
  while (!content) access_.loop->run();
  return std::move(*content);
}

std::shared_ptr<SavedRun> SavedRun::reopen_without(std::span<const Piece> chapters) const {
  if (!reopen_ || chapters.empty()) return nullptr;
  std::shared_ptr<SavedRun> later = reopen_();
  std::set<std::string> listed;
  for (const Piece& chapter : later->files_.chapters) listed.insert(chapter.name);
  const auto is_listed = [&](const Piece& chapter) { return listed.contains(chapter.name); };
  return std::ranges::all_of(chapters, is_listed) ? nullptr : later;
}

Announcements SavedRun::read_chapter(const Piece& piece) {
  const Bytes bytes = blob(piece);
  Announcements chapter;
  if (!chapter.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw Corrupt(piece.name + " is not a part of a run's history");
  return chapter;
}

void SavedRun::for_each_announcement(const std::function<void(const Announcement&)>& visit) {
  std::shared_ptr<SavedRun> later;
  Announcements content;
  uint64_t content_end = 0, told = 0;  // numbers of announcements
  for (const History::Chapter& wanted : record_.history().chapters()) {
    while (content_end < wanted.end()) {
      SavedRun& source = later ? *later : *this;
      const auto& listed = source.record_.history().chapters();
      const auto chapter = std::ranges::lower_bound(listed, wanted.end(), {}, &History::Chapter::end);
      if (chapter == listed.end()) throw_other_history();
      const Piece piece = source.files_.chapters[chapter - listed.begin()];
      const size_t faults = faults_.size();
      try {
        content = source.read_chapter(piece);
        content_end = chapter->end();
      } catch (const std::runtime_error& error) {
        later = reopen_without({&piece, 1});
        if (!later) {
          throw std::runtime_error(
              fmt::format("{}; it is a part of the history, which `halo resume` recomputes", error.what()));
        }
        faults_.resize(faults);
      }
    }
    const auto entry = [&](uint64_t number) -> const Announcement& {
      if (content_end - number > static_cast<uint64_t>(content.entries_size())) throw_other_history();
      return content.entries(content.entries_size() - static_cast<int>(content_end - number));
    };
    if (later && entry(wanted.end() - 1).saved().step() != wanted.latest_step()) throw_other_history();
    for (; told < wanted.end(); ++told) visit(entry(told));
  }
  std::ranges::for_each(record_.history().recent(), visit);
}

void SavedRun::for_each_saved_step(const std::function<void(const SavedStep&)>& visit) {
  for_each_announcement([&](const Announcement& announcement) {
    if (announcement.has_saved()) visit(announcement.saved());
  });
}

CheckResult SavedRun::verify(const std::vector<Piece>& pieces) {
  const ModelPtr digested = pieces.empty() || is_blob(pieces[0].name) ? nullptr : model();
  std::optional<CheckResult> check;
  const Vault::JobPtr job = access_.vault->verify(pieces, digested, access_.holders, [&](CheckResult result) {
    check = std::move(result);
    access_.loop->stop();
  });
  while (!check) access_.loop->run();
  faults_.insert(faults_.end(), check->faults.begin(), check->faults.end());
  return std::move(*check);
}

void SavedRun::follow_copies(Vault::Job& fetch) {
  if (!access_.reaches_new_holders) return;
  dynamic_cast<Fetch&>(fetch).set_relocate([this](std::span<Piece> pieces, HoldersPtr& holders) {
    learn_holders();
    std::vector<Piece*> wanted;
    for (Piece& piece : pieces) wanted.push_back(&piece);
    add_holders(wanted, files_);
    holders = access_.holders;
  });
}

/// Forgets no holder, since one that is away may return.
void SavedRun::learn_holders() {
  std::shared_ptr<SavedRun> later;
  try {
    if (reopen_) later = reopen_();
  } catch (const std::runtime_error&) {
    return;  // The reader's own failure says more.
  }
  if (!later) return;
  Holders all = later->holders();
  for (const Holder& holder : holders()) {
    if (find_holder(all, holder.name) == nullptr) all.push_back(holder);
  }
  access_.holders = std::make_shared<const Holders>(std::move(all));
  add_holders(files_.pieces(), later->files_);
}

void SavedRun::take(const RestoreResult& result) {
  faults_.insert(faults_.end(), result.faults.begin(), result.faults.end());
  if (!result.failure.empty()) throw std::runtime_error(result.failure);
}

ParcelStream::ParcelStream(SavedRun& run, std::vector<Piece> pieces, std::vector<Box> region,
                           std::function<Thinning()> thinning)
    : run_(run) {
  const auto deliver = [this](Bytes parcel, std::function<void()> freed) {
    arrived_.emplace_back(std::move(parcel), std::move(freed));
    run_.access_.loop->stop();
  };
  const auto is_of_pieces = [&](const Manifest& save) { return save.id == id_in_name(pieces[0].name); };
  const bool is_save = !pieces.empty() && std::ranges::any_of(run.files_.saves, is_of_pieces);
  job_ = run.access_.vault->restore(
      {std::move(pieces), std::move(region), run.access_.holders, deliver, std::move(thinning)},
      [this, is_save](RestoreResult result) {
        if (is_save && !result.failure.empty()) result.failure += run_.remedy_;
        run_.take(result);
        ended_ = true;
        run_.access_.loop->stop();
      });
  run.follow_copies(*job_);
}

Bytes ParcelStream::next() {
  while (arrived_.empty() && !ended_) run_.access_.loop->run();
  if (arrived_.empty()) return {};
  auto [parcel, freed] = std::move(arrived_.front());
  arrived_.pop_front();
  freed();
  return std::move(parcel);
}

}  // namespace halo
