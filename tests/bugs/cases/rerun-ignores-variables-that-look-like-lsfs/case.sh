# Class: wrong-answer
# Needs: plain use
# Promise: held-to: the same command is refused for another variable, but for those that only describe the login or the scheduler's job.
# Happens: under LSF, a solver takes the steps of its line search from LS_STEPS. It is stopped, and submitted again with another number. It ends with
#   status 0 and the old one. The case sets LSF's variables by hand.
# Cause: under LSF, every name that began with `LS_`, `EGO_`, `SBD_` and so on was taken for the scheduler's.
# Control: only the scheduler's own variables differ.
# Found by: the model that led the fixes, from the list of known issues
cat >../tool <<'END'
print STDERR "waiting\n"; select undef, undef, undef, 0.01 until -e "../go"; print "$ENV{LS_STEPS}\n";
END
submit() {
  LSB_JOBID=$1 LSB_BATCH_JID=$1 LS_JOBPID=$1 LSF_JOB_TIMESTAMP_VALUE=$1 LS_STEPS=$2 \
    exec "$ts" run --nodes 2 --job-dir "$dir/job" -- perl ../tool >out
}
submit 7 10 2>"$dir/err" & job=$!
within 30 grep -q waiting "$dir/err" || unsure "the job did not start"
kill -TERM $job
{ ends 30 $job && grep 'stopped at' "$dir/err"; } || unsure "the job did not stop"
touch ../go
steps=20; [ -z "${CONTROL:-}" ] || steps=10
submit 8 $steps & ends 60 $! || bug "the job did not end"
[ "$status${CONTROL:-}" != 125 ] || holds "refused"
[ "$status:$(cat out)" = "0:$steps" ] || bug "status $status, and $(cat out) steps in place of $steps"
holds "$steps steps"
