# Class: wrong-answer
# Needs: a rare fault or timing
# Promise: `damage`: a damaged checkpoint gives the other copy or an error. `output-again`: the same command gives a new reader the whole output.
#   `output-pipe`: no byte is contradicted.
# Happens: A job that prints down a pipe is stopped. One block of a file in its directory then reads as zeroes, as after a disk's fault or a bad restore.
#   The same command should give the right output or be refused. It sends 4,096 zeroes in place of 700 lines, and exits 0.
# Cause: The output that went out before is kept once, in undo-*/piped-1, with no checksum. Only its length is checked (crates/streams/src/archive.rs:36),
#   and crates/streams/src/spool.rs:100 reads it as it is. Confirmed by the place of the zeroes. The undo log and its kept copies do have checksums.
# Fix: Keep a running hash of the released bytes in the checkpoint, or one for each block, and check before any goes out. By reading, undo-*/logged-1
#   has the same gap (crates/streams/src/transcript.rs:94): it refills Slurm's log, and a script's held file.
# Control: CONTROL=1 damages nothing.
# Found by: a model that tested backups, restores and upgrades, and wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3.
here=$lib/common build printed-halves
command=("$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/printed-halves" "$dir/gate" 100000)
mkfifo "$dir/pipe"; cat "$dir/pipe" >"$dir/first" &
"${command[@]}" >"$dir/pipe" 2>"$dir/err" & job=$!
within 30 grep -q '^half' "$dir/err" && checkpoint && within 10 grep -qx 100000 "$dir/first" && checkpoint || unsure "no checkpoint"
kill $job; ends 30 $job && [ $status = 143 ] || unsure "the job did not stop"
[ -n "${CONTROL:-}" ] || for copy in "$dir"/job/undo-*/piped-1; do
  dd if=/dev/zero of="$copy" bs=4096 seek=50 count=1 conv=notrunc,nocreat status=none || unsure "no copy of the output is kept"
done
touch "$dir/gate"
timeout 40 "${command[@]}" | cat >"$dir/second"; status=${PIPESTATUS[0]}
seq 200000 >"$dir/right"
cmp -n "$(stat -c %s "$dir/second")" "$dir/right" "$dir/second" || bug "status $status, and $(tr -cd '\0' <"$dir/second" | wc -c) zeroes went down the pipe"
[ "$status" = 125 ] || { [ "$status" = 0 ] && cmp "$dir/right" "$dir/second"; } || bug "status $status, with part of the output"
holds "status $status, and no wrong byte was sent"
