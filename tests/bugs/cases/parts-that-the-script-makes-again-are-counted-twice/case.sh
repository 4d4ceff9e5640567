# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`, `files`: names that the job has removed return to the checkpoint, or the command is refused ("a name has come that the job ... removed").
# Happens: The script splits its reads into parts, and runs a tool that removes each part as it has used it, and at the end takes whatever is left. After a stop
#   the script splits again. The job goes on with the parts that it had removed back in place, counts them twice, and gives 0 with no warning.
#   `split; tessellate run -- xz x??` and `pigz` likewise end with both x00 and x00.xz. So it is if the tool renames a part to `.done`.
# Cause: A removed input that has its first bytes passes identity/src/check.rs, and the restore does not remove it again. Not confirmed.
# Fix: For the same command, remove such a name again (or set it aside), since the checkpoint has it absent.
# Control: The script splits only once.
# Repeats: 3 of 3 runs; the control 0 of 3.
needs /usr/bin/python3 split
seq 1000 >reads; mkdir "$dir/tools"
cat >"$dir/tools/p.py" <<'END'
import os, sys, time
total = 0
def take(name):
    global total
    total += sum(map(int, open("parts/" + name)))
    os.remove("parts/" + name)
take("00"); take("01")
os.write(2, b"waiting\n")
while not os.path.exists(sys.argv[1]): time.sleep(.02)
while os.listdir("parts"): take(min(os.listdir("parts")))
print(total)
END
script() {
  [[ -n ${CONTROL:-} && -e parts ]] || { mkdir -p parts; split -d -n l/4 reads parts/; }
  exec "$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$dir/tools/p.py" "$dir/go" >"$dir/out"
}
script 2>"$dir/err" & job=$!
within 60 grep -q waiting "$dir/err" || unsure "it did not start"
kill $job; ends 40 $job && [ $status = 143 ] || unsure "it did not stop"
touch "$dir/go"; script 2>"$dir/err2" & job=$!
ends 60 $job || unsure "it did not end"
[ $status != 125 ] || holds "it is refused: $(tail -n 1 "$dir/err2")"
[ "$status $(cat "$dir/out")" = "0 500500" ] || bug "status $status with $(cat "$dir/out"), and natively 500500"
holds "the native answer"
