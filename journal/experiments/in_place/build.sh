#!/usr/bin/env bash
# build.sh FOLDER [FLAG...]: makes FOLDER/timer and FOLDER/cortex.so. Run it at the root of a built ee4f8ea.
# The flags -DSPLIT_RECORDS, -DSTREAMING_STORES, -DRECORD_LOCALITY=0 and -DSOON_LOCALITY=2 choose variants.
set -euo pipefail
here=$(dirname "$0")
out=$1
shift
mkdir -p "$out"
cp -r include "$out"
git show 3a68d03:journal/experiments/in_place/headers.patch | patch -s -p1 -d "$out"
flags=(-O3 -DNDEBUG -std=c++20 -ffp-contract=off -fno-math-errno -fno-tree-slp-vectorize "-I$out/include" -Isrc
  -DFMT_SHARED -DSPDLOG_COMPILED_LIB -DSPDLOG_FMT_EXTERNAL "$@")
g++ "${flags[@]}" -shared -fPIC -fvisibility=hidden -fvisibility-inlines-hidden models/cortex/cortex.cpp -o "$out/cortex.so"
g++ "${flags[@]}" -c src/model/load.cpp -o "$out/load.o"
g++ "${flags[@]}" -march=x86-64-v4 -mprefer-vector-width=512 "$here/timer.cpp" "$out/load.o" -o "$out/timer" \
  build/src/libhalo_{model,step,solver,grid,agents,space,platform,base}.a \
  -ldw -lelf -ldl -lhwy -lsleef -lspdlog -lfmt -lxxhash -ltbb -lssl -lcrypto -llz4
