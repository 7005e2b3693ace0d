// Agents that stand still, and write a row to each table and a value to each observable in every step.
#include <halo/halo.hpp>

#include <string>
#include <vector>

struct Cell {
  double level = 0;
  HALO_PRIVATE(level)
};

struct Note {
  double level = 0;
  HALO_FIELDS(level)
};

struct Diary {
  int agents = 1, tables = 0, sums = 0, histograms = 0, rows = 1;
  std::vector<halo::EventTable<Note>> notes;
  std::vector<halo::Observable> observed;

  void parameters(halo::Parameters& parameters) {
    parameters.add("agents", agents, {1, 100000000}, "how many");
    parameters.add("tables", tables, {0, 100000}, "of events");
    parameters.add("rows", rows, {1, 100000000}, "for each agent, table and step");
    parameters.add("sums", sums, {0, 1000000}, "observables");
    parameters.add("histograms", histograms, {0, 100000}, "observables of 4096 bins");
  }

  void setup(halo::World& world) {
    world.size = {16, 16, 16};
    world.longest_move = 0.5;
    for (int i = 0; i < tables; ++i) notes.push_back(world.table<Note>("t" + std::to_string(i)));
    for (int i = 0; i < sums; ++i) observed.push_back(world.sum("s" + std::to_string(i)));
    for (int i = 0; i < histograms; ++i)
      observed.push_back(world.histogram("h" + std::to_string(i), 0, 1, 4096));
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(agents); left > 0; --left) plot.add(Cell{}, plot.random_position());
  }

  void step(halo::Self<Cell> self) const {
    self->level = self.uniform();
    for (const auto& table : notes)
      for (int i = 0; i < rows; ++i) self.record(table, {self->level});
    for (const auto& observable : observed) self.observe(observable, self->level);
  }
};

HALO_MODEL(Diary, Cell)
