//! Making and ending threads on node 0 without waiting for the origin.
//!
//! While all of the job's threads are here, the origin may deal the node a block of ids. The node then
//! answers those calls by itself, and notes them. The origin's table lags, but nobody can see that:
//!
//! - Any other call is preceded by a report of all that the origin may not have heard.
//! - A call that could change what a thread inherits, a stop, and a thread's leaving the node each
//!   [suspend](Births::suspend) dealing, and report.
//! - The main thread's exit is such a call, so no exit under a deal is the last. Whatever comes from
//!   outside the job pokes that thread, which then makes such a call too.
//!
//! See `journal/one-node/dealt-thread-ids.md`.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex};
use rustc_hash::FxHashSet;
use tessellate_linux::calls::{
    Caller, Deal, NewThread, ProcessCall, ProcessReply, SigSet, Turnover,
};
use tessellate_types::Tid;

/// After n deals in a row that were refused or did not last, the node lets 2^n - 1 births go by.
const MOST_REFUSALS: u32 = 8;

#[derive(Default)]
pub struct Births {
    state: Mutex<State>,
    has_news: Condvar,
}

#[derive(Default)]
struct State {
    deal: Option<Deal>,
    /// That of the last deal, in whose name reports are made.
    main: Option<Caller>,
    /// What the origin may not have heard, and how many events it has.
    news: VecDeque<Turnover>,
    heard: u64,
    suspensions: u32,
    /// Nothing has suspended dealing since the node asked.
    asking: Option<bool>,
    /// They may not have joined the node's table yet.
    made_here: FxHashSet<Tid>,
    refusals: u32,
    births_let_by: u32,
}

/// No deal is in force while this is kept.
pub struct Suspension<'a>(&'a Births);

impl Drop for Suspension<'_> {
    fn drop(&mut self) {
        self.0.state.lock().suspensions -= 1;
    }
}

/// Whether a deal can outlast the call.
fn is_harmless(caller: Caller, call: &ProcessCall) -> bool {
    use ProcessCall::*;
    match call {
        ExitThread(_) => caller.thread != caller.process,
        NewThread | ThreadGone | DealIds(_) | Report { .. } => true,
        Describe | Random(_) | BeginTurn | EndTurn | SwapName(_) | SwapAffinity(_, None) => true,
        _ => false,
    }
}

impl Births {
    /// `None` unless the node can answer by itself.
    pub fn answer(&self, caller: Caller, call: &ProcessCall) -> Option<ProcessReply> {
        let state = &mut *self.state.lock();
        if let ProcessCall::ThreadGone = call {
            state.made_here.remove(&caller.thread);
        }
        let deal = state.deal.as_mut()?;
        let (event, reply) = match *call {
            ProcessCall::NewThread => {
                let tid = deal.ids.pop()?;
                (deal.made, deal.threads) = (deal.made + 1, deal.threads + 1);
                let (ordinal, threads, affinity) = (deal.made, deal.threads, Some(Vec::new()));
                let new = NewThread { tid, ordinal, threads, affinity, pending: SigSet::EMPTY };
                (Turnover::Born { thread: tid, maker: caller.thread }, new.into())
            }
            ProcessCall::ExitThread(code) if caller.thread != deal.main.thread => {
                deal.threads = deal.threads.saturating_sub(1);
                (Turnover::Exited { thread: caller.thread, code }, ().into())
            }
            ProcessCall::ThreadGone => (Turnover::Gone, false.into()),
            _ => return None,
        };
        state.news.push_back(event);
        if state.news.len() == 1 {
            self.has_news.notify_one();
        }
        Some(reply)
    }

