//! Puts the questions, in an order that keeps one measurement from disturbing another.

use std::thread;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tessellate_net::{Credentials, Error};

use crate::chart::{Chart, Patient, Row};
use crate::link;
use crate::patient::Question;

/// Longer than a node waits for another, so that the right one is blamed.
const PATIENCE: Duration = Duration::from_secs(90);
/// Each node dials this many of those after it. So up to 33, every pair is tried both ways.
const PEERS: usize = 32;

pub fn examine(patients: Vec<Patient>, credentials: &Credentials) -> Chart {
    let mut chart = Chart::default();
    let machines = all_at_once(&patients, |patient| {
        ask(&patient.address.clone()?, credentials, Question::Machine)
    });
    for (Patient { name, address }, machine) in patients.into_iter().zip(machines) {
        match address.and_then(|address| Ok((address, machine?))) {
            Ok((address, machine)) => chart.rows.push(Row { name, address, machine, link: None }),
            Err(why) => chart.absent.push((name, why)),
        }
    }
    if chart.rows.len() > 1 {
        try_pairs(&mut chart, credentials);
        time_ring(&mut chart, credentials);
        chart.launcher_link = link::measure(&chart.rows[0].address, credentials).ok();
    }
    chart
}

fn try_pairs(chart: &mut Chart, credentials: &Credentials) {
    let rows = &chart.rows;
    let peers = |at: usize| rows.iter().cycle().skip(at + 1).take(PEERS.min(rows.len() - 1));
    let cuts = all_at_once(&Vec::from_iter(0..rows.len()), |&at| {
        let question = Question::Reach(peers(at).map(|peer| peer.address.clone()).collect());
        let errors: Vec<Option<String>> = ask(&rows[at].address, credentials, question)
            .unwrap_or_else(|why| vec![Some(why); PEERS]);
        let cut = |(peer, why): (&Row, Option<String>)| {
            Some((rows[at].name.clone(), format!("{} at {}: {}", peer.name, peer.address, why?)))
        };
        peers(at).zip(errors).find_map(cut)
    });
    chart.cuts.extend(cuts.into_iter().flatten());
}

/// Each node times the link from the next. No node is at two ends in one turn.
fn time_ring(chart: &mut Chart, credentials: &Credentials) {
    let count = chart.rows.len();
    let turn_of = |at: usize| if at == count - 1 && at.is_multiple_of(2) { 2 } else { at % 2 };
    for turn in 0..3 {
        let places = Vec::from_iter((0..count).filter(|&at| turn_of(at) == turn));
        let links = all_at_once(&places, |&at| {
            let next = chart.rows[(at + 1) % count].address.clone();
            ask(&chart.rows[at].address, credentials, Question::Link(next)).flatten()
        });
        for (at, link) in places.into_iter().zip(links) {
            let (name, next) = (&chart.rows[at].name, &chart.rows[(at + 1) % count].name);
            match link {
                Ok(link) => chart.rows[at].link = Some(link),
                Err(_) if chart.cuts.iter().any(|(cut, _)| cut == name) => {}
                Err(why) => chart.cuts.push((name.clone(), format!("{next} for long: {why}"))),
            }
        }
    }
}

fn ask<T: DeserializeOwned>(
    address: &str,
    credentials: &Credentials,
    question: Question,
) -> Result<T, String> {
    let attempt = || -> Result<T, Error> {
        let mut session = link::dial(address, credentials)?;
        session.set_patience(PATIENCE)?;
        session.send(&question)?;
        session.receive()
    };
    attempt().map_err(|error| match error {
        Error::Vacant
        | Error::WrongKey
        | Error::Version { .. }
        | Error::Stranger
        | Error::Nameless => error.to_string(),
        _ => format!("{error}: check that a node runs at {address}, and open that port"),
    })
}

pub fn all_at_once<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|item| scope.spawn(|| work(item))));
        threads.into_iter().map(|thread| thread.join().expect("a panic ends us")).collect()
    })
}
