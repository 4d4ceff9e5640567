# Class: wrong-answer
# Needs: root, for a second user
# Promise: `files`: deleted open files return to the checkpoint.
# Happens: Another user's process reads a file that the job has deleted. After a recovery the job has a copy, so the reader keeps undone lines and never gets later ones.
#   So it is if the job has closed the file since its checkpoint, if both have appended to it, at a second recovery, and for an appended file on tmpfs.
# Control: No worker is lost.
needs_root; needs setpriv unshare
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
. "$here/turns.sh"
mkdir ../memory; mount -t tmpfs -o size=24m none ../memory || unsure "needs a tmpfs"
chmod 777 . ../signs; cp "$ts" "$dir/tessellate"; install -d -o 61001 ../own; chmod 755 "$dir"; ln -s own/job ../job
printf '#!/bin/sh\nXDG_STATE_HOME=%s/own exec setpriv --reuid 61001 --regid 61001 --clear-groups %s/tessellate "$@" 5<&-\n' "$dir" "$dir" >../as-user
chmod +x ../as-user; ts=$dir/as-user
start() {
  rm -rf ../signs/* ../own/job; : >"$dir/err"
  "$ts" run --nodes 3 --job-dir "$dir/own/job" --checkpoint-every 1000h -- "$@" >/dev/null 2>"$dir/err" & job=$!
}
fail() { [ -n "${CONTROL:-}" ] || kill_worker; }
# The second line is how often the program has got there, which the case tells it.
script='sub meet { print STDERR "$_[0]\n"; select undef, undef, undef, .02 until -e "../signs/$_[0]" }
  my ($name, $mode, $closes) = @ARGV;
  open my $spool, $mode, $name or die; syswrite $spool, "first\n"; meet "zero"; unlink $name; meet "one";
  syswrite $spool, -e "../signs/again" ? "second\n" : "undone\n"; close $spool if $closes; meet "two"'
# trial NAME MODE CLOSES FAILURES
trial() {
  start perl -e "$script" "${@:1:3}"
  at zero; exec 5<"$1"; pass zero; save_at one; pass one; at two
  if [ "$4" = 2 ]; then rm ../signs/one; fail; pass one; sleep 1; fi
  rm ../signs/one; fail; pass again one two
  ends 40 $job || unsure "the job did not end"; cat "$dir/err"
  local lines wanted='first second'; lines=$(xargs <&5); exec 5<&-
  [ -z "${CONTROL:-}" ] || wanted='first undone'
  [ "$status $lines" = "0 $wanted" ] || lost+=" [$*: status $status, $lines]"
}
lost=
trial spool '+>' 1 1
trial spool '+>' 0 2
trial ../memory/spool '>>' 0 1
[ -z "$lost" ] || bug "the reader did not get the job's lines:$lost"

start "$dir/turns" 'open log a' 'meet zero' 'rm log' 'meet one' 'put job' 'meet two' 'put last'
at zero; exec 5<log 6>>log; pass zero; save_at one; pass one; at two
echo other >&6; fail; pass two; ends 40 $job || unsure "the job did not end"
[ $status = 125 ] || [ "$(xargs <&5)" = 'job other last' ] || bug "both had appended, and with status $status the reader lacks the last line"
exec 5<&- 6>&-

# One that nobody else has must free its room as it is closed.
start perl -e 'for my $sign ("one", "two") {
    open my $out, "+>", "../memory/scratch" or die; open my $in, "<", "../memory/scratch" or die; unlink "../memory/scratch";
    syswrite($out, "x" x (16 << 20)) == 16 << 20 or die "no room";
    print STDERR "$sign\n"; select undef, undef, undef, .02 until -e "../signs/$sign" }'
save_at one; pass one two; ends 40 $job && [ $status = 0 ] || bug "a scratch file kept its room: $(tail -n 1 "$dir/err")"
holds "the reader got each line, or the job halted"
