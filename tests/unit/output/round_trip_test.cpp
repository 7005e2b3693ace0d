// Every awkward state comes back from every exact format with the same digest, and goes on the same way.
#include "output/export/export.hpp"
#include "unit/output/archived.hpp"

namespace halo {
namespace {

class RoundTrip : public testing::TestWithParam<medley::Case> {};

/// A repair of the metadata keeps a step that the history which it takes has passed unsaved.
TEST_P(RoundTrip, AnArchiveOfAStepThatWasNotAnnouncedHasItsRows) {
  const medley::Case& one = GetParam();
  const auto step = static_cast<uint64_t>(one.steps);
  const ScratchFolder scratch;
  Reference original(one.load(), 3);
  run_case(original, one);
  RunMetadata metadata = archived(scratch / "first", one, original.state()).metadata();
  uint64_t next_row = 0;
  for (const uint64_t announced : {step + 2, step + 4}) {
    SavedStep& saved = *metadata.mutable_history()->add_recent()->mutable_saved();
    saved.set_step(announced);
    while (next_row <= announced) saved.add_ledger()->set_step(next_row++);
  }
  SavedRun run = SavedRun::in_folders({scratch / "first"}, metadata);
  write_archive(run, run.state(), scratch / "second");

  std::vector<SavedStep> told;
  open_archive(scratch / "second").for_each_saved_step([&](const SavedStep& saved) {
    told.push_back(saved);
  });
  ASSERT_EQ(told.size(), 1U);
  EXPECT_EQ(told[0].step(), step);
  EXPECT_EQ(told[0].digest(), original.digest().hex());
  EXPECT_EQ(told[0].ledger_size(), one.steps + 1);
}

TEST_P(RoundTrip, KeepsEveryBit) {
  const medley::Case& one = GetParam();
  const ScratchFolder scratch;
  const ModelPtr model = one.load();
  Reference original(model, 3);
  run_case(original, one);
  const Digest saved = original.digest();
  SavedRun run = archived(scratch / "first", one, original.state());
  original.step();

  Workers workers(3);
  export_csv(run, {scratch / "state.csv", {&run.state()}}, workers);
  export_hdf5(run, {scratch / "state.h5", {&run.state()}}, workers);
  write_archive(run, run.state(), scratch / "second");
  const auto second = std::make_shared<SavedRun>(open_archive(scratch / "second"));

  for (const Import& import :
       {import_file(model, scratch / "state.csv"), import_file(model, scratch / "state.h5"),
        import_state(model, second, second->state())}) {
    Reference imported(model, 3);
    load_import(imported, model->world, import, one.steps);
    EXPECT_EQ(imported.digest(), saved);
    imported.step();
    EXPECT_EQ(imported.digest(), original.digest());

    import.read_again()();  // A reading may be broken off.
    Reference again(model, 3);
    load_import(again, model->world, {.next_chunk = import.read_again()}, one.steps);
    EXPECT_EQ(again.digest(), saved);
  }
}

INSTANTIATE_TEST_SUITE_P(Medley, RoundTrip, testing::ValuesIn(medley::cases()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace halo
