# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`, `confirmed-kept`: standard error has each line once.
# Happens: With `2>>err`, a launcher is killed. The next one has come to only some of the undone lines when it is stopped. A third gave the rest again.
#   If the file was emptied at the stop, it lacked those that the second had left out.
# Control: None.
. "$here/turns.sh"
go_on() { "$ts" resume "$dir/job" >>"$dir/out" 2>>"$dir/err" & job=$!; }
for redirection in appends empties; do
  rm -rf "$dir/job" ../signs/* passed
  begin 'meet one' 'meet two' 'write passed yes' 'meet three' 'meet reads=100' 'meet end'
  save_at one; pass one two three reads=100; at end
  kill_launcher; rm ../signs/{two,three}
  go_on
  within 40 test ! -e passed && pass two && within 40 test -s passed && stop || unsure "the second launcher did not get there"
  pass three end
  if [ $redirection = appends ]; then go_on; else resume; fi
  finish
  lines=$(grep -v '^tessellate: ' "$dir/err" | xargs)
  [ "$lines" = "one two three reads=100 end" ] || bug "status 0, and if the shell $redirection the file, it has: $lines"
done
holds "each line once"
