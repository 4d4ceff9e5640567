# Class: lost data
# Promise: a program that only writes to a pipe takes nothing out of it.
# Shows: several processes write to a named pipe, whose reader is started again. A job that stopped in between threw away the others' lines that were waiting there.
# Limit: 90
build halves
mkfifo "$dir/pipe"
{ head -c 1000 >first; within 60 test -e leave; } <"$dir/pipe" & reader=$!
exec 7>"$dir/pipe"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/halves" go 5000 >&7 7>&- 2>"$dir/err" & launcher=$!
within 30 grep -q half "$dir/err" && checkpoint && within 30 test -s first || unsure "no checkpoint"
echo "another's line" >&7
touch leave; wait $reader
kill $launcher
ends 30 $launcher || unsure "the job did not stop"
dd if="$dir/pipe" of=rest iflag=nonblock bs=1M count=1
grep -q "another's line" rest || bug "the next reader does not get the other's line"
holds "the other's line is still there"
