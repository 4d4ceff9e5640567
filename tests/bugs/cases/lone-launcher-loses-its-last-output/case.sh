# Class: lost-job
# Needs: two ordinary faults
# Promise: `only-time`. `output-pipe`: the next launcher gives exactly the rest, or halts with the range in doubt.
# Happens: A job is down to one machine when its program ends. Its launcher is killed while it releases the output. `resume` says that the job has
#   already ended, and nothing gives the rest.
# Cause: The exit was kept only in the stores, and those take nothing without a second machine.
# Control: No node is lost.
here=$lib/common build printed-halves
start_daemons 2; mkfifo ../pipe
"$ts" run --hosts "$hosts" --key "$dir/key" --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/printed-halves" ../go 100000 >../pipe 2>../err & launcher=$!
exec 3<../pipe
within 30 grep -q half ../err && checkpoint || unsure "no checkpoint: $(cat ../err)"
head -c "$(seq 100000 | wc -c)" <&3 >../got
[ -n "${CONTROL:-}" ] || { kill -9 "${daemons[1]}"; within 60 grep -q 'lost node' ../err || unsure "no recovery"; }
touch ../go
# The pipe cannot take it all.
read -rt 60 -u 3 || unsure "no more output: $(cat ../err)"
kill -KILL $launcher; wait $launcher; { echo "$REPLY"; timeout 20 cat <&3; } >>../got; exec 3<&-
resume() { timeout 80 "$ts" resume "$dir/job" --key "$dir/key" "$@" 2>../said | cat >>../got; status=${PIPESTATUS[0]}; cat ../said; }
resume; ! grep -q -- --output-received ../said || resume --output-received "$(wc -c <../got)"
seq 200000 | cmp - ../got && [ $status = 0 ] || bug "status $status, and $(wc -l <../got) of 200000 lines: $(tail -n 1 ../said)"
holds "the rest of the output came"
