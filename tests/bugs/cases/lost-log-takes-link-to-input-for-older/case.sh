# Class: lost job
# Promise: docs/promises.md, `Finishes`
# Shows: the job gives its input a second name after the checkpoint. The undo log is lost. `resume` calls that name older, and the program fails to make it again.
# Limit: 60
build linker
echo A >in
sleep .1
show(){ find . -mindepth 1 -printf '%p:%y:%n:%l\n' | sort | xargs; }
mkdir $dir/nat; cp -a . $dir/nat/cwd; touch $dir/nat/{go,end}; want=$(cd $dir/nat/cwd; $dir/linker 2>/dev/null; show); sleep .1
"$ts" run -n 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/linker" 2> >(cat >"$dir/said") & launcher=$!
within 20 grep -qx one "$dir/said" && sleep .1 && checkpoint >/dev/null || unsure "it did not start"
sleep .1; touch ../go
within 20 grep -qx two "$dir/said" || unsure "it made no links"
kill -9 $launcher; wait $launcher 2>/dev/null
rm -r "$dir"/job/undo-*; touch ../end
said=$(timeout 30 "$ts" resume "$dir/job" 2>&1); [ $? = 125 ] || unsure "it did not ask: $said"
while read -r name was old; do case $was in '') rm -r "$name" ;; '(was') mv -T "$name" "${old%)}" ;; esac; done < <(tail -n 1 <<<"$said" | sed 's/.*: //; s/, /\n/g')
l=${said##*: }; l=${l//$dir\/cwd\//}
timeout 30 "$ts" resume "$dir/job" --keep-new-files || bug "status $?, list: $l"
[ "$(show)" = "$want" ] || bug "list: $l; got $(show) want $want"
holds "list: $l"
