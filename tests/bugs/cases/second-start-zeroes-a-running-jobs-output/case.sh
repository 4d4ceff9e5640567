# Class: lost-data
# Needs: plain use
# Promise: `output-file`, it ends up whole after the same command; `confirmed-kept`; `no-known-wrong`. A command that is refused changes nothing.
# Happens: A job runs with `>out`, and has a confirmed checkpoint. Its command is given again, as when a script is submitted twice, or a user takes the job for dead.
#   The shell empties `out`, and the run is refused: "another job is running there; wait for it". The first job then ends with 0 and no warning, and discards its checkpoint.
#   All that it had printed is NUL bytes. Natively (NATIVE=1) both runs write the same bytes at the same offsets, and the file is whole.
# Cause: `Heads::watch` (crates/origin/src/files/abroad.rs:116) guards the first bytes of an output only in a standby. An ordinary launcher writes on at its offset,
#   and commits and finishes over the hole. Read, and borne out by own-standby-finishes-an-emptied-output, whose head foresees this.
# Fix: Watch the heads in every launcher, at least once a refused command has named the same file, and then go back to the checkpoint or halt.
#   requeue-is-refused-beside-a-cut-off-launcher loses its output in the same way.
# Control: The second command writes to another file.
# Repeats: 3 of 3 runs; the control holds in 2 of 2
build script
[ -n "${NATIVE:-}" ] || runner=("$ts" run --nodes 2 --job-dir "$dir/job" --)
command=("${runner[@]}" "$dir/script" "print one" "await $dir/go" "print two")
"${command[@]}" >out 2>"$dir/err" & first=$!
within 30 grep -q tick "$dir/err" && { [ -n "${NATIVE:-}" ] || checkpoint; } || unsure "the job did not start"
"${command[@]}" >"out${CONTROL:+2}" 2>"$dir/again" & second=$!
within 30 test -s "$dir/again" || unsure "the second command said nothing"
touch "$dir/go"
ends 30 $second && again=$status && ends 30 $first || unsure "a command did not end"
grep -v tick "$dir/err" "$dir/again"
# A halt that keeps the checkpoint is right too.
[ $status = 0 ] || [ $again = 0 ] || { timeout 40 "${command[@]}" >out 2>"$dir/err"; status=$?; }
printf 'one\ntwo\n' | cmp -s - out || bug "the job ends with $status, and its output is: $(tr '\0\n' '@ ' <out)"
holds "the output is whole"
