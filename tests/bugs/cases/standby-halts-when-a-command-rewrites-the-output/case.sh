# Class: lost-job
# Needs: an ordinary fault
# Promise: `standby`, `finishes`: a standby finishes the job. CHANGELOG.md halts it only if *others* empty the job's output.
# Happens: A program writes to standard output, which is a file, and at its end runs `sort -o` on that file. Under a standby that has taken over, the job halts
#   with "another process has emptied or changed out". The command has run since the checkpoint, so a plain `resume` halts too. 0.2.0's standby finishes it.
# Cause: `Heads::around` (crates/origin/src/files/abroad.rs) excuses only the program's own calls, and not a child's. A node that stands in has the same check.
#   Read, and the control fits.
# Fix: Take the head anew once a traced child has been seen to write that file.
# Control: CONTROL=1 goes on with a plain `resume`.
# Found by: a model that tested backups and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
needs perl
program='$| = 1; print "b\na\n"; warn "ready\n"; select undef, undef, undef, 0.02 until -e $ARGV[0]; exit(system("sort", "-o", "out", "out") != 0)'
"$ts" run --nodes 2 --job-dir "$dir/job" -- perl -e "$program" "$dir/gate" >out 2>"$dir/err" & job=$!
within 20 grep -q ready "$dir/err" && checkpoint || unsure "no checkpoint"
kill -9 $job; ends 10 $job
touch "$dir/gate"
standby=--standby; [ -z "${CONTROL:-}" ] || standby=
timeout 60 "$ts" resume "$dir/job" $standby >>out 2>"$dir/err"; status=$?
[ $status != 125 ] || bug "the standby halted: $(tail -n 1 "$dir/err")"
[ "$status $(xargs <out)" = "0 a b" ] || unsure "it gave $status, with '$(xargs <out)'"
holds "the standby finished the job"
