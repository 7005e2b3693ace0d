// Any CSV text is either refused as bad input, or gives sound chunks. '|' parts agents, messages and grids.
#include <sstream>

#include "output/import/chunk_maker.hpp"
#include "support/medley_cases.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halo;
  using enum Table::Group;
  static const ImportTables tables(medley::Case().load());
  std::istringstream all(std::string(data, data + size));
  std::vector<CsvInput> inputs;
  for (const auto& [group, header] :
       {std::pair(agents, "kind,x,y,z"), std::pair(messages, "kind,to,from,sequence"),
        std::pair(grids, "kind,voxel.0,voxel.1,voxel.2,value")}) {
    std::string text;
    std::getline(all, text, '|');
    inputs.insert(group == messages ? inputs.begin() : inputs.end(),
                  {group, name_of(group), std::make_shared<std::istringstream>(header + text)});
  }
  try {
    const std::unique_ptr<RowSource> rows = csv_rows(tables, inputs);
    ChunkMaker maker(*tables.model, *rows);
    for (Bytes chunk; !(chunk = maker.next()).empty();) unpack(tables.model->world, chunk);
  } catch (const BadInput&) {
  }
  return 0;
}
