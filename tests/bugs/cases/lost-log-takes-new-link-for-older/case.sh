# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: after a checkpoint the job gives its named pipe and its symbolic link a second name each. The undo log is lost. `resume` calls those
#   names older than the checkpoint, so the user keeps them, and the program fails when it makes them again.
# Limit: 60
build linker
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/linker" 2> >(cat >"$dir/said") & launcher=$!
within 20 grep -qx one "$dir/said" && sleep .1 && checkpoint || unsure "it did not start"
sleep .1; touch ../go
within 20 grep -qx two "$dir/said" || unsure "it made no links"
kill -9 $launcher; wait $launcher
rm -r "$dir"/job/undo-*; touch ../end
said=$(timeout 30 "$ts" resume "$dir/job" 2>&1); [ $? = 125 ] || unsure "it did not ask: $said"
while read -r name note; do [ -n "$note" ] || rm "$name"; done < <(tail -n 1 <<<"$said" | sed 's/.*: //; s/, /\n/g')
timeout 30 "$ts" resume "$dir/job" --keep-new-files || bug "status $?, after: ${said##*: }"
holds "the new names were listed as new"
