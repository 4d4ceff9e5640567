# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: "With no checkpoint, the files are undone and it starts afresh". `together`: with its files as it found them.
# Happens: REGRESSION since 10ef0cda. A script takes the next batch from a queue by `mv BATCH in`, and the tool renames `in` to `work`. Its launcher is killed before the first checkpoint.
#   The script moves in another batch, which was there all along. The fresh start sets both batches aside, and gives 0 with the answer for no input.
# Cause: rollback/src/restore/restaged.rs, `leave_restaged_directories`, passes over a directory that was born before the last record. Read, and the control fits.
# Fix: Judge by its change time, which a rename sets, or refuse the command.
# Control: The second batch is copied in.
# Repeats: 2 of 2 runs; the control 0 of 1
. "$here/turns.sh"
for batch in ../one ../two; do mkdir $batch; echo 1 >$batch/a; echo 2 >$batch/b; done
mv ../one in
begin "mv in work" "meet a" "count work" print
at a; kill_launcher
if [ -z "${CONTROL:-}" ]; then mv ../two in; else cp -r ../two in; fi
pass a; run; finish
[ "$(cat "$dir/out")" = 2 ] || bug "status 0 with $(cat "$dir/out") inputs, and natively 2"
holds "the native answer"
