# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`. On Linux one write to a regular file lands in one piece, whatever other processes write.
# Happens: The program runs four commands at once. Each writes one line of 200 KB to standard output, which is a log. The lines are mixed.
# Cause: Commands write to a pipe in the log's place, and that held 64 KiB.
# Control: The output is not held.
needs perl flock
echo 'open my $gate, "<", "../gate"; warn "ready\n"; flock $gate, 1; syswrite STDOUT, $ARGV[0] x 200000 . "\n"' >../tool
held=--stdout-is-log; [ -z "${CONTROL:-}" ] || held=
exec 9>../gate; flock 9
"$ts" run --nodes 2 --job-dir "$dir/job" $held -- sh -c 'for it in a b c d; do perl ../tool $it & done; wait' >../out 2>../err 9>&- & job=$!
within 60 eval '[ "$(grep -c ready ../err)" = 4 ]' || unsure "the commands did not start"
# So all four are in their writes at once.
kill -STOP $job; flock -u 9; sleep .5; kill -CONT $job
ends 60 $job && [ $status = 0 ] || unsure "the job failed: $(tail -n 1 ../err)"
[ "$(tr -s a-d <../out | sort | xargs)" = "a b c d" ] || bug "status 0, and the lines begin $(tr -s a-d <../out | head -c 40 | xargs)"
holds "each line is whole"