    /// For a birth that has no id. If this gives a call, its answer is owed to [`Births::on_deal`].
    /// `joined` lists the threads in the node's table.
    pub fn ask(&self, joined: impl FnOnce() -> Vec<Tid>) -> Option<ProcessCall> {
        let mut state = self.state.lock();
        state.births_let_by += 1;
        let is_due = state.deal.is_some() || state.births_let_by >= 1 << state.refusals;
        if !is_due || state.suspensions > 0 || state.asking.is_some() {
            return None;
        }
        (state.asking, state.births_let_by) = (Some(true), 0);
        let made_here =
            state.deal.is_none().then(|| Vec::from_iter(state.made_here.iter().copied()));
        drop(state);
        Some(ProcessCall::DealIds(made_here.map(|it| [it, joined()].concat())))
    }

    pub fn on_deal(&self, deal: Option<Deal>) {
        let state = &mut *self.state.lock();
        let is_renewal = state.deal.is_some();
        let is_wanted = state.asking.take().expect("the node has asked");
        state.deal = deal.filter(|_| is_wanted);
        state.refusals = if is_renewal { 0 } else { MOST_REFUSALS.min(state.refusals + 1) };
        if let Some(deal) = &mut state.deal {
            deal.ids.reverse();
            state.main = Some(deal.main);
        }
    }

    /// The caller must then report.
    pub fn suspend(&self) -> Suspension<'_> {
        let state = &mut *self.state.lock();
        (state.deal, state.asking) = (None, state.asking.map(|_| false));
        state.suspensions += 1;
        Suspension(self)
    }

    pub fn suspend_for(&self, caller: Caller, call: &ProcessCall) -> Option<Suspension<'_>> {
        (!is_harmless(caller, call)).then(|| self.suspend())
    }

    pub fn note_made_here(&self, thread: Tid) {
        self.state.lock().made_here.insert(thread);
    }

    /// Dealing must be suspended.
    pub fn note_departure(&self, thread: Tid) {
        self.state.lock().made_here.remove(&thread);
    }

    /// Has `send` make the call that reports all so far, if any is needed. Several may do so at once.
    pub fn report(&self, send: impl FnOnce(Caller, ProcessCall)) {
        let state = self.state.lock();
        let Some(main) = state.main.filter(|_| !state.news.is_empty()) else { return };
        let (first, events) = (state.heard, Vec::from_iter(state.news.iter().copied()));
        drop(state);
        let end = first + events.len() as u64;
        send(main, ProcessCall::Report { first, events });
        let state = &mut *self.state.lock();
        state.news.drain(..end.saturating_sub(state.heard) as usize);
        state.heard = state.heard.max(end);
    }

    pub fn await_news(&self) {
        self.has_news.wait_while(&mut self.state.lock(), |state| state.news.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAIN: Caller = Caller { process: Tid(1), thread: Tid(1) };

    fn deal() -> Option<Deal> {
        Some(Deal { ids: vec![Tid(2), Tid(3)], main: MAIN, made: 0, threads: 1 })
    }

    fn is_born(births: &Births) -> bool {
        births.answer(MAIN, &ProcessCall::NewThread).is_some()
    }

    #[test]
    fn a_deal_that_has_crossed_a_suspension_is_dropped() {
        let births = Births::default();
        births.ask(Vec::new).unwrap();
        drop(births.suspend_for(MAIN, &ProcessCall::ExitThread(0)));
        births.on_deal(deal());
        assert!(!is_born(&births));
        let _suspension = births.suspend();
        assert!((0..1000).all(|_| births.ask(Vec::new).is_none()));
    }

    #[test]
    fn a_report_that_overtakes_another_has_all_of_that_too() {
        let births = Births::default();
        let extent = |call| match call {
            ProcessCall::Report { first, events } => (first, events.len()),
            call => panic!("{call:?}"),
        };
        births.ask(Vec::new).unwrap();
        births.on_deal(deal());
        assert!(is_born(&births));
        births.report(|_, slow| {
            assert!(is_born(&births));
            births.report(|_, quick| assert_eq!([slow, quick].map(extent), [(0, 1), (0, 2)]));
            births.answer(MAIN, &ProcessCall::ThreadGone).unwrap();
        });
        let mut last = None;
        births.report(|_, call| last = Some(extent(call)));
        assert_eq!(last, Some((2, 1)));
    }
}
