//! Machines that are listed in a host file, and reached by ssh.

use std::collections::BTreeSet;
use std::fs;
use std::num::NonZeroUsize;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

use crate::{Access, Host, Venue, hostlist};

/// Nobody can answer a prompt. A lost node is noticed long before ssh gives up on it.
const OPTIONS: [&str; 4] =
    ["BatchMode=yes", "ConnectTimeout=20", "ServerAliveInterval=30", "ServerAliveCountMax=10"];

pub fn venue(hostfile: &Path, ssh: &str) -> Result<Venue> {
    let ssh = shlex::split(ssh).filter(|words| !words.is_empty());
    let access = Access::Ssh(ssh.context("--ssh needs a command, like \"ssh -p 2222\"")?);
    let text = fs::read_to_string(hostfile).map_err(Into::into);
    let hosts = text.and_then(|text| parse(&text));
    let hosts = hosts.with_context(|| format!("the host file {}", hostfile.display()))?;
    Ok(Venue::new(access, hosts, None))
}

fn parse(text: &str) -> Result<Vec<Host>> {
    let (mut hosts, mut seen) = (Vec::new(), BTreeSet::new());
    for (number, line) in (1..).zip(text.lines()) {
        for host in parse_line(line).with_context(|| format!("line {number}"))? {
            let name = &host.name;
            ensure!(
                seen.insert(name.clone()),
                "line {number}: {name} is listed twice: write it once, as `{name} slots=CORES`"
            );
            hosts.push(host);
        }
    }
    ensure!(!hosts.is_empty(), "it is empty: write one host on each line");
    Ok(hosts)
}

pub fn parse_line(line: &str) -> Result<Vec<Host>> {
    let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
    let Some(list) = words.next() else { return Ok(Vec::new()) };
    if let Some((name, number)) = list.split_once(':')
        && number.parse::<u16>().is_ok()
    {
        bail!("for cores write `{name} slots={number}`, and for a port --ssh \"ssh -p {number}\"");
    }
    let mut host = Host::default();
    for word in words {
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

pub(crate) fn command(ssh: &[String], host: &Host, executable: &Path) -> Result<Command> {
    let executable = executable.to_str().and_then(|path| shlex::try_quote(path).ok());
    let executable = executable.context("install Tessellate at a path that is plain text")?;
    let mut command = Command::new(&ssh[0]);
    command.args(&ssh[1..]).args(OPTIONS.iter().flat_map(|option| ["-o", option]));
    command.args(["-T", &host.name, "exec", &executable]);
    Ok(command)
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
    fn a_mistake_is_placed() {
        for text in ["a\na", "a\nb slots=0", "a\nb c", "a\nb:2", "a\n-oProxyCommand=x"] {
            assert!(format!("{:#}", parse(text).unwrap_err()).starts_with("line 2: "), "{text}");
        }
    }
}
