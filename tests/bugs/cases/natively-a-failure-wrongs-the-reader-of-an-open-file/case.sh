# Class: wrong-answer
# Promise: none. It holds if Linux alone does what `recovery-on-a-server-parts-a-log-from-its-reader` shows.
# Happens: A process has a program's file open to read. The program is killed, and the reader gets a part of the lines and a clean end. If the program appends, a
#   second run does not help: it succeeds, and the reader gets lines twice.
. "$here/turns.sh"
steps=('open out a' 'put one' 'meet one' 'put two' close)
echo header >out; exec 5<out 6<out
: >"$dir/err"; "$dir/turns" "${steps[@]}" 2>"$dir/err" & job=$!
at one; kill_launcher
lines=$(xargs <&5); [ "$lines" = 'header one' ] || bug "natively the reader got: $lines"
pass one; "$dir/turns" "${steps[@]}" || unsure "the second run failed"
lines=$(xargs <&6); [ "$lines" = 'header one one two' ] || bug "natively, after a second run, the reader got: $lines"
holds "with Linux alone, the reader's lines are wrong too"
