# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `no-known-wrong`: a wrong answer stays among the limits only if Linux alone gives it too.
# Shows: With no Tessellate, a program is killed and run again, with the same pipe or file on standard error. It holds if the program's line, a command's line
#   and the start of an unfinished line are each there twice.
. "$here/turns.sh"
count() { grep -o "$1" "$dir/err" | wc -l; }
has_all_twice() { [ "$(count reads=100) $(count bases=7) $(count total=)" = '2 2 2' ]; }
steps=('meet reads=100' 'sh echo bases=7 >&2' 'sh printf total= >&2' 'mkdir-wait ../signs/end' 'sh echo 9 >&2')
for kind in pipe file; do
  : >"$dir/err"; pass reads=100; mkdir ../signs/end
  if [ $kind = pipe ]; then exec 3> >(cat >>"$dir/err"); else exec 3>>"$dir/err"; fi
  "$dir/turns" "${steps[@]}" 2>&3 & job=$!
  at total=; kill -9 $job; wait $job; rmdir ../signs/end
  "$dir/turns" "${steps[@]}" 2>&3 || unsure "the second run failed"
  at total=9; has_all_twice || bug "natively the $kind has: $(xargs <"$dir/err")"
  exec 3>&-; rmdir ../signs/end
done
holds "natively too: $(xargs <"$dir/err")"
