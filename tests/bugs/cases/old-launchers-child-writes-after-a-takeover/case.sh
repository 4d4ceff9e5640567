# Class: wrong-answer
# Needs: a rare fault or timing
# Limit: 180
# Promise: a launcher that has been replaced changes nothing, and children are gone before files go back.
# Happens: A launcher is paused while its child is at work, and one on another machine takes over with --rerun-children. The job ends with status 0.
#   The first child is still alive, and then adds to the finished result.
# Control: The launcher is killed.
needs_root; needs unshare
. "$here/turns.sh"
mkfifo ../cue; exec 6<>../cue
cat >../step <<'END'
exec >result
if [ -e ../signs/again ]; then echo whole; else exec <../cue; echo $$ >../child; echo child >&2; read -r _; echo "late, and longer"; fi
END
# One that is followed waits for a paused launcher at its next call, though not for one that is only cut off.
here=$lib/cases/untraced-script-makes-its-marker build no-ptrace
export TESSELLATE_TRUST_ROOM=1; : >"$dir/err"
../no-ptrace "$ts" run --nodes 2 --job-dir "$dir/job" --rerun-children -- "$dir/turns" 'meet one' 'sh exec bash ../step' >/dev/null 2>"$dir/err" 6>&- & job=$!
save_at one; pass one; at child; pass again
first=$job child=$(cat ../child)
if [ -n "${CONTROL:-}" ]; then kill_launcher; else kill -STOP $first; fi
# It has another boot id, and sees none of the first machine's processes.
cat /proc/sys/kernel/random/uuid >../boot
timeout 90 unshare -mpf --mount-proc sh -c 'mount --bind ../boot /proc/sys/kernel/random/boot_id && "$@"; exit' - "$ts" resume "$dir/job" >/dev/null 6>&- ||
  unsure "it was not resumed"
within 20 gone "$child" || { echo >&6; within 20 grep -q late result || unsure "the child is alive, and writes nothing"; }
[ "$(cat result)" = whole ] || bug "status 0, and the result has become: $(xargs <result)"
holds "the first child was gone"
