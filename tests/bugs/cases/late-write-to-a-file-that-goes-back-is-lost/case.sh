# Class: lost-data
# Needs: a rare fault or timing
# Promise: set-aside, beside-others: a rollback never destroys bytes that it cannot prove to be the job's.
# Happens: As `write-between-proof-and-cut-is-lost`, where no lease can be had since a reader has the file: on a disk, and on tmpfs. Then the line comes just
#   before a new file is removed, and just after the rollback, before the job has written its own again. Each time it is nowhere, with status 0.
# Control: The line is appended just before the kill.
needs_root; needs unshare strace
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../disk ../memory; mount -t tmpfs none ../memory || unsure "needs a tmpfs"
lost=''
for how in read memory new redone; do
  rm -rf ../signs/* ../disk/* ../job ../calls ../strace
  out=$dir/disk/out calls=ftruncate,fallocate
  [ $how != memory ] || out=$dir/memory/out calls=ftruncate
  if [ $how = new ]; then
    calls=unlink,unlinkat
    begin 'meet one' "write $out second" 'meet two'
  else
    begin "open $out w" 'put first' 'meet one' 'put second' 'meet two'
  fi
  save_at one; pass one; at two
  within 10 grep -q second "$out" || unsure "$how: the job did not write"
  [[ $how != read && $how != memory ]] || exec 4<"$out"
  if [ -n "${CONTROL:-}" ]; then
    echo another >>"$out"; kill_worker
  elif [ $how = redone ]; then
    rm ../signs/one; kill_worker; echo another >>"$out"; pass one
  else
    # Names are removed by a longer way, which no filter matches.
    if [ $how = new ]; then only=(-P "$(readlink -f ../job/undo*)/epoch-1$(readlink -f ../job/undo* | sed 's,/[^/]*,/..,g')/..$out"); else only=(-P "$out"); fi
    strace -f -p $job -o "$dir/calls" "${only[@]}" -e trace=$calls -e inject=$calls:delay_enter=3s:when=1 2>"$dir/strace" 4<&- &
    within 30 grep -q attached "$dir/strace" || unsure "needs the right to trace"
    kill -9 "$(worker 1)"
    within 30 grep -qE "${calls/,/|}" "$dir/calls" || unsure "$how: the file did not go back"
    echo another >>"$out"
    within 30 has_recovered 1 || unsure "$how: no recovery"
  fi
  pass two; succeeds; exec 4<&-
  grep -qs another "${out%/*}"/* ../job/tessellate-set-aside-* || lost+=" $how"
done
[ -z "$lost" ] || bug "status 0, and the other's line is nowhere:$lost"
holds "the other's line is kept each time"
