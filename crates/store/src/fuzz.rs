//! What `scripts/campaign-fuzz` runs against this crate: any series of requests, at a real store.
//!
//! Each must be answered. The fence and the mark only rise, and whoever is behind the fence
//! changes nothing.

use std::net::TcpListener;
use std::thread;

use tessellate_net::bulk::Stream;
use tessellate_net::{Credentials, Gate, Key, Purpose, Session};
use tessellate_types::{Epoch, JobId};

use crate::client::{Relay, Routine};
use crate::disk::{Directory, format};
use crate::request::{Answer, Request, TRANSFER_PATIENCE};
use crate::{Cause, Ledger, Machine, Store};

const JOB: JobId = JobId(1);
const MOST_REQUESTS: usize = 16;

/// Returns how many requests changed the store, and how many came from behind its fence.
pub fn requests(mut input: &[u8]) -> [usize; 2] {
    let segment = [format::SEGMENT_MAGIC, input].concat();
    let _ = format::check_while_copying(&segment[..], |_| Ok::<(), Cause>(()));

    let root = tempfile::tempdir().unwrap();
    let credentials = Credentials { key: Key::from_secret(&[7; 32]), version: "1.0".into() };
    let store = Store::open(root.path(), Machine("fuzz".into()), credentials.clone()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut gate = Gate::new(listener, credentials.clone()).unwrap();
    let contents = || {
        let (ledger, segments) = Directory(root.path().into()).job(JOB).list().unwrap();
        (ledger.expect("nothing damages it"), segments)
    };

    let [mut changes, mut latecomers] = [0; 2];
    for _ in 0..MOST_REQUESTS {
        let Ok((mut request, rest)) = postcard::take_from_bytes(input) else { break };
        input = rest;
        let (epoch, before) = (confine(&mut request), contents());
        thread::scope(|scope| {
            let server = scope.spawn(|| Store::serve(Some(&store), gate.admit().unwrap().1));
            let dialled = Session::dial(&address, &credentials, Purpose::Store, TRANSFER_PATIENCE);
            let (session, _): (_, Answer<()>) = dialled.unwrap();
            make(session, &request, &segment).expect("the store answers");
            // A scope does not wait for thread-local destructors, whose list then looks leaked.
            let _hung_up = server.join().unwrap();
        });

        let after = contents();
        assert!(rank(&before.0) <= rank(&after.0) && before.0.fence <= after.0.fence);
        let is_late = epoch.is_some_and(|epoch| before.0.admit(epoch).is_err());
        assert!(before == after || (epoch.is_some() && !is_late), "{before:?} became {after:?}");
        changes += usize::from(before != after);
        latecomers += usize::from(is_late);
    }
    [changes, latecomers]
}

fn rank(ledger: &Ledger) -> impl Ord {
    (ledger.closed, ledger.mark.map(|mark| (mark.epoch, mark.checkpoint)))
}

/// Keeps it to one job and off the network. Returns its epoch, if it may change anything.
fn confine(request: &mut Request) -> Option<Epoch> {
    let (job, epoch) = match request {
        Request::Jobs | Request::Pulse => return None,
        Request::List(job) | Request::Trial(job) => (job, None),
        Request::Fence(job, epoch)
        | Request::Witness(job, epoch, _)
        | Request::Discard(job, epoch, _)
        | Request::Forget(job, epoch) => (job, Some(*epoch)),
        Request::Mark(job, mark) => (job, Some(mark.epoch)),
        Request::Collect(job, sweep) => (job, Some(sweep.epoch)),
        Request::Relay(Relay { job, epoch, routine, below, .. }) => {
            below.clear();
            match routine {
                Routine::List => (job, None),
                Routine::Mark(mark) => (job, Some(mark.epoch)),
                Routine::Collect(sweep) => (job, Some(sweep.epoch)),
                Routine::Witness(_) | Routine::Forget => (job, Some(*epoch)),
            }
        }
        Request::Read { segment, .. } => (&mut segment.job, None),
        Request::Draft(segment) => (&mut segment.job, Some(segment.epoch)),
        Request::Put { segment, by, .. } => (&mut segment.job, Some(*by)),
        Request::Copy { segment, to, .. } => {
            to.clear();
            (&mut segment.job, None)
        }
    };
    *job = JOB;
    epoch
}

fn make(mut session: Session, request: &Request, data: &[u8]) -> Result<(), tessellate_net::Error> {
    // An answer of any other type has arrived all the same.
    let is_granted = |session: &mut Session| match session.receive::<Answer<()>>() {
        Err(tessellate_net::Error::Malformed) => Ok(true),
        answer => answer.map(|answer| answer.is_ok()),
    };
    session.send(request)?;
    match (request, is_granted(&mut session)?) {
        (Request::Draft(_), true) => session.send(&())?,
        (Request::Put { .. }, true) => {
            let mut stream = Stream::<Cause>::new(session);
            let sent = stream.write(data).and_then(|()| stream.end());
            let outcome = sent.and_then(|()| stream.confirm());
            let is_unanswered =
                matches!(outcome, Err(Cause::Silent | Cause::Dropped | Cause::Unreachable(_)));
            assert!(!is_unanswered, "{outcome:?}");
            return Ok(());
        }
        _ => return Ok(()),
    }
    is_granted(&mut session).map(drop)
}

#[test]
fn any_requests_are_answered_and_none_gets_past_the_fence() {
    let mut totals = [0; 2];
    for seed in 0..20_u8 {
        let mut noise = blake3::Hasher::new().update(&[seed]).finalize_xof();
        let mut one_request = || {
            let mut bytes = [0; 64];
            noise.fill(&mut bytes);
            let bytes = [&[bytes[0] % 10], &bytes.map(|byte| byte % 4)[1..]].concat();
            let (_, rest) = postcard::take_from_bytes::<Request>(&bytes).ok()?;
            Some(bytes[..bytes.len() - rest.len()].to_vec())
        };
        let script: Vec<u8> = (0..MOST_REQUESTS).filter_map(|_| one_request()).flatten().collect();
        totals.iter_mut().zip(requests(&script)).for_each(|(total, count)| *total += count);
    }
    assert!(totals.iter().all(|&total| total >= 20), "too few changes or latecomers: {totals:?}");
}
