#!/bin/bash
# The transport trial (journal/transport.md). From the repository's root, after scripts/build:
#   run.sh build          needs libucx-dev; writes build/transport/, which both hosts then need
#   run.sh serve IP       on the host with that address; uses ports PORT+1 to PORT+9 (default 17700)
#   run.sh call IP        on the other host, a second later; about 30 s
#   run.sh faults         as root on one host: kills, freezes and cuts off the server; about 65 s
set -eu
out=build/transport
port=${PORT:-17700}
export UCX_TLS=tcp UCX_LOG_LEVEL=fatal

each_case() {
  for bytes in 1000 100000 4000000; do
    for way in clear tls ucx; do "$1" $way "$2:$((++port))" $bytes; done
  done
}
serve() { timeout "${SERVE_S:-90}" $out/trial "$1" serve "$2" $out/keys & }
call() { echo "$1 $(timeout 70 $out/trial "$1" call "$2" $out/keys "$3" 3)"; }

# Runs in a network namespace of its own, so that dropping every packet harms nothing else.
fault() {
  ip link set lo up
  $out/trial "$1" serve 127.0.0.1:$port $out/keys &
  server=$!
  sleep 1
  echo "$1, $2: $($out/trial "$1" call 127.0.0.1:$port $out/keys 1000 100)" &
  caller=$!
  sleep 2
  case $2 in
    killed) kill -KILL $server ;;
    frozen) kill -STOP $server ;;
    cut_off) nft 'add table ip t; add chain ip t c { type filter hook input priority 0; policy drop; }' ;;
  esac
  wait $caller
  kill -KILL $server || true
}

case $1 in
  build)
    mkdir -p $out
    g++ -std=c++20 -O2 -Isrc -DSPDLOG_FMT_EXTERNAL "$(dirname "$0")/trial.cpp" -o $out/trial \
      build/src/libhalo_platform.a build/src/libhalo_base.a -lspdlog -lfmt -lssl -lcrypto -lucp -lucs
    $out/trial keys $out/keys
    ;;
  serve) each_case serve "$2" && wait ;;
  call) each_case call "$2" ;;
  fault) fault "$2" "$3" 2>/dev/null ;;
  faults)
    for way in clear ucx; do
      for kind in killed frozen cut_off; do unshare --net "$0" fault $way $kind & done
    done
    wait
    ;;
esac
