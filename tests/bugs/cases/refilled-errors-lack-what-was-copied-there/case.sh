# Class: lost-data
# Needs: plain use
# Promise: docs/files-and-failures.md: after `2>FILE`, the new file first gets what the program itself had written.
# Happens: A program puts a line on standard error by `sendfile`, or `copy_file_range`. After a stop and the same command, that line is missing between the others, with 0 and no warning.
# Cause: Those calls seem to pass by `ErrorFile` in crates/streams/src/errors.rs, so the copy counts as whole. Inferred from the control.
# Fix: Have a copy to standard error's file read and write.
# Control: The line goes by `write`.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
build sends; echo two >../two
command=("$ts" run --nodes 2 --job-dir "$dir/job" -- ../sends ${CONTROL:+write})
"${command[@]}" >/dev/null 2>err & job=$!
within 30 grep -qx two err && kill -TERM $job && ends 30 $job && grep -q 'stopped at' err || unsure "the job did not stop"
touch ../go; "${command[@]}" >/dev/null 2>err || unsure "it did not go on"
lines=$(grep -v ^tessellate err | xargs)
[ "$lines" = "one two three" ] || bug "status 0, with: $lines"
holds "all lines"
