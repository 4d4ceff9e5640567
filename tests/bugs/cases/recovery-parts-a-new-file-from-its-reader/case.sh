# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`.
# Happens: After its checkpoint a job makes a file, and another process opens it to read. A node is lost, and the job makes the file anew. The reader gets a part of
#   the lines and a clean end, and the job ends with status 0. So it is if the job has yet to write the file, has made its directory too, loses two nodes, or renames it in the end.
# Control: No node is lost.
. "$here/turns.sh"
short=
for how in begun empty twice inner renamed; do
  rm -rf ../signs/* ../job out sub final; name=out first=('put one' 'meet two') last=(close)
  case $how in
    empty) first=('meet two' 'put one') ;;
    inner) name=sub/out ;;
    renamed) last+=('mv out final') ;;
  esac
  begin 'meet one' 'mkdir sub' "open $name w" "${first[@]}" 'put two' "${last[@]}"
  save_at one; pass one; at two
  exec 5<$name; rm ../signs/one
  [ -n "${CONTROL:-}" ] || kill_worker
  [[ -n ${CONTROL:-} || $how != twice ]] || kill_worker
  pass one two; succeeds
  [ "$(xargs <&5)" = 'one two' ] || short+=" $how"
  exec 5<&-
  left=$(find . -name '*tessellate-*'); [ -z "$left" ] || bug "$how: this was left: $left"
done
[ -z "$short" ] || bug "status 0, and the reader got only a part:$short"
holds "each reader got all of it"
