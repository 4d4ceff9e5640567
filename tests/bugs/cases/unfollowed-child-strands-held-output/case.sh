# Class: lost data
# Promise: docs/failures.md: "A failure costs time, and never the right answer."
# Shows: A child has run a set-user-id program, and so could not be followed. The launcher is killed while it releases the job's last output.
#   `resume` cannot check every file, so it rightly gives no 0. But it also keeps the rest of the output back, for good.
# Limit: 90
build teller
cd "$dir"; cp /bin/true own; chmod u+s own; mkfifo pipe
"$ts" run --nodes 2 --job-dir job --checkpoint-every 1000h -- ./teller >pipe & launcher=$!
exec 3<pipe
# Nothing is released before the exit is committed, and the pipe cannot take it all.
read -rt 40 -u 3 || unsure "no output"
kill -KILL $launcher; wait $launcher; { echo "$REPLY"; timeout 20 cat <&3; } >first; exec 3<&-
resume() { timeout 40 "$ts" resume job "$@" 2>said | cat >>rest; status=${PIPESTATUS[0]}; cat said; }
# If the kill came in the midst of a write, as it often does on few cores, `resume` rightly asks.
resume; ! grep -q -- --output-received said || resume --output-received "$(wc -c <first)"
cat first rest | cmp - <(seq 0 199999) || bug "status $status, and the output is not whole"
[ $status = 125 ] || bug "status $status, though not every file can be checked"
holds "the rest of the output came"
