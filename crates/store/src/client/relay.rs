//! The same call to very many stores, passed on by the stores themselves over a tree.
//!
//! The tree is only a short cut. It brings back successes, and whoever it has none from is then
//! asked directly. So a failure is always learnt at first hand, and a dead store hides no other.

use std::iter;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_protocol::commit::{Mark, Sweep};
use tessellate_types::{Epoch, JobId, NodeId, Tree};

use super::{Client, ask, at_each, wait_up_to};
use crate::request::Request;
use crate::{Error, Inventory};

/// A silent store is waited for again afterwards, so the tree takes this small a part of the patience.
const HASTE: u32 = 8;

/// Most are like the [`Client`]'s method of that name. Each can safely be repeated.
#[derive(Clone, Serialize, Deserialize)]
pub enum Routine {
    List,
    Mark(Mark),
    /// See [`Ledger::witness`](crate::Ledger::witness).
    Witness(u64),
    Collect(Sweep),
    Forget,
}

/// Stores with their depths in the tree. Each is followed by those below it.
type Branches = Vec<(u8, String)>;

/// Answered with the encoded successes of the store itself, and then of those `below`.
#[derive(Serialize, Deserialize)]
pub struct Relay {
    pub job: JobId,
    pub epoch: Epoch,
    pub routine: Routine,
    pub patience: Duration,
    pub below: Branches,
}

pub type Successes = Vec<Option<ByteBuf>>;

impl Client {
    /// The answers are in the order of `stores`.
    pub fn everywhere<T: DeserializeOwned + Send>(
        &self,
        stores: &[impl AsRef<str>],
        routine: Routine,
    ) -> Vec<Result<T, Error>> {
        let request = routine.request(self.job, self.epoch);
        let stores = Vec::from_iter(stores.iter().map(AsRef::as_ref));
        let mut answers = Vec::from_iter(stores.iter().map(|_| None));
        let tree = Tree::new(stores.len() as u16, self.limits.fan_out);
        if tree.height(NodeId::LAUNCHER) > 1 {
            let order = tree.branch(NodeId::LAUNCHER).split_off(1);
            let entry = |&it: &NodeId| (tree.depth(it) as u8, stores[it.index()].to_owned());
            let (patience, below) =
                (self.limits.patience / HASTE, order.iter().map(entry).collect());
            let relay = Relay { job: self.job, epoch: self.epoch, routine, patience, below };
            for (store, bytes) in iter::zip(order, self.pass_on(&relay)) {
                answers[store.index()] = bytes.and_then(|it| tessellate_net::decode(&it).ok());
            }
        }
        let missing = iter::zip(stores, &answers).filter(|(_, answer)| answer.is_none());
        let directly = |store: &str| self.call(store, &request);
        let mut rest = at_each(&Vec::from_iter(missing.map(|it| it.0)), directly).into_iter();
        let fill = |answer: Option<T>| answer.map(Ok).or_else(|| rest.next());
        answers.into_iter().filter_map(fill).collect()
    }

    /// Whether each of `stores` is the same one to the store at `via` as to us. `None` if we
    /// cannot tell.
    pub fn are_same_from(&self, via: &str, stores: &[&str]) -> Vec<Option<bool>> {
        let below = iter::once((0, via.into())).chain(stores.iter().map(|&it| (1, it.into())));
        let Client { job, epoch, patience, .. } = *self;
        let relay = Relay { job, epoch, routine: Routine::List, patience, below: below.collect() };
        let seen = self.pass_on(&relay);
        let compare = |(store, theirs): (&&str, &Option<ByteBuf>)| {
            let ours = seen[0].as_ref().and_then(|_| self.list(store).ok())?;
            let theirs =
                theirs.as_ref().and_then(|it| tessellate_net::decode::<Inventory>(it).ok());
            Some(theirs.is_some_and(|it| it.identity == ours.identity))
        };
        stores.iter().zip(&seen[1..]).map(compare).collect()
    }

    /// One entry for each store below.
    pub(crate) fn pass_on(&self, relay: &Relay) -> Successes {
        let Some(&(top, _)) = relay.below.first() else { return Vec::new() };
        let client = &Client { patience: relay.patience, ..self.clone() };
        std::thread::scope(|scope| {
            let branches = relay.below.chunk_by(|_, next| next.0 > top);
            let ask = |branch| {
                tessellate_sys::thread::start_in(scope, move || client.ask_branch(relay, branch))
            };
            let calls = Vec::from_iter(branches.map(ask));
            calls.into_iter().flat_map(|it| it.join().expect("a panic ends the process")).collect()
        })
    }

    fn ask_branch(&self, relay: &Relay, branch: &[(u8, String)]) -> Successes {
        let ((top, head), below) = branch.split_first().expect("a branch has a head");
        let levels = below.iter().map(|(depth, _)| u32::from(depth - top)).max().unwrap_or(0);
        let relay = Relay { routine: relay.routine.clone(), below: below.into(), ..*relay };
        let answer = self.dial(head).and_then(|mut session| {
            wait_up_to(&session, self.patience * (1 + 2 * levels))?;
            ask(&mut session, &Request::Relay(relay))
        });
        answer.unwrap_or_else(|_| vec![None; branch.len()])
    }
}

impl Routine {
    fn request(&self, job: JobId, epoch: Epoch) -> Request {
        match self.clone() {
            Routine::List => Request::List(job),
            Routine::Mark(mark) => Request::Mark(job, mark),
            Routine::Witness(revision) => Request::Witness(job, epoch, revision),
            Routine::Collect(sweep) => Request::Collect(job, sweep),
            Routine::Forget => Request::Forget(job, epoch),
        }
    }
}
