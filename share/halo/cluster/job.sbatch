#!/usr/bin/env bash
# Runs a model in a Slurm job, with no root, and archives where it got to before the time is up:
#
#   sbatch job.sbatch RESULTS MODEL --seed N --steps N [SUBMIT_OPTION]...
#
# The same command again goes on from RESULTS/latest, on any number of machines. RESULTS must be shared by
# them, and `halo` must be on PATH. Leave time after the signal for one save and one archive.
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

out_of_time=false
trap 'out_of_time=true' USR1

mkdir -p "$folder"
scontrol show hostnames | sed "s/$/:${HALO_PORT:-7400}/" >"$folder/addresses"
xargs halo cluster init --out "$HALO_CLUSTER" --etcd-client-port 0 --etcd-peer-port 0 \
  < <(head -n 3 "$folder/addresses") >/dev/null
srun --ntasks-per-node=1 --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 "$examples/job-node" "$folder" &
trap 'scancel --signal=TERM "$SLURM_JOB_ID"; wait' EXIT

from=()
[[ ! -e $results/latest ]] || from=(--from "$results/latest")
halo submit "${@:2}" "${from[@]}"

# Only `wait` lets a signal in, so the watch runs in the background.
code=0
halo watch &
$out_of_time || wait $! || code=$?

step=$(halo stop --json | grep -Po '"step":\K[0-9]+')
if [[ ! -e $results/step-$step ]]; then
  halo archive --out "$folder/archive"
  mv "$folder/archive" "$results/step-$step"
fi
ln -sfn "step-$step" "$results/latest"
$out_of_time || exit "$code"
echo "Out of time at step $step. Submit the same job again to go on."
