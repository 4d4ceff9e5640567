# Class: broken-promise
# Needs: plain use
# Promise: `stop`: no work is lost, if there is time and the signal cannot have killed a child or a writer. `workflow`: outputs that the engine deleted come back.
# Happens: make gets SIGTERM, passes it on, and deletes the target. The stop takes no checkpoint, and the job starts afresh. Under ninja it started afresh too.
#   docs/files-and-failures.md admits the rule, but the promises do not.
# Cause: crates/launcher/src/board.rs:204. Its message confirms it.
# Fix: Keep a link or descriptor of each output, and save a file that others have deleted since the signal under its old name.
# Control: .PRECIOUS, so make deletes nothing.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs make; here=$lib/common build halves
printf 'out:\n\t%s run --nodes 2 --job-dir %s/job -- ../halves $@ ../go\n' "$ts" "$dir" >Makefile
[ -z "${CONTROL:-}" ] || echo .PRECIOUS: out >>Makefile
make >/dev/null 2>"$dir/err" & make=$!
within 30 test -s out || unsure "the program did not start"
kill -TERM $make; ends 30 $make && within 30 grep -q 'tessellate: stopped' "$dir/err" || unsure "it did not stop"
cat "$dir/err"
grep -q 'stopped at checkpoint' "$dir/err" || bug "$(grep -o 'no checkpoint was made.*' "$dir/err")"
within 30 eval '[ "$(status "s[\"state\"]")" = stopped ]' || unsure "the launcher did not end"
touch ../go; make >/dev/null 2>"$dir/err"; cat "$dir/err"
grep -q 'going on from' "$dir/err" && [ "$(xargs <out)" = "first half second half" ] || bug "the next make gave: $(xargs <out)"
holds "the stop saved its work"
