//! Which of a machine's networks a job uses.

use std::convert::Infallible;
use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, Result};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interface {
    Named(String),
    /// For machines that give the same network different names.
    InSubnet(IpNet),
}

impl FromStr for Interface {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Interface, Infallible> {
        Ok(text.parse().map_or_else(|_| Interface::Named(text.into()), Interface::InSubnet))
    }
}

impl fmt::Display for Interface {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Interface::Named(name) => write!(f, "on {name}"),
            Interface::InSubnet(subnet) => write!(f, "in {subnet}"),
        }
    }
}

impl Interface {
    /// This machine's.
    pub(crate) fn address(&self) -> Result<IpAddr> {
        let all = if_addrs::get_if_addrs().context("cannot list its network interfaces")?;
        // Such an address means nothing without the name of an interface of the caller's.
        let usable = all.iter().filter(|it| !(it.ip().is_ipv6() && it.is_link_local()));
        let chosen = usable.clone().filter(|it| match self {
            Interface::Named(name) => it.name == *name,
            Interface::InSubnet(subnet) => subnet.contains(&it.ip()),
        });
        chosen.map(|it| it.ip()).min_by_key(IpAddr::is_ipv6).with_context(|| {
            let others = Vec::from_iter(usable.map(|it| format!("{} ({})", it.name, it.ip())));
            format!("it has no address {self}: choose an --interface from {}", others.join(", "))
        })
    }
}
