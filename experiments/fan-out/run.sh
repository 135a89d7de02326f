#!/usr/bin/env bash
# Times a storm on a freshly started one-lane gateway for each argument, in turn. An argument is a
# set of JVM flags, or "floor" for the bare write loop. See README.md.
# shellcheck disable=SC2086
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
: "${PORT:=22000}" "${WATCHERS:=12500}" "${RATE:=1000}" "${LENGTH:=3}" "${STORMS:=1}" "${WARM_UP:=true}"
: "${SERVER_CPU:=0}" "${OWNER_CPU:=1}" "${CROWD_CPUS:=2,3}" "${JARS:=$here/../../cli/target/dist/lib}"
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; rm -rf "$work"' EXIT
ulimit -n "$(ulimit -Hn)"
cc -O2 -pthread -o "$work/crowd" "$here/crowd.c"
cc -O2 -o "$work/floor" "$here/floor.c"
"$JAVA_HOME/bin/javac" -cp "$JARS/*" -d "$work" "$here/Bench.java"
java=("$JAVA_HOME/bin/java" -cp "$work:$JARS/*" --enable-native-access=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow -Dio.netty.leakDetection.level=disabled)

# Runs a command on some CPUs, and sets $pid, and $said to the word after its "ready".
launch() {
  : >"$work/out"
  taskset -c "$@" >"$work/out" &
  pid=$!
  until said=$(sed -n 's/^ready //p' "$work/out") && [ -n "$said" ]; do kill -0 $pid && sleep 0.02; done
}

launch "$OWNER_CPU" "${java[@]}" -XX:+UseZGC -XX:TieredStopAtLevel=1 gavel.gateway.Bench owner
owner=$said
for flags in "$@"; do
  began=$(date +%s%3N)
  storms=$STORMS
  if [[ $flags == floor* ]]; then
    launch "$SERVER_CPU" "$work/floor" "$PORT" "$WATCHERS" 127.0.0.1 ${flags#floor}
    storms=1
  else
    launch "$SERVER_CPU" "${java[@]}" $flags gavel.gateway.Bench gateway "$PORT" "$owner" "$WARM_UP"
  fi
  echo "$flags (started in $(($(date +%s%3N) - began)) ms)"
  for _ in $(seq "$storms"); do
    echo "  $(taskset -c "$CROWD_CPUS" timeout 60 "$work/crowd" "$PORT" "$said" "$WATCHERS" "$RATE" "$LENGTH" $pid)"
  done
  kill $pid 2>/dev/null || true
  wait $pid || true
done
