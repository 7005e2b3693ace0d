#include "migrate/released_datasets.hpp"

#include "model/description.hpp"
#include "output/import/dataset_files.hpp"

namespace halo::migrate {
namespace {

std::string present_name_of(const std::string& name, std::string_view stored) {
  const DatasetContents contents = unpack_dataset(name, stored);
  const auto* array = std::get_if<NumberArray>(&contents);
  using Type = NumberArray::Type;
  if (array == nullptr || (array->type != Type::f32 && array->type != Type::f64)) return name;
  Datasets unused;
  return add_dataset(as_if_read(*array), unused);
}

}  // namespace

Settings with_stored_names(Settings asked, SavedRun& archive) {
  for (const auto& [key, stored] : archive.definition().settings()) {
    if (!asked.contains(key) || asked[key] == stored) continue;
    const Datasets datasets = datasets_in(archive.stored_model());
    if (datasets.contains(stored) && present_name_of(stored, *datasets.at(stored)) == asked[key])
      asked[key] = stored;
  }
  return asked;
}

}  // namespace halo::migrate
