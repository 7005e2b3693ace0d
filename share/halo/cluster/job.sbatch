#!/usr/bin/env bash
# Runs a model in a Slurm job, with no root, and archives where it got to before the time is up:
#
#   sbatch job.sbatch RESULTS MODEL --seed N --steps N [SUBMIT_OPTION]...
#
# The same command again goes on from RESULTS/latest, on any number of machines. RESULTS must be shared by
# them, and `halo` must be on PATH. Leave time after the signal for one save and one archive.
# Kept steps are archived as the run goes on.
#SBATCH --job-name=halo
#SBATCH --nodes=4
#SBATCH --exclusive
#SBATCH --time=04:00:00
#SBATCH --signal=B:USR1@600
#SBATCH --no-kill
#SBATCH --dependency=singleton
set -euo pipefail
results=$(realpath -m "$1")
folder=$results/job-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}
examples=$(dirname "$(realpath "$(command -v halo)")")/../share/halo/cluster
export HALO_CLUSTER=$folder/cluster.toml

latest() { [[ ! -L $results/latest ]] || readlink "$results/latest"; }
contents_of() { if [[ -f $1 ]]; then sha256sum <"$1" | cut -c-16; else echo "$1"; fi; }
sources_of() { halo describe "$@" | sed -E 's, .*/, ,' | LC_ALL=C sort; }
step_in() { sed -En 's/^step-([0-9]+).*/\1/p' <<<"$1"; }

