# Class: wrong answer
# Promise: docs/promises.md, `RightAnswer`.
# Shows: A restore shortens a file that another has open. `FALLOC_FL_COLLAPSE_RANGE` fails after it has freed the range, as it may on a full disk. The file's last block stays zero.
# Limit: 90
needs_root; needs strace mkfs.ext4 unshare fallocate
[ -n "${IS_PRIVATE:-}" ] || IS_PRIVATE=1 exec unshare -m bash -c '. "$lib/lib.sh"; . "$here/case.sh"'
truncate -s 16M ../image && mkfs.ext4 -q -b 4096 ../image && mount -o loop ../image "$PWD" && cd "$PWD" || unsure "cannot mount a loop device"
here=$here/../rollback-deletes-others-file-from-new-directory
. "$here/steps.sh"
begin 'append results a' 'say one' 'await ../go' 'append results b' 'say two' 'await ../end'
said two
kill_launcher
touch ../end
exec 5<results
# The first call only asks, and the second makes room.
strace -f -o "$dir/trace" -P "$PWD/results" -e trace=fallocate -e inject=fallocate:error=ENOSPC:signal=STOP:when=3 "$ts" resume "$dir/job" >/dev/null 5<&- & job=$!
within 30 grep 'stopped by SIGSTOP' "$dir/trace" || unsure "no range was to be collapsed"
fallocate --punch-hole --length 4096 results
kill -CONT "$(awk '/INJECTED/ { print $1 }' "$dir/trace")"
ends 40 $job || unsure "it did not end"
[ $status = 0 ] && printf 'a\nb\n' | cmp - results || bug "status $status, and the file has $(od -An -c results | head -1)"
holds "the file is right"
