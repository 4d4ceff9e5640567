# Class: broken-promise
# Needs: plain use
# Promise: `schedulers`: a second submission goes on. docs/launching.md excepts a job's "own files and logs" from the listed names that it is held to.
# Happens: A PBS job runs `python3 asm.py` in the directory of its submission, and stops. PBS then delivers its logs there, as it does by default.
#   The second submission is refused: "asm.o101 has been added". The same job under LSF with `-o lsf.out` goes on.
# Cause: Python lists its script's directory. crates/hosts/src/batch.rs:57 knows only the spooled names, and crates/rollback/src/restore/inputs.rs:216
#   excuses only logs that exist while their submission runs. Read, and the control fits.
# Fix: Remember each submission's final names ($PBS_O_WORKDIR/NAME.oID and .eID), whether or not they exist yet. LSF's spooled `-o out.%J` looks the same.
# Control: The logs are not delivered.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/batch.sh"; needs /usr/bin/python3
cat >asm.py <<END
import json, os, time
print("one", flush=True); os.mkdir("$dir/signs/waiting")
while not os.path.exists("$dir/signs/go"): time.sleep(.02)
print("two")
END
echo 'exec tessellate run -- /usr/bin/python3 asm.py >result' >job.sh
qsub bash job.sh; within 30 test -d "$dir/signs/waiting" || unsure "the job did not start"
kill $script; finish; grep -q 'stopped at checkpoint' "$err" || unsure "it did not stop"
# PBS delivers a job's logs to the directory of its submission, once it has ended.
[ -n "${CONTROL:-}" ] || { mv "$out" asm.o$id; mv "$err" asm.e$id; }
touch "$dir/signs/go"; qsub bash job.sh; finish
[ "$status $(xargs <result)" = "0 one two" ] || bug "the second submission gave $status: $(grep -o 'asm\.[oe][0-9]* has been added' "$err" | xargs)"
holds "it went on"
