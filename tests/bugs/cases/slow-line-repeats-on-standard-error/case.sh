# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a lost node never costs the right answer.
# Happens: The program writes `reads=` to a pipe on standard error, and later `100`. After a recovery that takes over 1 s, or a checkpoint comes in between,
#   and the reader gets the line twice. If the job goes back to that checkpoint and the count comes out differently, it must still have its start.
# Control: No worker is killed.
needs perl; . "$here/turns.sh"
for count in 100 7; do
  rm -rf "$dir"/{job,pipe} ../signs/* ../there; : >"$dir/err"
  mkfifo "$dir/pipe"; cat "$dir/pipe" >"$dir/err" & reader=$!
  "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e '
    sub await { select undef, undef, undef, .02 until -e "../signs/$_[0]" }
    warn "one\n"; await "one"; syswrite STDERR, "reads="; mkdir "../there"; await "count";
    warn -e "../signs/7" ? "7\n" : "100\n"; warn "two\n"; await "two"' 2>"$dir/pipe" & job=$!
  save_at one; pass one count; at two
  if [ -z "${CONTROL:-}" ]; then
    rm ../signs/count; kill_worker
    within 40 test -d ../there || unsure "the program did not get there again"
    sleep 2; checkpoint || unsure "no checkpoint"
    kill_worker
  fi
  pass $count count two
  ends 40 $job && [ $status = 0 ] && ends 30 $reader || unsure "the job did not end with 0: $(tail -n 1 "$dir/err")"
  said=$(grep -v ^tessellate "$dir/err" | xargs) wanted='one reads=100 two'
  [[ $count = 100 || -n ${CONTROL:-} ]] || wanted+=' reads=7'
  [ "$said" = "$wanted" ] || bug "status 0, and the reader has: $said"
done
holds "the reader has each line once, and whole"
