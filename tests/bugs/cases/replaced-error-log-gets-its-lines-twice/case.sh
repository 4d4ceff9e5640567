# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`. docs/files-and-failures.md: standard error's file is given its earlier bytes again only if it has been emptied or removed.
# Happens: A job with `2>>err` is stopped. The file is replaced by an equal copy, as by an editor, `sed -i` or `rsync`. The same command gives 0, and all earlier lines are there twice. It held at 761494e3.
# Cause: crates/streams/src/errors.rs, `take_back`: `load` drops a file with another birth, so `is_lost` never looks at its bytes. Read, and the control fits.
# Fix: Before a refill, look for the sealed bytes in the present standard error, whatever its birth.
# Control: The file is not replaced.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs perl
command=("$ts" run --nodes 2 --job-dir "$dir/job" -- perl -e 'warn "one\n"; select undef, undef, undef, 0.01 until -e "../go"; warn "two\n"')
"${command[@]}" >/dev/null 2>>err & job=$!
within 30 grep -qx one err && kill -TERM $job && ends 30 $job && grep -q 'stopped at' err || unsure "the job did not stop"
[ -n "${CONTROL:-}" ] || { cp -p err copy; mv copy err; }
touch ../go; "${command[@]}" >/dev/null 2>>err || unsure "it did not go on"
lines=$(grep -v ^tessellate err | xargs)
[ "$lines" = "one two" ] || bug "status 0, with: $lines"
holds "each line once"
