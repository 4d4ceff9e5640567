# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`. On Linux one write to a regular file lands in one piece, whatever other processes write.
# Happens: The program runs four commands at once. Each writes one line of 200 KB to standard output, which is a log. The lines are mixed.
# Cause: Commands write to a pipe in the log's place, and that held 64 KiB.
# Control: The output is not held.
needs perl
echo 'select undef, undef, undef, .01 until -e "../go"; syswrite STDOUT, $ARGV[0] x 200000 . "\n"' >../tool
held=--stdout-is-log; [ -z "${CONTROL:-}" ] || held=
"$ts" run --nodes 2 --job-dir "$dir/job" $held -- sh -c 'for it in a b c d; do perl ../tool $it & done; sleep 1; : >../go; wait' >../out || unsure "status $?"
[ "$(tr -s a-d <../out | sort | xargs)" = "a b c d" ] || bug "status 0, and the lines begin $(tr -s a-d <../out | head -c 40 | xargs)"
holds "each line is whole"
