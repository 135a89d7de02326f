#!/usr/bin/env bash
# Prints what a bid costs one lane. Arguments are added to the gateway's JVM flags. See README.md.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
: "${DIST:=$here/../../cli/target/dist}" "${ROUNDS:=6}" "${BIDS:=100000}"
export GAVEL_LOG=error
jdk=$("$DIST/gavel" --java-home)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
"$jdk/bin/javac" -cp "$DIST/lib/*" -d "$work" "$here/Bench.java"
java=("$jdk/bin/java" "@$DIST/jvm/common.args" -cp "$work:$DIST/lib/*")
"${java[@]}" -XX:+UseParallelGC "-Drounds=$ROUNDS" "-Dbids=$BIDS" gavel.gateway.Bench \
  "${java[@]}" "@$DIST/jvm/gateway.args" "$@"
