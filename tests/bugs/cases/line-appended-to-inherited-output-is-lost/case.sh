# Class: lost data
# Promise: docs/files-and-failures.md: what a file that the job only appends to loses "is kept as `tessellate-set-aside-*`".
# Shows: line-appended-by-holder-is-lost-on-other-file-systems, for a file that the job was given with `>>`.
# Cause: the shell has it open, so it cannot be leased, and it is cut all the same (`Plan::apply` in crates/origin/src/undo/restore/patch.rs).
# Tried: nothing. journal/failures/doubtful-bytes-and-links.md weighs two ways.
# Limit: 90
needs_root; needs strace unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
mount -t tmpfs results "$PWD" && cd "$PWD" || unsure "cannot mount"
script='echo a; echo one >&2; until [ -e ../go ]; do :; done; echo b; echo two >&2; until [ -e ../end ]; do :; done'
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- bash -c "$script" >>results 2>"$dir/err" & job=$!
within 30 grep -qx one "$dir/err" && checkpoint && touch ../go && within 30 grep -qx two "$dir/err" || unsure "the job did not start"
kill -9 $job; wait $job
touch ../end "$dir/trace"
exec 5>>results
strace -f -o "$dir/trace" -P "$PWD/results" -e trace=ftruncate -e inject=ftruncate:delay_enter=3s "$ts" resume "$dir/job" >>results 5>&- & job=$!
within 60 eval 'grep -q "ftruncate(" "$dir/trace" || gone $job'
echo late >&5
ends 60 $job && [ $status = 0 ] || unsure "it did not end"
[ "$(grep -v ^late results | xargs)" = "a b" ] || bug "the file has $(xargs <results)"
grep -rqx late . "$dir/job" || bug "another's line is lost"
holds "nobody's lines were lost"
