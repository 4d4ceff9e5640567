//! Serving the visits that come to this node.

use std::collections::hash_map::Entry;

use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_policy::visits::{Crowds, meeting_place};
use tessellate_protocol::mapping::Asker;
use tessellate_trace::{self as trace, Event};
use tessellate_types::{Access, Page, Span};
use tessellate_visit::{Commit, Obstacle, Runner};

use super::Visits;
use super::bench::Bench;
use super::errand::Errand;
use crate::faults::Parts;
use crate::messages::{Homecoming, PeerReply, Visit, VisitEnd};

#[derive(Default)]
pub struct Host {
    /// Made for the first visit.
    runner: Option<Runner>,
    /// The pages and parts that may be kept.
    kept: FxHashSet<Page>,
    crowds: Crowds,
    /// For each errand that is under way, in order of arrival.
    waiting: FxHashMap<Errand, Vec<Visit>>,
}

impl Host {
    /// They have just come, or have all waited for the errand that is `done`.
    pub fn serve(&mut self, visits: &'static Visits, batch: Vec<Visit>, done: Option<Errand>) {
        let (Host { runner, kept, crowds, waiting }, parts) = (self, &visits.parts);
        if runner.is_none() {
            *runner = Runner::new().ok();
        }
        parts.memory.as_handler(|actions| {
            let (mut bench, mut batch) = (Bench::new(parts, actions, kept), batch.into_iter());
            while let Some(visit) = batch.next() {
                let outcome = match runner.as_mut().filter(|_| visits.lease.is_valid()) {
                    Some(runner) => attempt(parts, runner, &mut bench, crowds, &visit),
                    None => Ok(VisitEnd::Unsuitable),
                };
                match outcome {
                    Ok(end) => parts.link.reply(visit.asker, PeerReply::Visit(end)),
                    Err(errand) => {
                        let (entry, is_repeat) = (waiting.entry(errand), Some(errand) == done);
                        if let Entry::Vacant(_) = entry {
                            visits.errands.send(visits, visit.process, (errand, is_repeat));
                        }
                        let queue = entry.or_default();
                        queue.push(visit);
                        // The rest would fare no better.
                        if is_repeat {
                            queue.extend(&mut batch);
                        }
                    }
                }
            }
        });
    }

    pub fn on_errand_done(&mut self, visits: &'static Visits, errand: Errand, is_possible: bool) {
        let batch = self.waiting.remove(&errand).expect("it was under way");
        if is_possible {
            return self.serve(visits, batch, Some(errand));
        }
        for visit in batch {
            visits.parts.link.reply(visit.asker, PeerReply::Visit(VisitEnd::Unsuitable));
        }
    }

    pub fn send_back(&mut self, visits: &Visits, asker: Asker) {
        for queue in self.waiting.values_mut() {
            if queue.extract_if(.., |visit| visit.asker == asker).count() > 0 {
                visits.parts.link.reply(asker, PeerReply::Visit(VisitEnd::CalledBack));
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }
}

fn attempt(
    parts: &Parts,
    runner: &mut Runner,
    bench: &mut Bench,
    crowds: &mut Crowds,
    visit: &Visit,
) -> Result<VisitEnd, Errand> {
    let _span = trace::span(|| Event::Note { text: "visit served".into(), value: visit.word.0 });
    bench.process = visit.process;
    let outcome =
        runner.run(bench, &visit.visitor, (visit.word, visit.expects_lock), visit.attempts);
    bench.release_files();
    match outcome {
        Ok(commit) => Ok(VisitEnd::Done(Box::new(conclude(parts, bench, crowds, visit, commit)))),
        Err(Obstacle::Lacks(span, access)) => remedy(parts, visit, span, access),
        Err(Obstacle::LacksCode(addr)) => Err(Errand::FetchCode(addr.page().span())),
        Err(Obstacle::Locked(word)) => Err(Errand::AwaitLock(word)),
        Err(Obstacle::FileBusy) => Err(Errand::AwaitFile),
        Err(Obstacle::Unsuitable) => Ok(VisitEnd::Unsuitable),
    }
}

fn conclude(
    Parts { link, .. }: &Parts,
    bench: &mut Bench,
    crowds: &mut Crowds,
    visit: &Visit,
    Commit { visitor, stored: spans, has_locked, is_dense, lacked }: Commit,
) -> Homecoming {
    let mut stored = Vec::new();
    // This node's own visitors lend little, and so store to their own pages too.
    for span in spans.into_iter().filter(|_| has_locked && visit.asker.node != link.id) {
        crowds.on_guarded(span);
        stored.push(bench.keep(span.start));
    }
    stored.sort_unstable();
    stored.dedup();
    let crowd = crowds.on_visit(visit.word.page(), visit.asker.node, link.now());
    let is_bystander = !has_locked && !crowds.is_guarded(visit.word);
    Homecoming { visitor, stored, crowd, is_bystander, is_dense, lacked }
}

/// A page is fetched from another node only once the visitor has said that it is not its own.
fn remedy(parts: &Parts, visit: &Visit, span: Span, access: Access) -> Result<VisitEnd, Errand> {
    let (page, shard) = (span.start.page(), parts.memory.shard(span.start.page().extent()));
    let unit = shard.protocol.place_of(span.start).page();
    let has = shard.holdings(unit.extent());
    let is_here = if access == Access::Read { has.held } else { has.owned }.contains(unit.slot());
    let is_missed = unit.guest_span().contains(visit.word);
    let is_ours =
        is_here || is_missed && meeting_place(page, parts.link.plan.nodes) == parts.link.id;
    match () {
        () if !is_ours && is_missed => Ok(VisitEnd::Elsewhere),
        () if !is_ours && !visit.to_fetch.contains(&page) => Ok(VisitEnd::Lacks(span, access)),
        () if unit.is_part() => Err(Errand::Fetch(span.intersect(page.span()), access)),
        () => Err(Errand::Fetch(page.span(), access)),
    }
}
