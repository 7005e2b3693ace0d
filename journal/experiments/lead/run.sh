#!/bin/sh
# Run from the root of a built checkout of 72463a1. Builds the trial against a copy of epoch.cpp whose lead
# can be set.
set -e
out=build/lead_trial
mkdir -p $out
sed 's/lead_.steps()/(getenv("LEAD") ? strtoul(getenv("LEAD"), nullptr, 10) : lead_.steps())/' \
  src/cluster/coordinator/epoch.cpp > $out/epoch.cpp
libraries=$(ninja -C build -t commands cluster_test | tail -n 1 | sed 's/.*bin\/cluster_test//; s/&& :$//')
cd build
# shellcheck disable=SC2086
g++ -std=c++20 -O1 -I../src -I../include -I../tests/unit/cluster -isystem src -DHALO_BUILD_DIR="\"$PWD\"" \
  ../journal/experiments/lead/trial.cpp ../tests/unit/cluster/small_cluster.cpp lead_trial/epoch.cpp \
  $libraries -o lead_trial/trial
for lead in 1 2 4 8 1000; do
  echo "lead $lead"
  LEAD=$lead lead_trial/trial | grep 'a step'
done
echo "lead as chosen"
lead_trial/trial | grep 'a step'
