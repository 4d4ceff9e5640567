# Class: wrong-answer
# Needs: plain use
# Promise: right-answer: written files return to the checkpoint. confirmed-kept: what the program did before a checkpoint is never undone.
# Happens: a job makes its output under an flock, as HDF5 and netCDF-4 do, and closes it between saves. It is stopped. The user tries the program on a toy input, which overwrites the output.
#   `resume` ends with status 0 and no warning. The output has the toy run's data, and then the job's second half. Its confirmed first half is lost with the checkpoint.
# Cause: any lock makes a file common (crates/rollback/src/restore/wanted.rs, is_common), and `resume` leaves a common file as it is (others.rs:185). Read, and confirmed by the result.
#   By reading, so it is for an older output that the job opens without O_TRUNC.
# Fix: `resume` cannot tell a commit from an overwrite any more than the same command can. Refuse it too, unless the user vouches for the file; or put back one that the job made or emptied.
# Control: the toy run.
# Found by: a model that tested these fixes and wrote none of them
# Repeats: 3 of 3 runs; the control holds in 2 of 2. A regression: release 0.2.0 holds in 3 of 3
needs /usr/bin/python3
program='import fcntl, os, sys, time
def save(mode, text):
    with open("out", mode) as out:
        fcntl.flock(out, fcntl.LOCK_EX)  # As HDF5 does to each file that it writes.
        out.seek(0, 2); out.write(text + sys.argv[1] + " ")
save("w", "first-")
print("waiting", file=sys.stderr)
while sys.argv[1] == "big" and not os.path.exists("../go"): time.sleep(.05)
save("r+", "second-")'
"$ts" run --nodes 3 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 -c "$program" big 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" && checkpoint || unsure "no checkpoint"
kill $job; ends 40 $job || unsure "the job did not stop"
[ -n "${CONTROL:-}" ] || /usr/bin/python3 -c "$program" toy
touch ../go
timeout 60 "$ts" resume "$dir/job"; status=$?
[ "$status" != 0 ] || [ "$(cat out)" = "first-big second-big " ] || bug "status 0, and the output is: $(cat out)"
holds "status $status, and the output is: $(cat out)"
