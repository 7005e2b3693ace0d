# shellcheck shell=bash
# What the scripts share. It leaves the shell in the project's top folder.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

as_root() {
  if [[ $EUID == 0 ]]; then
    "$@"
  elif command -v sudo >/dev/null; then
    sudo "$@"
  else
    echo "That needs root, and there is no sudo. Have root install the packages, and then run this again." >&2
    return 1
  fi
}

apt_get() {
  as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 "$@"
}

# install_missing PACKAGE...
install_missing() {
  if ! command -v apt-get >/dev/null; then
    echo "This is not Debian, so I assume that the equivalents of these are installed: $*" >&2
    return
  fi
  local package missing=()
  for package in "$@"; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
  done
  ((${#missing[@]})) || return 0
  echo "Installing, which may take some minutes: ${missing[*]}" >&2
  apt_get update
  apt_get install -y --no-install-recommends "${missing[@]}" >/dev/null
}

# install_listed FILE, which has one package or comment on each line.
install_listed() {
  local packages
  mapfile -t packages < <(grep -v '^#' "$1")
  install_missing "${packages[@]}"
}

# unpack_packages FOLDER PACKAGE... takes out the files of packages whose installation would start a service.
unpack_packages() {
  local scratch package
  scratch=$(mktemp -d)
  chmod 777 "$scratch" # apt downloads as a user of its own
  (cd "$scratch" && { apt-get -qq download "${@:2}" 2>/dev/null || { apt_get update && apt-get -qq download "${@:2}"; }; })
  mkdir -p "$1"
  for package in "$scratch"/*.deb; do dpkg-deb --extract "$package" "$1"; done
  rm -rf "$scratch"
}

install_build_tools() {
  install_listed scripts/packages.txt
  if [[ ! -x build/bin/etcd ]] && command -v apt-get >/dev/null; then
    unpack_packages build/unpacked etcd-server
    install -D build/unpacked/usr/bin/etcd build/bin/etcd
  fi
}

# configure PRESET [CMAKE_OPTION]...
configure() {
  local launcher
  launcher=$(command -v ccache || true)
  cmake --preset "$@" --log-level=WARNING -DCMAKE_CXX_COMPILER_LAUNCHER="$launcher" >/dev/null
}
