#!/bin/bash
# Usage: interference_experiments.sh start|candidate GROUP. PALDERA_BINARY names the program.
tool=$(dirname "$0")/measure_interference.py
run() {
  echo -n "$1 [$2] ${*:3}: " | sed 's/--//g; s/X_//g'
  env $2 timeout 100 /usr/bin/python3 "$tool" --load "$1" --load-seconds 5 "${@:3}" 2>&1 | tail -12 |
    awk '{ if (NF == 3) printf "%.3g ", $3; else last = $0 } END { print substr(last, 1, 150) }'
}
B="--servers 5 --code 2+3 --io-loops 3 --server-cores 20"
C="--server-cores 6"
F="--stored-gb 10"
D="--stored-gb 10 --flash-size 128MiB"
N="--deleted-files 100000"
case $1$2 in
  start1) run readers ""; run readers "" $B; run readers "" $C; run spinners "" ;;
  candidate1)
    run readers ""; run readers X_WINDOW=256; run readers X_HOLD=700
    run readers "" $B; run readers X_HOLD=700 $B; run readers "" $C; run readers X_HOLD=2500 $C ;;
  start2) run rebuild "" $F; run rebuild "" $D; run rebuild "" --stored-gb 0.01 ;;
  candidate2) run rebuild X_BUSY=0 $F; run rebuild "X_BUSY=0 X_SLICE_MS=4" $F; run rebuild "" $D ;;
  start3) run deletion "" $N; run purge "" $N; run deletion "" $N --io-loops 1 ;;
  candidate3)
    run deletion "" $N; run deletion X_INTERVAL=0 $N; run deletion X_INTERVAL=1000 --deleted-files 25000
    run purge "" $N; run deletion "" $N --io-loops 1 ;;
esac
