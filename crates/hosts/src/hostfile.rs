//! Host files: ours, and those that PBS, LSF and Grid Engine write.

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use crate::{Host, hostlist};

pub fn read(path: &Path) -> Result<Vec<Host>> {
    let text = fs::read_to_string(path).map_err(Into::into);
    text.and_then(|text| parse(&text)).with_context(|| format!("the host file {}", path.display()))
}

pub fn parse(text: &str) -> Result<Vec<Host>> {
    let (mut hosts, mut places) = (Vec::<Host>::new(), BTreeMap::new());
    for (number, line) in (1..).zip(text.lines()) {
        let is_ours = line.split('#').next().is_some_and(|it| it.contains(['=', '[']));
        for host in parse_line(line).with_context(|| format!("line {number}"))? {
            let name = &host.name;
            let (place, was_ours) = *places.entry(name.clone()).or_insert((hosts.len(), is_ours));
            let Some(first) = hosts.get_mut(place) else {
                hosts.push(host);
                continue;
            };
            // A scheduler repeats a host for each slot, or for each queue.
            ensure!(
                !is_ours && !was_ours,
                "line {number}: {name} is listed twice: write it once, as `{name} slots=CORES`"
            );
            first.cores = first.cores.unwrap_or(1).checked_add(host.cores.unwrap_or(1));
        }
    }
    ensure!(!hosts.is_empty(), "it is empty: write one host on each line");
    Ok(hosts)
}

pub fn parse_line(line: &str) -> Result<Vec<Host>> {
    let mut words = line.split('#').next().unwrap_or_default().split_whitespace().peekable();
    let Some(list) = words.next() else { return Ok(Vec::new()) };
    if let Some((name, number)) = list.split_once(':')
        && number.parse::<u16>().is_ok()
    {
        bail!("for cores write `{name} slots={number}`, and for a port --ssh \"ssh -p {number}\"");
    }
    // Grid Engine writes the slots, and then a queue and a range of processors.
    let cores = words.peek().and_then(|it| it.parse().ok()).map(NonZeroUsize::get);
    let (mut host, has_settings) = (Host { cores, ..Host::default() }, cores.is_none());
    for word in words.filter(|word| has_settings || word.contains('=')) {
        match word.split_once('=') {
            Some(("slots", count)) => {
                let count = count.parse::<NonZeroUsize>().ok();
                host.cores = Some(count.context("slots= takes a number of cores")?.get());
            }
            Some(("address", address)) => host.address = Some(address.into()),
            Some(("machine", machine)) => host.machine = Some(machine.into()),
            Some(("domain", domain)) => host.domain = Some(domain.into()),
            _ => bail!("write slots=, address=, machine= or domain= after a host, not {word}"),
        }
    }
    // ssh would take the dash for an option.
    let names = hostlist::expand(list).filter(|it| !it.iter().any(|name| name.starts_with('-')));
    let names = names.with_context(|| format!("write a host like n1 or n[01-32], not {list}"))?;
    Ok(names.into_iter().map(|name| Host { name, ..host.clone() }).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_has_hosts_then_settings() {
        let hosts = parse("# ours\n\nn[1-2] slots=4 # fast\nme@big address=10.0.0.9\n").unwrap();
        let seen = hosts.iter().map(|it| (&*it.name, it.cores, it.address.as_deref()));
        assert_eq!(
            Vec::from_iter(seen),
            [("n1", Some(4), None), ("n2", Some(4), None), ("me@big", None, Some("10.0.0.9"))]
        );
    }

    #[test]
    fn a_schedulers_lines_add_up() {
        let grid_engine = "a 2 long.q@a UNDEFINED\nb 2 all.q@b <NULL>\na 1 all.q@a 0,0:0,1\n";
        for text in ["a\nb\na\nb\na\n", grid_engine] {
            let seen =
                Vec::from_iter(parse(text).unwrap().into_iter().map(|it| (it.name, it.cores)));
            assert_eq!(seen, [("a".into(), Some(3)), ("b".into(), Some(2))]);
        }
    }

    #[test]
    fn a_mistake_is_placed() {
        for text in [
            "a\na slots=2",
            "a[1-2]\na2",
            "a\nb slots=0",
            "a\nb c",
            "a\nb:2",
            "a\n-oProxyCommand=x",
        ] {
            assert!(format!("{:#}", parse(text).unwrap_err()).starts_with("line 2: "), "{text}");
        }
    }
}
