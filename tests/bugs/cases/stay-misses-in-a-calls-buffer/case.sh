# Class: broken-promise
# Needs: a testing option
# Limit: 240
# Promise: `shortcuts`: a thread that goes to a lock in person fetches what its section needs before it takes the lock.
# Happens: Threads write a record to a file that is not lent, under one mutex. Only `write` reads the record, so nothing learns that
#   it is needed. About half of the stays miss it with the lock held, which holds up every node for a round trip.
# Control: Files are lent, so few threads go in person.
build appends -O2
loans=--no-file-loans; [ -z "${CONTROL:-}" ] || loans=
stays=0 missed=0
for _ in 1 2 3; do
  "$ts" run --nodes 4 --cores-per-node 1 --link-delay 5ms --placement spread $loans --trace "$dir/trace" --stats "$dir/stats" -- \
    "$dir/appends" 64 30 200 20000 out || bug "the job gave status $?"
  stays=$((stays + $(python3 -c 'import json,sys; print(json.load(open(sys.argv[1]))["stays"])' "$dir/stats")))
  missed=$((missed + $("$ts" trace "$dir/trace" --events | awk -F '\t' '
    $3 != "node 0" { next }
    $5 == "slow system call 1" { until[$4] = $1 + $2 }
    $5 == "miss" && $1 < until[$4] { count++; until[$4] = 0 }
    END { print count + 0 }')))
  rm out "$dir/trace"
done
[ $missed -le $((40 + stays / 3)) ] || bug "$missed writes missed with the lock held, in $stays stays"
holds "$missed writes missed with the lock held, in $stays stays"
