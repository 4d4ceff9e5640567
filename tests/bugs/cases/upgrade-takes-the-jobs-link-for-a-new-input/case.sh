# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `together`: with no checkpoint the program starts again, with its files as it found them.
# Happens: REGRESSION against 10ef0cda. Its job reads through the link `in`, and renames a new link over that. It is killed before any checkpoint. This
#   release's `resume` keeps the job's link, so the second sample is read twice: status 0 with 4 for 3. 10ef0cda itself gives 3.
# Cause: restore/others.rs:639 `may_be_unlogged_work` allows for an old log's or a child's work only if it is a regular file. Only read.
# Fix: Do the same for symbolic links. See fresh-start-takes-a-commands-link-for-the-input.
# Control: This release begins the job.
# Repeats: 6 of 6 runs; the control 0 of 2
. "$here/turns.sh"
old=${RELEASED:-$(dirname "$ts")/../released}/10ef0cda944c86aa76a33676d5259f71f6d84c0b
[ -x "$old" ] || unsure "needs scripts/build-released"
[ -z "${CONTROL:-}" ] || old=$ts
sed 's/ON("ln") failed = link/ON("ln") failed = symlink/' "$here/turns.c" | cc -w -xc - -o "$dir/turns" || unsure "cannot build"
echo 1 >s1; echo 2 >s2; ln -s s1 in
ts=$old begin "load in" "ln s2 next" "mv next in" "meet a" "load in" print
at a; kill_launcher; pass a; resume; ends 40 $job || unsure "the job did not end"
[ $status = 0 ] || bug "status $status: $(tail -n 1 "$dir/err")"
[ "$(cat "$dir/out")" = 3 ] || bug "status 0 with $(cat "$dir/out"), where Linux gives 3"
holds "the native answer"
