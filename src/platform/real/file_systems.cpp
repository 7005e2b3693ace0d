#include "platform/real/file_systems.hpp"

#include <linux/magic.h>
#include <mntent.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <memory>

namespace halo {
namespace {

namespace fs = std::filesystem;

/// A line of /proc/self/mounts.
struct Mount {
  std::string type, options;

  bool has(const char* option) const {
    std::string copy = options;
    const mntent entry{.mnt_opts = copy.data()};
    return hasmntopt(&entry, option) != nullptr;
  }
};

/// The innermost mount that holds `path`, which must be canonical.
Mount mount_of(const fs::path& path) {
  Mount innermost;
  const std::unique_ptr<FILE, int (*)(FILE*)> mounts(setmntent("/proc/self/mounts", "re"), endmntent);
  std::array<char, 16384> line{};
  for (mntent entry{}; mounts && getmntent_r(mounts.get(), &entry, line.data(), line.size()) != nullptr;) {
    // A mount is listed after those that it covers.
    const fs::path point = entry.mnt_dir;
    if (std::ranges::mismatch(point, path).in1 == point.end()) innermost = {entry.mnt_type, entry.mnt_opts};
  }
  return innermost;
}

// Each of these returns FileSystem::lock_remedy.

const char* always_locks(const Mount& /*mount*/) { return ""; }
const char* never_locks(const Mount& /*mount*/) { return "mount another kind of file system there"; }

const char* nfs_locks(const Mount& mount) {
  const bool is_local = mount.has("nolock") || mount.has("local_lock=all") || mount.has("local_lock=posix");
  return is_local ? "mount it without `nolock` and `local_lock`" : "";
}

const char* smb_locks(const Mount& mount) { return mount.has("nobrl") ? "mount it without `nobrl`" : ""; }

const char* lustre_locks(const Mount& mount) {
  return mount.has("flock") ? "" : "mount it with `flock`, and not `localflock` or `noflock`";
}

const char* gfs2_locks(const Mount& mount) {
  return mount.has("localflocks") ? "mount it without `localflocks`" : "";
}

/// BeeGFS lists each mount's settings in a folder of its own, which does not name the mount.
const char* beegfs_locks(const Mount& /*mount*/) {
  std::error_code none;
  for (const fs::path& client : fs::directory_iterator("/proc/fs/beegfs", none)) {
    std::ifstream settings(client / "config");
    for (std::string line; getline(settings, line);) {
      if (line == "tuneUseGlobalFileLocks = 0") return "set `tuneUseGlobalFileLocks = true` in its client";
    }
  }
  return "";
}

struct FileSystemKind {
  const char* name;
  uint32_t magic;         ///< as statfs gives it; 0 for one that only `type` tells from others
  std::string_view type;  ///< as the list of mounts gives it
  Medium medium = Medium::shared;
  const char* (*locks)(const Mount&) = always_locks;
};

constexpr std::array kinds = {
    FileSystemKind{"tmpfs", TMPFS_MAGIC, "tmpfs", Medium::memory},
    FileSystemKind{"ramfs", RAMFS_MAGIC, "ramfs", Medium::memory},
    FileSystemKind{"NFS", NFS_SUPER_MAGIC, "nfs", Medium::shared, nfs_locks},
    FileSystemKind{"SMB", CIFS_SUPER_MAGIC, "cifs", Medium::shared, smb_locks},
    FileSystemKind{"SMB", SMB2_SUPER_MAGIC, "smb3", Medium::shared, smb_locks},
    FileSystemKind{"Lustre", 0x0BD00BD0, "lustre", Medium::shared, lustre_locks},
    FileSystemKind{"GPFS", 0x47504653, "gpfs"},
    FileSystemKind{"BeeGFS", 0x19830326, "beegfs", Medium::shared, beegfs_locks},
    FileSystemKind{"CephFS", CEPH_SUPER_MAGIC, "ceph"},
    FileSystemKind{"CephFS", 0, "fuse.ceph-fuse"},
    FileSystemKind{"GlusterFS", 0, "fuse.glusterfs"},
    FileSystemKind{"JuiceFS", 0, "fuse.juicefs"},
    FileSystemKind{"PanFS", 0xAAD7AAEA, "panfs"},
    FileSystemKind{"WekaFS", 0, "wekafs"},
    FileSystemKind{"DVS", 0, "dvs"},
    FileSystemKind{"AFS", AFS_SUPER_MAGIC, "afs"},
    FileSystemKind{"OCFS2", OCFS2_SUPER_MAGIC, "ocfs2"},
    FileSystemKind{"GFS2", 0x01161970, "gfs2", Medium::shared, gfs2_locks},
    FileSystemKind{"OrangeFS", 0, "pvfs2", Medium::shared, never_locks},
    FileSystemKind{"DAOS", 0, "fuse.daos", Medium::shared, never_locks},
    FileSystemKind{"SSHFS", 0, "fuse.sshfs", Medium::shared, never_locks},
    FileSystemKind{"s3fs", 0, "fuse.s3fs", Medium::shared, never_locks},
    FileSystemKind{"rclone", 0, "fuse.rclone", Medium::shared, never_locks},
    FileSystemKind{"gcsfuse", 0, "fuse.gcsfuse", Medium::shared, never_locks},
};

}  // namespace

FileSystem file_system_of(const fs::path& path) {
  std::error_code unknown;
  fs::path nearest = fs::absolute(path.empty() ? "." : path);
  while (!fs::exists(nearest, unknown) && nearest.has_relative_path()) nearest = nearest.parent_path();
  if (const fs::path plain = fs::canonical(nearest, unknown); !unknown) nearest = plain;
  struct statfs system {};
  statfs(nearest.c_str(), &system);
  const Mount mount = mount_of(nearest);
  const auto magic = static_cast<uint32_t>(system.f_type);
  const auto* kind = std::ranges::find_if(
      kinds, [&](const FileSystemKind& known) { return known.magic != 0 && known.magic == magic; });
  if (kind == kinds.end()) kind = std::ranges::find(kinds, mount.type, &FileSystemKind::type);
  if (kind == kinds.end()) return {};
  return {kind->medium, kind->name, kind->locks(mount)};
}

}  // namespace halo
