# Class: broken-promise
# Needs: plain use
# Promise: `right-answer`: a checkpoint that cannot be taken says why.
# Happens: The program has a named pipe open to write, and is stopped. Nothing is saved, and nothing says why.
# Cause: crates/launcher/src/signals.rs dropped the error of `check_bystanders`.
# Control: It writes to a file.
needs perl
[ -n "${CONTROL:-}" ] || { mkfifo out; cat out >/dev/null & }
"$ts" run --nodes 2 --job-dir "$dir/job" -- perl -e 'open F, ">out"; mkdir "../waiting"; sleep 60' 2>"$dir/err" & job=$!
within 30 test -d ../waiting && kill $job && ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
grep 'stopped at checkpoint\|cut a pipe short' "$dir/err" || bug "it said only: $(cat "$dir/err")"
holds "it saved, or said why not"
