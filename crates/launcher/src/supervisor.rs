//! Waits for a job's next step, and meanwhile watches for the loss of a node.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Error, Result, anyhow};
use tessellate_types::NodeId;
use tessellate_wire::HEARTBEAT;

use crate::fleet::Fleet;
use crate::job::{Event, Job, Trouble};

/// Counted in our own ticks, not read from a clock, so that a pause of the launcher itself is not
/// held against the nodes.
const MISSED_HEARTBEATS_ALLOWED: u32 = 30;
/// A worker that gives up says why on one connection and then closes them all, so the news of its
/// loss can outrun the reason. This is how long the reason is waited for.
const LAST_WORDS: Duration = Duration::from_millis(300);

pub struct Supervisor<'a> {
    job: &'a Job,
    fleet: &'a mut Fleet,
    events: Receiver<Event>,
    next_tick: Instant,
    missed_heartbeats: Vec<u32>,
}

impl<'a> Supervisor<'a> {
    pub fn new(job: &'a Job, fleet: &'a mut Fleet, events: Receiver<Event>) -> Supervisor<'a> {
        let missed_heartbeats = vec![0; fleet.workers.len()];
        Supervisor { job, fleet, events, next_tick: Instant::now() + HEARTBEAT, missed_heartbeats }
    }

    /// Waits for one answer from every node. `answer` picks them out of the events.
    pub fn gather<T>(&mut self, answer: impl Fn(Event) -> Option<(NodeId, T)>) -> Result<Vec<T>> {
        let mut answers: Vec<_> = self.job.nodes().map(|_| None).collect();
        for _ in self.job.nodes() {
            let (node, value) = answer(self.next()?).ok_or_else(out_of_turn)?;
            answers[node.index()] = Some(value);
        }
        answers.into_iter().collect::<Option<_>>().ok_or_else(out_of_turn)
    }

    /// Waits for the program's exit status.
    pub fn await_end(&mut self) -> Result<u8> {
        match self.next()? {
            Event::Ended(status) => Ok(status),
            _ => Err(out_of_turn()),
        }
    }

    fn next(&mut self) -> Result<Event> {
        loop {
            if Instant::now() >= self.next_tick {
                self.tick()?;
            }
            match self.event_before(self.next_tick) {
                None => {}
                Some(Event::Heartbeat(node)) => self.missed_heartbeats[node.index()] = 0,
                Some(Event::Trouble(node, trouble)) => return Err(self.inquest(node, trouble)),
                Some(event) => return Ok(event),
            }
        }
    }

    fn event_before(&self, deadline: Instant) -> Option<Event> {
        self.events.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok()
    }

    fn tick(&mut self) -> Result<()> {
        self.next_tick = Instant::now() + HEARTBEAT;
        if let Some(origin) = self.job.origin.get() {
            let usage = self.job.usage.lock().iter().copied().sum();
            origin.set_usage(usage);
        }
        for node in self.job.nodes() {
            self.missed_heartbeats[node.index()] += 1;
            if self.missed_heartbeats[node.index()] > MISSED_HEARTBEATS_ALLOWED {
                return Err(self.inquest(node, Trouble::Silent));
            }
        }
        Ok(())
    }

    /// Finds the one line that says why the job cannot go on.
    fn inquest(&mut self, node: NodeId, mut trouble: Trouble) -> Error {
        let deadline = Instant::now() + LAST_WORDS;
        while let Trouble::Lost(_) = trouble {
            match self.event_before(deadline) {
                Some(Event::Trouble(from, reason @ Trouble::Failed(_))) if from == node => {
                    trouble = reason;
                }
                Some(_) => {}
                None => break,
            }
        }
        let name = self.fleet.name(node);
        match trouble {
            Trouble::Failed(why) => anyhow!("{name}: {why}"),
            Trouble::Lost(why) => anyhow!("lost {name}: {}", self.fleet.cause_of_loss(node, why)),
            Trouble::Silent => {
                anyhow!("lost {name}: silent for {:?}", HEARTBEAT * MISSED_HEARTBEATS_ALLOWED)
            }
        }
    }
}

fn out_of_turn() -> Error {
    anyhow!("a worker spoke out of turn")
}