# An import is its file and those that halo reads beside it, or for CSV beside any name that its links lead to.
# Once that file is gone, its name stands for them.
import_of() {
  local path=$1 name stem files=() sums=() sum place links
  if [[ ! -e $1 && $(head -n 1 "$results/import" 2>/dev/null) == "$1" ]]; then
    tail -n 1 "$results/import"
    return
  fi
  for ((links = 0; links <= 40; links++)); do
    name=${path##*/} stem=$path
    [[ $name != ?*.* ]] || stem=${path%.*}
    files=("$path" "$stem".{grids,messages}"${path#"$stem"}" "$stem.provenance.json" "$path.provenance")
    for ((place = links > 0; place < ${#files[@]}; place++)); do
      [[ -f ${files[place]} ]] || continue
      sum=$(contents_of "${files[place]}")
      [[ ${sums[place]:-} == *"$sum"* ]] || sums[place]=${sums[place]:+${sums[place]}+}$sum
    done
    [[ -L $path && -f $path && $(head -c 4 <"$path" | od -An -tx1) != *"89 48 44 46" ]] || break
    name=$(readlink -- "$path")
    if [[ $name == /* ]]; then path=$name; else path=$(dirname -- "$path")/$name; fi
  done
  for place in "${!files[@]}"; do echo "${sums[place]:-none}"; done | paste -sd ,
}

# The job does its own watching. Where the first state came from matters only until there is a `latest`.
origin=$(latest)
options=()
[[ ! -L $results/latest && ! -e $results/latest ]] || options=(--from "$(realpath -m "$results/latest")")
goes_on=${#options[@]}
shift
[[ $1 != -* || $1 == --from* ]] || { echo "Name the model first, after the folder." >&2 && exit 2; }
run=$(contents_of "$1")
sources=
all_sources=
start=
import=
while (($#)); do
  case $1 in
  --seed | --set) run+=" $1=${2:-}" ;;
  --seed=* | --set=*) run+=" $1" ;;
  --config) run+=" --config=$(contents_of "${2:-}")" ;;
  --config=*) run+=" --config=$(contents_of "${1#*=}")" ;;
  --import) import=${2:-} ;;
  --import=*) import=${1#*=} ;;
  --from | --from-step) start+=" $1=${2:-}" ;;
  --from=* | --from-step=*) start+=" $1" ;;
  *.cpp | *.cc | *.cxx | *.so)
    [[ ! -f $1 ]] || sources+=$(sources_of --sources "$1")
    [[ ! -f $1 ]] || all_sources+=$(sources_of --all-sources "$1")
    ;;
  esac
  case $1 in
  --watch | --watch=*) ;;
  --cluster | --cluster=* | --via | --via=*) echo "The job makes its own cluster: leave out $1." >&2 && exit 2 ;;
  --import | --from | --from-step) if ((goes_on)); then shift; else options+=("$1"); fi ;;
  --import=* | --from=* | --from-step=*) ((goes_on)) || options+=("$1") ;;
  *) options+=("$1") ;;
  esac
  shift
done
[[ ! $import ]] || { imported=$(import_of "$import") && start+=" --import=$imported"; }

# Going on from `latest` with another model, seed or parameters would mix two runs.
((!goes_on)) || [[ ! -e $results/run || $(<"$results/run") == "$run" ]] ||
  { echo "$results holds another run, which its file 'run' describes. Name another folder." >&2 && exit 2; }
if ((goes_on)) && [[ -e $results/sources ]]; then
  [[ $(<"$results/sources") == "$sources" ]] ||
    { echo "$results holds a run of another model, whose files are listed in 'sources'. Name another folder." >&2 && exit 2; }
elif ((goes_on)) && [[ $sources ]]; then
  echo "$results does not say which files its model was built from. They are taken to be unchanged." >&2
fi
if ((goes_on)) && [[ -e $results/all-sources ]]; then
  [[ $(<"$results/all-sources") == "$all_sources" ]] ||
    { echo "$results holds a run of another model, whose files are listed in 'all-sources'. Name another folder." >&2 && exit 2; }
elif ((goes_on)) && [[ $all_sources != "$sources" ]]; then
  echo "$results does not list its model's headers from CPLUS_INCLUDE_PATH. They are taken to be unchanged." >&2
fi
if ((goes_on)) && [[ $start && -e $results/start && $(<"$results/start") != "$start" ]]; then
  echo "$results holds a run from another first state, which its file 'start' describes. Name another folder." >&2 && exit 2
fi

out_of_time=false
trap 'out_of_time=true' USR1

# Only `wait` lets a signal in. So until the run is stopped, a command runs in the background, and the signal ends it.
stepping=true
is_late() { $stepping && $out_of_time; }
until_signal() {
  $stepping || { "$@"; return; }
  "$@" &
  if ! is_late && wait $!; then return 0; fi
  ! is_late || { kill -KILL $! && wait $!; } 2>/dev/null
  return 1
}

# Replaces no archive.
declare -A archives=()
first_step=$(step_in "$origin")
[[ ! $first_step ]] || archives[$first_step]=$origin
archive_step() {
  local name=step-$1
  [[ ! ${archives[$1]:-} ]] || return 0
  rm -rf "$folder/archive"
  until_signal halo archive --step "$1" --out "$folder/archive" || return
  [[ ! -e $results/$name ]] || name=$name-${folder##*/}
  mv -T "$folder/archive" "$results/$name" || return
  archives[$1]=$name
  sync "$results"
}

describe_run() {
  [[ $(cat "$results/run" 2>/dev/null) == "$run" ]] || echo "$run" >"$results/run" || return
  [[ -e $results/sources && $(<"$results/sources") == "$sources" ]] || echo "$sources" >"$results/sources" || return
  [[ -e $results/all-sources && $(<"$results/all-sources") == "$all_sources" ]] ||
    echo "$all_sources" >"$results/all-sources" || return
  ((goes_on)) || echo "$start" >"$results/start" || return
  ((goes_on)) || [[ ! $import ]] || printf '%s\n' "$import" "$imported" >"$results/import"
}

# Never moves `latest` back.
passed_step=${first_step:--1}
described=false
move_latest() {
  local newest
  (($1 > passed_step)) || return 0
  newest=$(step_in "$(latest)")
  if (($1 >= ${newest:-0})); then
    $described || describe_run || return
    described=true
    ln -sfT "${archives[$1]}" "$results/latest" || return
  fi
  sync "$results" && passed_step=$1
}

# Takes rising steps. `latest` passes none that has no archive, since the next job would not make that again.
archive_steps() {
  local step failed=0
  for step in "$@"; do
    ! is_late || return
    archive_step "$step" || failed=1
    ((failed)) || move_latest "$step" || failed=1
  done
  return "$failed"
}

# An upgrade may replace `halo` by one that cannot speak to this job's nodes. So the job keeps a copy of the
# program that is watching, and turns to that once the two differ.
program=
outlast_upgrade() {
  local copy=$folder/engine running
  if [[ $program ]]; then
    cmp -s "$program" "$copy/bin/halo" || [[ $PATH == "$copy/bin:"* ]] || PATH=$copy/bin:$PATH
  elif running=$(readlink "/proc/$watch/exe") && [[ $running == */halo ]]; then
    mkdir -p "$copy"/{bin,lib} && cp "$running" "$copy/bin" &&
      find "${running%/*}/../lib/" -maxdepth 1 -name '*.so*' -exec cp -t "$copy/lib" {} + && program=$running
  fi
}

# Sets `steps` to the kept steps, and then the last saved one.
list_steps() {
  until_signal halo status --json --timeout 30 >"$folder/status.json" || return
  mapfile -t steps < <(grep -Po '"saved_step":[^,}]*|"kept_steps":[^]]*' "$folder/status.json" | grep -Eo '[0-9]+' | sort -nu)
}

# A job has no operator to say which machines are lost. So it names them all: those that live join again at once.
recover() { xargs halo cluster recover --gone <"$folder/addresses"; }

# The last saved step goes first, since time may be short, and then those that are kept.
archive() {
  list_steps || { recover && list_steps; } || return
  ((${#steps[@]})) || return 0
  archive_step "${steps[-1]}" || true # it is tried again in its turn
  archive_steps "${steps[@]}"
}

is_kept() {
  local every
  every=$(grep -Po '"keep_every":"?\K[0-9]+' "$folder/status.json") || every=0
  ((every && $1 % every == 0)) || grep -Pq "\"keep_steps\":[^]]*\b$1\b" "$folder/status.json"
}

archive_kept_steps() {
  list_steps 2>/dev/null && ((${#steps[@]})) || return
  is_kept "${steps[-1]}" || unset 'steps[-1]'
  archive_steps "${steps[@]}"
}

# The nodes' data goes with the job, so a failure that passes must not end it.
insist() {
  local pause
  for pause in 1 2 4 8 15 30 60 60; do
    "$@" && return
    sleep "$pause"
  done
  "$@"
}

mkdir -p "$folder"
scontrol show hostnames | sed "s/$/:${HALO_PORT:-7400}/" >"$folder/addresses"
xargs halo cluster init --out "$HALO_CLUSTER" --etcd-client-port 0 --etcd-peer-port 0 \
  < <(head -n 3 "$folder/addresses") >/dev/null
srun --ntasks-per-node=1 --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 "$examples/job-node" "$folder" &
trap 'kill "${watch:-}" 2>/dev/null || true; scancel --signal=TERM "$SLURM_JOB_ID"; wait; rm -rf "$folder/engine"' EXIT

# A new cluster waits for all its keepers, since a silent one might hold earlier runs. This job knows that none does.
halo submit "${options[@]}" || {
  code=$?
  if read -ra absent < <(halo status --timeout 15 2>&1 | sed -En '$s/.*waiting for (.*) to start$/\1/p' | tr -d ,); then
    halo cluster recover --gone "${absent[@]}"
  elif ((code != 1)); then # or else the last keeper may just have started
    exit "$code"
  fi
  halo submit "${options[@]}"
}

code=0
halo watch &
watch=$!
is_watching() { grep -qx "$watch" <<<"$(jobs -rp)"; }
seconds=0
while ! $out_of_time && is_watching; do
  [[ $program ]] && (((seconds + 1) % 10)) || outlast_upgrade || true
  if ((++seconds % 10)); then sleep 1; else archive_kept_steps || true; fi # what fails is tried again
done
if is_watching; then code=138; else wait "$watch" || code=$?; fi # as after SIGUSR1
((code == 138)) || watch=
stepping=false
[[ ! $program ]] || outlast_upgrade

# If the last save is slow, or never ends, the one before it is archived meanwhile.
if ! timeout 120 halo stop; then
  insist archive || true
  insist halo stop || code=1
fi
insist archive
((code == 138)) || exit "$code"
[[ -L $results/latest ]] || { echo "Out of time before the first save." >&2 && exit 1; }
echo "Out of time at step $(step_in "$(latest)"). Submit the same job again to go on."
