# Class: wrong-answer
# Promise: `no-known-wrong`. A halted job can go on.
# Happens: The program does not check a call that never fails for it on Linux. Here it is refused, with a warning. The answer is wrong,
#   and the status is 0.
# Control: The program runs natively.
build punch
touch "$dir/go"
[ "$("$dir/punch")" = 0 ] || unsure "it fails natively"
[ -z "${CONTROL:-}" ] || holds "the page was emptied"
rm "$dir/go" table
"$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/punch" >>out 2>"$dir/err" &
job=$!
within 30 grep -q ready "$dir/err" || unsure "it did not start"
checkpoint || unsure "no checkpoint"
touch "$dir/go"
ends 30 $job || unsure "it did not end"
[ "$status:$(cat out)" != 0:0 ] || holds "the page was emptied"
[ "$status:$(cat out)" = 125: ] || bug "status $status, with the output $(cat out)"
grep 'MADV_REMOVE.*TESSELLATE_ALLOW_REFUSALS=1' "$dir/err" || bug "the halt does not say how to go on"
TESSELLATE_ALLOW_REFUSALS=1 "$ts" resume "$dir/job" >>out || bug "it cannot go on"
[ "$(cat out)" = 7 ] || bug "it went on to print $(cat out)"
holds "it halted, and went on when it was told to"
