#!/bin/sh
# From the project's root, after a build: builds replay.cpp as FOLDER/replay.
set -e
git archive 7a7df4e3 src/exchange/delta.?pp src/exchange/bit_packing.hpp src/step/ghost_forecast.?pp | tar -x -C "$1"
g++ -std=c++20 -O3 -g1 -Isrc -Iinclude -I"$1/src" journal/experiments/ghost_codec/replay.cpp "$1"/src/*/*.cpp \
  build/src/libhalo_exchange.a build/src/libhalo_agents.a build/src/libhalo_base.a -lhwy -lfmt -lspdlog -ltbb -o "$1/replay"
