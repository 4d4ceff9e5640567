# Class: security
# Promise: docs/security.md: "A sticky directory of yours or root's will do too, and then the same holds for what is in it"
# Shows: in a sticky job directory, another user answers `tessellate checkpoint`, writes what `status` prints, and names the etcd
#   whose record `resume` runs.
# Limit: 90
needs_root; needs setpriv python3
chmod 755 "$dir"; cp "$ts" "$here/other.py" "$dir/"; ts=$dir/$(basename "$ts")
install -d -m 700 -o 61001 "$dir/home"
victim=(setpriv --reuid 61001 --regid 61001 --clear-groups env XDG_STATE_HOME="$dir/home/state" timeout 15 "$ts")
other=(setpriv --reuid 61002 --regid 61002 --clear-groups env PATH=/usr/bin:/bin) harm=
place() { cd "$(mktemp -dp "$dir")" && chmod 1777 . || unsure "no directory"; }
trick() { place; "${other[@]}" python3 "$dir/other.py" "$@" & trick=$!; within 20 test -e ready || unsure "the trick was not set"; }

trick socket; "${victim[@]}" checkpoint "$PWD" && harm+="a socket; "; kill $trick
trick pointer record-location; "${victim[@]}" resume "$PWD" --standby; [ ! -e asked ] || harm+="the record's address; "; kill $trick
place; "${victim[@]}" run --nodes 2 --job-dir . -- /bin/true && "${victim[@]}" status "$PWD" || unsure "no job ran"
chown 61002 status.json; "${victim[@]}" status "$PWD" && harm+="a status; "
[ -z "$harm" ] || bug "these were trusted: $harm"
holds "nothing of the other user's was believed"
