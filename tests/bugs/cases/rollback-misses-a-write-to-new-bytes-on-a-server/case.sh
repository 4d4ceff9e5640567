# Class: lost-data
# Needs: root, for a FUSE mount
# Promise: `beside-others`: what others have written survives a rollback, or is set aside.
# Happens: On a file server, the job adds to its files after its checkpoint, and makes another. A process corrects a word in each, and keeps its length. The rollback undoes that, with no copy or warning.
# Control: There is no failure.
. "$lib/common/server.sh"
out=../served
for failure in kill_worker 'kill_launcher; resume'; do
  rm -rf ../signs/* ../job "${out:?}"/* $out/.tessellate-*
  begin "append $out/log first" "open $out/table w" 'put first' 'meet one' \
    "append $out/log mistake" 'put mistake' "mkdir $out/parts" "write $out/parts/new mistake" 'meet two' 'put last'
  save_at one; pass one; at two
  correct() { printf %s "$3" | dd of="$out/$1" bs=1 seek="$2" conv=notrunc,fsync status=none; }
  correct log 6 fixed-1; correct table 6 fixed-2; correct parts/new 0 fixed-3
  [ -n "${CONTROL:-}" ] || eval "$failure"
  pass two; ends 40 $job && [ $status = 0 ] || unsure "$failure: the job did not finish: $(cat "$dir/err")"
  cat "$dir/err"
  for word in fixed-{1,2,3}; do
    grep -rqs $word ../real ../job/tessellate-set-aside-* || bug "$failure: $word is nowhere"
  done
  [ -z "${CONTROL:-}" ] || continue
  grep -q 'tessellate-set-aside-.*-new-\*' "$dir/err" || bug "$failure: no warning names the new file's copy"
  [ "$(cd ../real && echo * parts/* && cat log table parts/new | xargs)" = $'log parts table parts/new\nfirst mistake first mistake last mistake' ] ||
    bug "$failure: the results are not the native ones: $(cd ../real && grep -r '' ./*)"
done
holds "each of the other's writes is kept, and the results are right"
