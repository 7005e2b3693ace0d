#include "checkpoint/server/suspect_list.hpp"

#include <sstream>

#include "base/checksum.hpp"

namespace halo {
namespace {

/// A longer file is read only in part, and so fails its checksum.
constexpr uint64_t most_bytes = 1 << 20;

}  // namespace

SuspectList::SuspectList(Disk& disk) : disk_(disk) {
  disk_.read(std::string(suspect_list_path), 0, most_bytes,
             lifetime_.guard([this](std::error_code error, const Bytes& file) { load(error, file); }));
}

void SuspectList::load(std::error_code error, ByteView file) {
  if (error != std::errc::no_such_file_or_directory) {
    const std::optional<ByteView> text = checked_body(file);
    if (error || !text) return finish_loading(false);
    std::istringstream lines{std::string(text_of(*text))};
    for (std::string name; std::getline(lines, name);) names_.insert(name);
  }
  store([this](std::error_code refusal) { finish_loading(!refusal); });
}

void SuspectList::finish_loading(bool trusted) {
  loaded_ = true;
  is_complete_ = trusted;
  distrusts_all_ = !trusted;
  changed_ |= !trusted;
  for (const Loop::Task& task : std::exchange(waiting_, {})) task();
}

void SuspectList::when_loaded(Loop::Task task) { loaded_ ? task() : waiting_.push_back(std::move(task)); }

void SuspectList::add(const std::string& name) {
  changed_ |= names_.insert(name).second;
  if (changed_ && is_complete_) store([](std::error_code) {});
}

void SuspectList::complete(const std::function<bool(const std::string&)>& exists) {
  is_complete_ = true;
  changed_ |= std::erase_if(names_, std::not_fn(exists)) != 0;
  if (changed_) store([](std::error_code) {});
}

void SuspectList::store(Disk::Done done) {
  std::string text;
  for (const std::string& name : names_) text += name + '\n';
  changed_ = false;
  disk_.replace(std::string(suspect_list_path), with_checksum(view_of(text)),
                lifetime_.guard([this, done = std::move(done)](std::error_code error) {
                  changed_ |= static_cast<bool>(error);
                  done(error);
                }));
}

}  // namespace halo
