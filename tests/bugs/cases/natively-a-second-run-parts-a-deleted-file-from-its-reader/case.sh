# Class: wrong-answer
# Promise: none. It holds if Linux alone does what `resume-parts-a-deleted-file-from-another-machines-reader` shows.
# Happens: A process reads a file that a program has deleted. The same signal ends the program, and its second run makes a new file. The reader never gets the later lines.
. "$here/turns.sh"
steps=('open spool w+' 'put first' 'meet zero' 'rm spool' 'meet one' 'put second' close)
: >"$dir/err"; "$dir/turns" "${steps[@]}" 2>"$dir/err" & job=$!
at zero; exec 5<spool; pass zero; at one; stop
pass one; "$dir/turns" "${steps[@]}" 5<&- || unsure "the second run failed"
lines=$(xargs <&5); [ "$lines" = first ] || bug "natively the reader got: $lines"
holds "with Linux alone, the reader lacks that line too"
