# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`, `child-input`: a command that is let finish early changes no answer.
# Happens: The program joins `gzip -dc | cut` itself, and a checkpoint lets both finish. It then hears of gzip's end with megabytes unread. Its
#   neighbours are here too: scripts that wait for their writers and others that do not, and commands that tidy up at a signal. All are seen after a resume.
# Cause: Only a pipe's own holders were known to be ahead, and a script's shape told nothing of whom it waits for.
# Control: No checkpoint and no stop.
# Limit: 240
needs /usr/bin/python3 gzip xz zgrep timeout perl
seq 300000 >reads; gzip -k reads; xz -0 -k reads
touch leave; native=$(timeout 60 /usr/bin/python3 "$here/program.py" / 2>/dev/null) || unsure "it fails natively"
rm leave writer
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- /usr/bin/python3 "$here/program.py" "$dir/go" >"$dir/out" 2>"$dir/err" & job=$!
within 90 grep -q waiting "$dir/err" || unsure "it did not start: $(tail -n 2 "$dir/err")"
if [ -z "${CONTROL:-}" ]; then
  # A script that does not wait is let end only once its writer has written all.
  is_written() { local pid; pid=$(cat writer) && [ "$(awk '/^wchar/ {print $2}' "/proc/$pid/io" || echo 9999999)" -ge "$(wc -c <reads)" ]; }
  checkpoint & asker=$!
  within 60 is_written || unsure "no writer was let finish"
  touch leave; wait $asker || within 30 checkpoint || unsure "no checkpoint"
  kill $job; ends 60 $job && [ $status = 143 ] || unsure "it did not stop"
  "$ts" resume "$dir/job" >>"$dir/out" 2>>"$dir/err" & job=$!
fi
touch leave "$dir/go"; ends 90 $job || bug "it does not end, after $(tail -n 1 "$dir/err")"
[ $status = 0 ] && diff - "$dir/out" <<<"$native" || bug "status $status: $(tail -n 1 "$dir/err")"
holds "the native answer"
