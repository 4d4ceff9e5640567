# Class: wrong-answer
# Needs: several commands that each write megabytes at once to a held output
# Promise: `as-linux`. On Linux one write to a regular file lands in one piece, whatever other processes write.
# Happens: As commands-mix-long-writes-in-a-held-file, with lines of 20 MB.
# Cause: The pipe that commands write to holds 1 MiB, and Linux lets another writer in whenever it is full.
# Control: The output is not held.
needs perl
echo '$line = $ARGV[0] x 20000000 . "\n"; select undef, undef, undef, .001 until -e "../go"; syswrite STDOUT, $line' >../tool
held=--stdout-is-log; [ -z "${CONTROL:-}" ] || held=
"$ts" run --nodes 2 --job-dir "$dir/job" $held -- sh -c 'for it in a b c d; do perl ../tool $it & done; sleep 2; : >../go; wait' >../out || unsure "status $?"
[ "$(tr -s a-d <../out | sort | xargs)" = "a b c d" ] || bug "status 0, and the lines begin $(tr -s a-d <../out | head -c 40 | xargs)"
holds "each line is whole"
