# Class: security
# Promise: docs/security.md: a directory, file or link that another user made is refused with status 125, and nothing is changed
# Shows: what another user can plant above a job's directory, or inside one that is sticky or that their group can write.
# Limit: 120
needs_root; needs setpriv
chmod 755 "$dir"; cp "$ts" "$dir/"; ts=$dir/$(basename "$ts")
as() { setpriv --reuid "$1" --regid 61100 --clear-groups env XDG_STATE_HOME="$dir/home/state" "${@:2}"; }
install -d -m 700 -o 61001 "$dir/home"; echo PATIENT | install -m 600 -o 61001 /dev/stdin "$dir/home/private.tsv"
printf '#!/bin/sh\nwhile [ "$1" != -T ]; do shift; done; shift 2; exec sh -c "$*"\n' >"$dir/ssh"; chmod 755 "$dir/ssh"
printf '%s address=127.0.0.1 machine=%s slots=1\n' a a b b >"$dir/hosts"
local=(--nodes 2 --job-dir) hired=(--hostfile "$dir/hosts" --ssh "$dir/ssh") harm=
# place MODE OWNER PLANT: moves to a new directory, in which the other user runs PLANT.
place() { cd "$(mktemp -dp "$dir")" && chown "$2:61100" . && chmod "$1" . && as 61002 sh -c "$3" || unsure "cannot plant: $3"; }
refused() {
  local before=$(find .)
  as 61001 timeout 20 "$ts" run "${@:2}" -- /bin/true 2>"$dir/said"; local status=$?
  cat "$dir/said"
  [ $status = 125 ] && grep -q 'belongs to user' "$dir/said" && [ "$(find .)" = "$before" ] || harm+="$1; "
}
place 1777 0 'mkdir -m 777 above'; refused "a directory above" "${local[@]}" above/job --stats stats
place 1777 0 "ln -s $dir/home job"; refused "a link" "${local[@]}" job
place 1777 0 'mkdir -m 777 record'; refused "a record" "${local[@]}" .
place 770 61001 :; refused "a directory that a group can write" "${local[@]}" .
place 775 61001 'mkdir -m 777 .tessellate'; refused "./.tessellate" "${hired[@]}"
place 777 0 :; refused "a --store without the sticky bit" "${hired[@]}" --job-dir "$dir/home/job" --store .
place 1777 61001 "ln -s $dir/home/private.tsv status.new"; as 61001 timeout 20 "$ts" run "${local[@]}" . -- /bin/true
grep -qx PATIENT "$dir/home/private.tsv" || harm+="a link in a note's place; "
place 2775 61002 :; as 61001 timeout 20 "$ts" run "${hired[@]}" -- /bin/true || bug "a job does not run in a project's directory"
[ -z "$harm" ] || bug "these were trusted: $harm"
holds "nothing that was planted was used"
