# Class: hang
# Needs: plain use
# Limit: 240
# Promise: `shortcuts`: a section that writes to a file runs at its lock, on a loan of that file.
# Happens: Threads on eight nodes append records of over 16 KB to one file under one mutex. The file is never lent, so every thread goes to
#   the lock in person. On 32 machines that passed 170 sections a second for two minutes.
# Control: The records are small.
build appends -O2
bytes=20000; [ -z "${CONTROL:-}" ] || bytes=4000
# A file's first write is never on loan, and that can send a short run's threads in person. So one run of three will do.
for _ in 1 2 3; do
  "$ts" run --nodes 8 --cores-per-node 1 --link-delay 2ms --placement spread --stats "$dir/stats" -- "$dir/appends" 64 32 200 $bytes out ||
    bug "the job gave status $?"
  lent=$(python3 -c 'import json,sys; print(json.load(open(sys.argv[1]))["calls_on_loan"])' "$dir/stats")
  [ "$lent" -lt 1024 ] || holds "$lent of 2,048 writes were on loan"
  rm out
done
bug "only $lent of 2,048 writes were on loan"
