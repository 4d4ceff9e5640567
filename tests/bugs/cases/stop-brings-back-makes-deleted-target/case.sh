# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`, `same-command`, `only-time`: a stop never costs the right answer.
# Happens: A recipe is `tessellate run -- tool >$@`, and make's group gets Ctrl-C (or SIGTERM) before the first checkpoint. make deletes the target.
#   The stop then makes it again, empty and with mode 600. The next make says "up to date" and gives 0. So it is with make 4.3 and 4.4, with or without -j.
# Cause: The deletion costs the stop its checkpoint (crates/launcher/src/board.rs:204). So crates/launcher/src/driver.rs:206 undoes the files, which gives
#   standard output its name back. Read; with an earlier checkpoint it holds, which fits.
# Fix: An undo to the start must not bring back a name that others have removed, least of all a file that the shell made. Look also at a stop or refusal that follows a restore.
# Control: The recipe runs natively.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs make perl; here=$lib/common build printed-halves
run="$ts run --nodes 2 --job-dir $dir/job --"; [ -z "${CONTROL:-}" ] || run=
printf 'out:\n\t%s %s/printed-halves %s/go 30 >$@\n' "$run" "$dir" "$dir" >Makefile
env --default-signal perl -e 'setpgrp; exec "make"' >/dev/null 2>"$dir/err" & make=$!
within 30 grep -q half "$dir/err" || unsure "the program did not start"
kill -INT -$make; ends 30 $make || unsure "make did not end"
cat "$dir/err"; grep -q 'Deleting file' "$dir/err" || unsure "make did not delete its target"
touch "$dir/go"; make; status=$?
[ $status = 0 ] || unsure "the second make gave $status"
[ "$(cat out)" = "$(seq 60)" ] || bug "the second make gave 0, with $(wc -l <out) of 60 lines"
holds "the whole output"
