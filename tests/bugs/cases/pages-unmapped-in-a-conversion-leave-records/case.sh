# Class: broken-promise
# Promise: as in `unmapped-addresses-leak`: a worker gives back its records of addresses that have been unmapped
# Happens: pages of 4,000 extents are split and unmapped, at ever new addresses. The directory keeps growing, outside the nodes' budgets.
# Cause: a page that is unmapped while it is being split or joined leaves a record of its extent. Only read.
# Seen: in some runs. Control: the run that splits no page (part of this case).
needs python3; build ever-new
figure() { python3 -c "import json; print(json.load(open('$dir/stats'))['$1'])"; }
entries() { "$ts" run --nodes 2 --placement spread --stats "$dir/stats" "$1" -- "$dir/ever-new" && figure directory_entries; }
plain=$(entries --no-split-pages) && split=$(entries --split-at-random) || unsure "the job failed"
[ "$(figure split_pages)" -gt 0 ] || unsure "no page was split"
said="$split entries are left after $(figure split_pages) splits, against $plain"
[ "$split" -lt $((plain + 20)) ] && holds "$said" || bug "$said"
