# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `together`: with no checkpoint the program starts again, with its files as it found them.
# Happens: REGRESSION against 10ef0cda. Its job reads out/x, renames out to old, makes a new out and writes out/x. It is killed before any checkpoint. This
#   release's `resume`, or the same command, keeps the new out as input: status 0 with 2 for 1, and the user's file is set aside. 10ef0cda itself gives 1.
# Cause: restore/restaged.rs `leave_restaged_directories` knows the job's directories by MadeDirectory and PlacedDirectory, which an old log lacks. Only read.
# Fix: Treat `is_of_older_release` there as a child that is not traced is treated, or take an older directory for the job's.
# Control: This release begins the job.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
old=${RELEASED:-$(dirname "$ts")/../released}/10ef0cda944c86aa76a33676d5259f71f6d84c0b
[ -x "$old" ] || unsure "needs scripts/build-released"
[ -z "${CONTROL:-}" ] || old=$ts
mkdir out; echo 1 >out/x
ts=$old begin "load out/x" "mv out old" "mkdir out" "write out/x 2" "meet a" print
at a; kill_launcher; pass a; resume; finish
[ "$(cat "$dir/out" old/x | xargs)" = "1 1" ] || bug "status 0 with $(cat "$dir/out"), and old/x has $(cat old/x), where Linux gives 1 for both"
holds "the native answer"
