# Class: hang
# Needs: plain use
# Promise: `as-linux`: a program that ran in a second should not take half a minute.
# Happens: REGRESSION of 3497460b. A job with a directory prints 50,000 warnings, with `2>FILE`. That takes 24 s on a fast local disk, and took 1.3 s.
#   At 5 ms a sync, a million lines take 80 minutes.
# Cause: streams/errors.rs `Notes::save` syncs before each write, under a lock that all threads share. Read, and confirmed by the control.
# Fix: Sync one note that covers a stretch to come, rather than one for each write.
# Control: Standard error is joined to standard output.
# Repeats: 6 of 6 runs; the control 0 of 2
needs perl
run() { "$ts" run --nodes 2 --job-dir "$dir/job$1" -- perl -e 'warn "read $_ is too short\n" for 1..20000'; }
now() { date +%s%3N; }
start=$(now); run 1 >both 2>&1 || unsure "the job failed"; usual=$(($(now) - start))
start=$(now)
if [ -z "${CONTROL:-}" ]; then run 2 >out 2>err; else run 2 >both 2>&1; fi || unsure "the job failed"
took=$(($(now) - start))
[ $took -le $((usual * 4)) ] || bug "$took ms, and $usual ms with 2>&1"
holds "$took ms, and $usual ms with 2>&1"
