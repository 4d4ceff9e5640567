//! Nodes send copies to each other at the addresses that the launcher was given.

use std::net::ToSocketAddrs;

use tessellate_net::Credentials;
use tessellate_store::{Client, at_each};
use tessellate_types::{Epoch, JobId};

/// Those on loopback that another of `addresses` has been seen not to find, each with what to say.
pub fn hidden_on_loopback(
    addresses: &[String],
    credentials: &Credentials,
) -> Vec<(String, String)> {
    let is_loopback = |address: &str| {
        address.to_socket_addrs().is_ok_and(|mut all| all.all(|it| it.ip().is_loopback()))
    };
    let kinds = addresses.iter().zip(at_each(addresses, is_loopback));
    let [near, far] = [true, false]
        .map(|kind| Vec::from_iter(kinds.clone().filter(|it| it.1 == kind).map(|it| &**it.0)));
    if near.is_empty() {
        return Vec::new();
    }
    let client = Client::new(credentials.clone(), JobId(0), Epoch(0));
    let views = at_each(&far, |via| client.are_same_from(via, &near));
    let complain = |(index, hidden): (usize, &&str)| {
        let (via, _) = far.iter().zip(&views).find(|(_, view)| view[index] == Some(false))?;
        let why = format!(
            "{via} cannot reach {hidden} on loopback, so no checkpoint could be made: name that \
             node by an address that the others can reach"
        );
        Some((hidden.to_string(), why))
    };
    near.iter().enumerate().filter_map(complain).collect()
}
