# Another process appends numbered lines to out, in bursts, while a worker of the job of turns.sh is killed.
save_at one; pass one; at two
# A write at the offset of `>` would land on their lines, as it does natively.
rm "$dir/signs/one"
perl -e 'until (-e "$ARGV[0]/enough") { open my $f, ">>", "out" or die; syswrite $f, "other " . ++$n . "\n" or die for 1 .. 200; close $f } print $n' "$dir" >"$dir/count" & other=$!
within 10 grep -q other out || unsure "nobody appends"
[ -n "${CONTROL:-}" ] || kill_worker
touch "$dir/enough"; wait $other || unsure "the other process failed"
kept=$(cd "${served:-.}" && cat out tessellate-set-aside-* "$dir"/job/tessellate-set-aside-* 2>/dev/null | grep -ao 'other [0-9]*$' | sort -u | wc -l)
[ "$kept" = "$(cat "$dir/count")" ] || bug "only $kept of the other's $(cat "$dir/count") lines are in any file"
pass one two; finish
holds "all $kept lines are kept"
