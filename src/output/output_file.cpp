#include "output/output_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstring>
#include <random>
#include <utility>

#include "base/error.hpp"
#include "base/ownership.hpp"
#include "platform/real/files.hpp"

namespace halo {

namespace fs = std::filesystem;

namespace {

constexpr int most_links = 40;

/// Ends the temporary name of a file that replaces one behind a link.
constexpr std::string_view linked_ending = "_linked.partial";

/// Behind a link, the mode stays, as if the file had been written in place. Some file systems have no modes.
void pass_on_mode(const fs::path& from, const fs::path& temporary) {
  struct stat earlier {};
  if (!temporary.native().ends_with(linked_ending)) return;
  if (lstat(from.c_str(), &earlier) != 0 || !S_ISREG(earlier.st_mode)) return;
  const Descriptor file(open(temporary.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (file.is_open()) fchmod(file.number(), (earlier.st_mode & ACCESSPERMS) | S_IRUSR);  // Syncing reads.
}

/// Opening /dev/fd/N anew would give a file a position of its own, and fails for a socket. A pipe or a device
/// is opened anew, since the descriptor that was given may be one that does not wait.
std::FILE* open_in_place(const fs::path& path) {
  std::error_code unknown;
  const bool is_own = fs::canonical(path.parent_path(), unknown) == fs::canonical("/proc/self/fd", unknown);
  if (!is_own || unknown || !(fs::is_regular_file(path, unknown) || fs::is_socket(path, unknown)))
    return std::fopen(path.c_str(), fs::is_regular_file(path, unknown) ? "abe" : "wbe");
  const int copy = fcntl(std::stoi(path.filename()), F_DUPFD_CLOEXEC, 0);
  std::FILE* const file = fdopen(copy, "wb");  // which does not truncate
  if (file == nullptr) close(copy);
  return file;
}

}  // namespace

bool is_stream(const fs::path& path) {
  std::error_code absent;
  const std::string whole = fs::absolute(path).lexically_normal();
  return fs::is_other(path, absent) || whole.starts_with("/proc/") || whole.starts_with("/dev/std") ||
         whole.starts_with("/dev/fd/");
}

fs::path end_of_links(fs::path path) {
  struct stat link {};
  for (int links = 0; links < most_links && lstat(path.c_str(), &link) == 0 && S_ISLNK(link.st_mode);
       ++links) {
    const fs::path folder = fs::absolute(path).parent_path();
    if (struct statfs system{}; statfs(folder.c_str(), &system) != 0 || system.f_type == PROC_SUPER_MAGIC)
      break;
    refuse_root_if_foreign(path);
    const bool is_sticky = (fs::status(folder).permissions() & fs::perms::sticky_bit) != fs::perms::none;
    if (link.st_uid != geteuid() && (is_sticky || geteuid() == 0)) break;
    path = path.parent_path() / fs::read_symlink(path);
  }
  return path;
}

void make_folder_for(const fs::path& path) {
  refuse_root_foreign_folders_above(path);
  try {
    make_folders(path.parent_path());
  } catch (const std::system_error& error) {
    throw BadInput(fmt::format("cannot make the folder for {}: {}", path.string(), error.code().message()));
  }
}

OutputLock::OutputLock(const fs::path& out) {
  fs::path name = out.has_filename() ? out : out.parent_path();
  make_folder_for(name);
  if (std::error_code unknown; fs::is_other(name, unknown)) return;  // a device or a pipe
  if (struct stat link{}; lstat(name.c_str(), &link) == 0 && S_ISLNK(link.st_mode)) {
    std::error_code leads_nowhere;
    if (link.st_uid != geteuid()) return;  // Another user's link may lead anywhere.
    const fs::path target = fs::canonical(name, leads_nowhere);
    name = leads_nowhere ? end_of_links(name) : target;
  }
  const fs::path file =
      name.parent_path() / fmt::format(".{}.halo-", name.filename().string().substr(0, 200));
  std::string advice = "choose another --out";
  try {
    try {
      lock_ = FileLock::take(file.string() + "lock");
    } catch (const NoLocks&) {
      lock_ = FileLock::take_by_name(file.string() + "writing");
      advice += fmt::format(", or if that process was killed, remove {}writing", file.string());
    }
  } catch (const std::system_error&) {
    return;  // Writing the output says what is wrong with its folder.
  }
  if (!lock_) throw BadInput(fmt::format("another halo process is writing {}; {}", out.string(), advice));
}

PendingPath::PendingPath(fs::path path, bool is_behind_link) : path_(std::move(path)), temporary_(path_) {
  std::error_code error;
  if (fs::is_directory(path_, error) || !path_.has_filename()) {
    throw BadInput(fmt::format("{} is a folder; name a file", path_.string()));
  }
  make_folder_for(path_);
  const fs::path target = end_of_links(path_);
  const fs::file_status status = fs::symlink_status(target, error);
  if (!fs::exists(status) || fs::is_regular_file(status)) {
    const bool is_linked = (is_behind_link || target != path_) && fs::exists(status);
    // Renaming asks only the folder.
    if (is_linked && faccessat(AT_FDCWD, target.c_str(), W_OK, AT_EACCESS) != 0) {
      throw BadInput(fmt::format("cannot write {}, which {} leads to: {}", target.string(),
                                 is_behind_link ? "--out" : path_.string(), std::strerror(errno)));
    }
    temporary_ = path_ = target;
    thread_local std::random_device random;
    temporary_.replace_filename(fmt::format("{}.{:08x}{:08x}{}", path_.filename().string().substr(0, 200),
                                            random(), random(), is_linked ? linked_ending : ".partial"));
  } else {
    refuse_root_if_foreign(target);
  }
}

fs::path drafted_by(const fs::path& draft) {
  const std::string tag = draft.stem().extension();
  const bool is_draft = draft.extension() == ".partial" && tag.size() == 17 &&
                        tag.find_first_not_of("0123456789abcdef", 1) == std::string::npos;
  return is_draft ? draft.parent_path() / draft.stem().stem() : fs::path();
}

PendingPath::~PendingPath() {
  std::error_code ignored;
  if (temporary_ != path_) fs::remove(temporary_, ignored);
}

bool PendingPath::write_nameless(std::string_view content) {
  if (is_direct()) return false;
  Descriptor file(
      open(fs::absolute(path_).parent_path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, as_umask_allows));
  rlimit most_open{};
  getrlimit(RLIMIT_NOFILE, &most_open);
  if (!file.is_open() || static_cast<rlim_t>(file.number()) > most_open.rlim_cur / 2) return false;
  for (ssize_t count = 0;
       !content.empty() && (count = write(file.number(), content.data(), content.size())) > 0;)
    content.remove_prefix(count);
  if (!content.empty() || fsync(file.number()) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
  nameless_ = std::move(file);
  return true;
}

void PendingPath::sync() {
  if (is_synced_) return;
  const Descriptor written = std::move(nameless_);
  if (written.is_open() && linkat(AT_FDCWD, fmt::format("/proc/self/fd/{}", written.number()).c_str(),
                                  AT_FDCWD, temporary_.c_str(), AT_SYMLINK_FOLLOW) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
  if (!is_direct()) pass_on_mode(path_, temporary_);
  try {
    if (!written.is_open() && fs::is_regular_file(temporary_)) sync_path(temporary_);
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot write " + path_.string());
  }
  is_synced_ = true;
}

const fs::path& PendingPath::commit(bool syncs_folder) {
  try {
    sync();
    if (!is_direct()) fs::rename(temporary_, path_);
    if (!is_direct() && syncs_folder) sync_name(path_);
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot write " + path_.string());
  }
  return temporary_ = path_;
}

void PendingPath::make_way(std::span<PendingPath* const> files, std::span<const fs::path> superseded) {
  try {
    for (PendingPath* file : files) file->sync();
    const PendingPath* removed = nullptr;
    for (const PendingPath* file : files) {
      if (!file->is_direct() && fs::remove(file->path_)) removed = file;
    }
    for (const fs::path& file : superseded) {
      if (fs::remove(file)) removed = files.front();
    }
    if (removed != nullptr) sync_name(removed->temporary_);  // All are in the same folder.
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot write " + files.front()->path_.string());
  }
}

std::vector<fs::path> PendingPath::commit_together(const std::vector<PendingPath*>& files,
                                                   std::span<const fs::path> superseded) {
  if (files.size() + superseded.size() > 1) make_way(files, superseded);
  std::vector<fs::path> paths(files.size());
  for (size_t index = files.size(); index-- > 0;) paths[index] = files[index]->commit();
  return paths;
}

OutputFile::OutputFile(const fs::path& path, bool is_behind_link)
    : path_(path, is_behind_link),
      file_(path_.is_direct() ? open_in_place(end_of_links(path))
                              : std::fopen(path_.temporary().c_str(), "wbxe")) {
  if (file_ == nullptr)
    throw BadInput(fmt::format("cannot write {}: {}", path.string(), std::strerror(errno)));
}

OutputFile::~OutputFile() {
  if (file_ != nullptr) std::fclose(file_);
}

void OutputFile::write(std::string_view bytes) {
  if (!bytes.empty() && std::fwrite(bytes.data(), 1, bytes.size(), file_) != bytes.size()) fail();
}

PendingPath& OutputFile::close() {
  if (std::fclose(std::exchange(file_, nullptr)) != 0) fail();
  return path_;
}

void OutputFile::fail() const {
  throw std::system_error(errno, std::generic_category(), "cannot write " + path_.temporary().string());
}

fs::path beside(const fs::path& path, std::string_view tag) {
  return path.parent_path() / fmt::format("{}.{}{}", path.stem().string(), tag, path.extension().string());
}

}  // namespace halo
