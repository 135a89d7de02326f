#!/usr/bin/env bash
# Times the auction rules on one thread over the ledger's real state store, with no log or network.
# Usage: JAVA_HOME=<a JDK 25> experiments/rules-speed/run.sh [bids|rules-alone|closes|restart]
set -euo pipefail
cd "$(dirname "$0")/../.."
mvn -q -B -pl ledger/server -am compile dependency:build-classpath -Dmdep.outputFile=target/classpath
exec "$JAVA_HOME/bin/java" -XX:+UseZGC -Xms2g -Xmx2g --enable-native-access=ALL-UNNAMED \
  --sun-misc-unsafe-memory-access=allow -cp "ledger/server/target/classes:$(cat ledger/server/target/classpath)" \
  experiments/rules-speed/RulesSpeed.java "${1:-bids}"
