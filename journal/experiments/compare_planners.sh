#!/usr/bin/env bash
# Runs real models on 27 local nodes with one planner at a time. See ../balancing.md.
# Use a scratch checkout: `build` changes the balancer so that $PLANNER picks its planner.
#
#   compare_planners.sh build
#   compare_planners.sh MODEL STEPS "off shift_cuts cut_afresh hand_out_boxes all" [OPTIONS OF halo run]
set -eu
if [[ $1 == build ]]; then
  picks='const std::string only = getenv("PLANNER");'
  for name in shift_cuts cut_afresh hand_out_boxes; do
    picks+=" if (only != \"all\" \&\& only != \"$name\" \&\& planner == $name) continue;"
  done
  sed -i "s/for (const Planner planner : planners_) {/& $picks/" src/balance/balancer.cpp
  exec scripts/build
fi

model=$1 steps=$2 planners=$3
shift 3
for planner in $planners; do
  folder=$(mktemp -d)
  PLANNER=$planner build/bin/halo run "$model" --seed "${SEED:-11}" --steps "$steps" --nodes "${NODES:-27}" --threads 1 \
    --save-every 0 --dir "$folder/run" --json --balance "$([[ $planner == off ]] && echo off || echo on)" "$@" \
    2>"${LOG:-/dev/null}" | tail -n 1 | python3 -c '
import json, sys
done = json.load(sys.stdin)
step, imbalance = done["mean_step_s"], done["imbalance"]
print("%s %s: wall %.1f s, stepping %.1f s, compute %.0f%%, codec %.1f%%, hand-over %.1f%%," % (
          *sys.argv[1:], done["wall_s"], done["stepping_s"],
          *(100 * step[part] / step["total"] for part in ("compute", "codec", "hand_over"))),
      "imbalance %.3f %.2f, %d moves, %.2f GB, %s" % (
          imbalance["median"], imbalance["worst"], done["rebalances"], done["hand_over_bytes"] / 1e9, done["digest"][:6]))
' "$model" "$planner"
  rm -rf "$folder"
done
