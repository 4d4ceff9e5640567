//! Random calls from three nodes, on three descriptors for two descriptions of one file, and on a
//! fourth for a log. The log notes the state of the file at each byte, which shows any change of order.
//!
//! Wherever a call is served, it is made at that instant on a model that knows nothing of loans,
//! and the two must agree. Answers may overtake each other, and everything is delayed at random.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tessellate_types::{FileVersion, NodeId, Tid, Volume};

use super::*;

const NODES: usize = 3;
const THREADS: usize = 5;
const LARGEST_PIECE: usize = 32;
const INODE: u128 = 7;
const LOG: usize = 3;

#[derive(Clone, Debug)]
enum Call {
    Read(Option<u64>, usize),
    Seek(i64),
    Write(Vec<u8>),
    Size,
    /// `dup2` of this description onto the descriptor.
    Replace(usize),
}

#[derive(Debug, PartialEq)]
enum Answer {
    Bytes(Vec<u8>),
    Number(Option<u64>),
    Done,
}

#[derive(Clone, Debug, PartialEq)]
struct Kernel {
    bytes: Vec<u8>,
    offsets: [u64; 3],
    descriptions: [usize; 4],
    /// Each with the number of bytes that had been written to the file by then.
    log: Vec<(u8, usize)>,
    written: usize,
}

impl Kernel {
    fn serve(&mut self, number: usize, call: &Call) -> Answer {
        let offset = &mut self.offsets[self.descriptions[number]];
        match *call {
            Call::Read(at, len) => {
                let rest = self.bytes.iter().skip(at.unwrap_or(*offset) as usize);
                let bytes: Vec<u8> = rest.take(len).copied().collect();
                *offset += if at.is_none() { bytes.len() as u64 } else { 0 };
                return Answer::Bytes(bytes);
            }
            Call::Seek(by) => {
                return Answer::Number(offset.checked_add_signed(by).inspect(|&to| *offset = to));
            }
            Call::Size => return Answer::Number(Some(self.bytes.len() as u64)),
            Call::Write(ref bytes) if number == LOG => {
                self.log.extend(bytes.iter().map(|&byte| (byte, self.written)));
            }
            Call::Write(ref bytes) => {
                self.written += bytes.len();
                let span = *offset as usize..*offset as usize + bytes.len();
                *offset = span.end as u64;
                self.bytes.resize(self.bytes.len().max(span.end), 0);
                self.bytes[span].copy_from_slice(bytes);
            }
            Call::Replace(description) => self.descriptions[number] = description,
        }
        Answer::Done
    }
}

struct Pending {
    node: usize,
    number: usize,
    call: Call,
    stage: Stage,
}

enum Stage {
    AtNode,
    /// It is reading in place, and may have the bytes.
    Planned(Plan, Option<Vec<u8>>),
    Sent,
    Exclusioned(ExclusionId, Scope),
}

struct World {
    rng: StdRng,
    real: Kernel,
    model: Kernel,
    lender: Lender<()>,
    borrowers: Vec<Borrower>,
    threads: [Option<Pending>; THREADS],
    orders: [VecDeque<(Descriptor, ToBorrower)>; NODES],
    answers: Vec<(usize, Descriptor, ToBorrower)>,
    requests: Vec<(usize, Descriptor, ToLender)>,
    /// Each waits for its exclusion to clear.
    asks: Vec<(usize, usize, ExclusionId)>,
    lent_on_request: u64,
    /// What most calls are, for a while: from which node, on which descriptor, and whether writes.
    fashion: (usize, usize, bool),
    /// How many times rarer it is that something breaks the fashion. Loans then last longer.
    calm: u32,
    served_on_loan: u64,
    lends_in_place: bool,
    read_in_place: u64,
}

fn descriptor(number: usize) -> Descriptor {
    Descriptor { process: Tid(1), number: number as i32 }
}

fn inode(number: usize) -> u128 {
    INODE + u128::from(number == LOG)
}

impl World {
    fn new(seed: u64) -> World {
        let mut rng = StdRng::seed_from_u64(seed);
        let bytes = (0..rng.random_range(0..2000)).map(|_| rng.random()).collect();
        let real =
            Kernel { bytes, offsets: [0; 3], descriptions: [0, 0, 1, 2], log: vec![], written: 0 };
        World {
            rng,
            model: real.clone(),
            real,
            lender: Lender::default(),
            borrowers: (0..NODES).map(|_| Borrower::new(LARGEST_PIECE)).collect(),
            threads: Default::default(),
            orders: Default::default(),
            answers: Vec::new(),
            requests: Vec::new(),
            asks: Vec::new(),
            lent_on_request: 0,
            fashion: (0, 0, false),
            calm: 1,
            served_on_loan: 0,
            lends_in_place: false,
            read_in_place: 0,
        }
    }

    fn invent(&mut self) -> Pending {
        let rng = &mut self.rng;
        let whim = (rng.random_range(0..NODES), rng.random_range(0..3), rng.random());
        if rng.random_ratio(1, 40 * self.calm) {
            self.fashion = whim;
        }
        let (node, number, writes) =
            if rng.random_ratio(1, 20 * self.calm) { whim } else { self.fashion };
        let longest = if rng.random_ratio(1, 10) { LARGEST_PIECE + 2 } else { 6 };
        let len = rng.random_range(1..=longest);
        let near = self.model.offsets[self.model.descriptions[number]] + rng.random_range(0..4);
        let call = match rng.random_range(0..60) {
            0 => Call::Size,
            1 => Call::Replace(rng.random_range(0..2)),
            2 => Call::Seek(rng.random_range(-60..30)),
            _ if writes => Call::Write((0..len).map(|_| rng.random()).collect()),
            3..6 => Call::Read(Some(near), len),
            6..15 => Call::Seek(0),
            _ => Call::Read(None, len),
        };
        let logs = matches!(call, Call::Write(_)) && rng.random_ratio(1, 4);
        Pending { node, number: if logs { LOG } else { number }, call, stage: Stage::AtNode }
    }

    fn step(&mut self, makes_calls: bool) {
        let (thread, node) = (self.rng.random_range(0..THREADS), self.rng.random_range(0..NODES));
        match self.rng.random_range(0..4) {
            0 => {
                self.threads[thread] = match self.threads[thread].take() {
                    None => makes_calls.then(|| self.invent()),
                    Some(pending) => self.advance(pending),
                };
            }
            1 if !self.answers.is_empty() => {
                let chosen = self.rng.random_range(0..self.answers.len());
                let (node, file, answer) = self.answers.swap_remove(chosen);
                self.deliver(node, file, answer);
            }
            2 if !self.requests.is_empty() => {
                let chosen = self.rng.random_range(0..self.requests.len());
                let (node, file, request) = self.requests.swap_remove(chosen);
                self.on_request(node, file, request);
            }
            _ => {
                if let Some((file, order)) = self.orders[node].pop_front() {
                    self.deliver(node, file, order);
                }
            }
        }
        if makes_calls && self.rng.random_ratio(1, 200 * self.calm) {
            let file = descriptor(if self.rng.random() { LOG } else { self.fashion.1 });
            let node = if self.rng.random() { node } else { self.fashion.0 };
            self.borrowers[node].expect_write(file);
            self.poll(node, file);
        }
        if self.rng.random_ratio(1, 4) {
            self.answer_an_ask();
        }
        for (node, file, order) in self.lender.outbox.drain(..) {
            self.orders[node.index()].push_back((file, order));
        }
    }

    fn answer_an_ask(&mut self) {
        let is_clear = |it: &mut (_, usize, _)| self.lender.is_clear(&Scope::Change(inode(it.1)));
        let Some((node, number, exclusion)) = self.asks.extract_if(.., is_clear).next() else {
            return;
        };
        self.lender.lift(exclusion);
        match self.maybe_lend(node, number, true) {
            true => self.lent_on_request += 1,
            false => self.lender.decline(NodeId(node as u16), descriptor(number)),
        }
    }

    fn advance(&mut self, mut pending: Pending) -> Option<Pending> {
        if let Stage::Planned(plan, bytes @ None) = &mut pending.stage {
            let rest = self.real.bytes.iter().skip(plan.range.start as usize);
            *bytes = Some(rest.take(plan.range.clone().count()).copied().collect());
            return Some(pending);
        }
        let Pending { node, number, ref call, ref stage } = pending;
        if let (Stage::AtNode, &Call::Read(at, len)) = (stage, call)
            && let Some(plan) = self.borrowers[node].plan(descriptor(number), at, len)
        {
            return Some(Pending { stage: Stage::Planned(plan, None), ..pending });
        }
        let description = self.real.descriptions[number];
        pending.stage = match stage {
            Stage::AtNode => match self.try_on_loan(node, descriptor(number), call) {
                Attempt::Served(answer) => {
                    assert_eq!(answer, self.model.serve(number, call), "{call:?} on loan");
                    self.served_on_loan += 1;
                    return None;
                }
                Attempt::Wait => Stage::AtNode,
                Attempt::Forward => Stage::Sent,
            },
            Stage::Planned(plan, bytes) => {
                let attempt = self.borrowers[node].commit(descriptor(number), plan);
                self.poll(node, descriptor(number));
                if attempt == Attempt::Served(()) {
                    let answer = Answer::Bytes(bytes.clone().unwrap());
                    assert_eq!(answer, self.model.serve(number, call), "{call:?} in place");
                    self.read_in_place += 1;
                    return None;
                }
                Stage::Sent
            }
            Stage::Sent => {
                let scope = match call {
                    Call::Write(_) => Scope::Change(inode(number)),
                    Call::Replace(_) => Scope::Numbers(number as i32..=number as i32),
                    _ => Scope::Use { description, inode: INODE },
                };
                Stage::Exclusioned(self.lender.impose(scope.clone()), scope)
            }
            Stage::Exclusioned(_, scope) if !self.lender.is_clear(scope) => return Some(pending),
            Stage::Exclusioned(exclusion, scope) => {
                self.lender.lift(*exclusion);
                // The origin would go on with the description that it found. Here it starts again.
                if matches!(*scope, Scope::Use { description: old, .. } if old != description) {
                    return Some(Pending { stage: Stage::Sent, ..pending });
                }
                assert_eq!(self.real.serve(number, call), self.model.serve(number, call));
                self.maybe_lend(node, number, matches!(call, Call::Write(_)));
                let any_node = self.rng.random_range(0..NODES);
                self.maybe_lend(if self.calm == 1 { any_node } else { node }, LOG, true);
                return None;
            }
        };
        Some(pending)
    }

    fn try_on_loan(&mut self, node: usize, file: Descriptor, call: &Call) -> Attempt<Answer> {
        let borrower = &mut self.borrowers[node];
        let attempt = match *call {
            Call::Read(at, len) => borrower.read(file, at, len).map(Answer::Bytes),
            Call::Seek(by) => {
                borrower.seek(file, |old| old.checked_add_signed(by)).map(Some).map(Answer::Number)
            }
            Call::Write(ref bytes) => borrower.write(file, bytes).map(|()| Answer::Done),
            Call::Size | Call::Replace(_) => Attempt::Forward,
        };
        self.poll(node, file);
        attempt
    }

    fn maybe_lend(&mut self, node: usize, number: usize, writes: bool) -> bool {
        let description = self.real.descriptions[number];
        let pledge =
            Pledge { descriptor: descriptor(number), description, inode: inode(number), writes };
        let offset = self.real.offsets[description];
        let lends = self.lender.may_lend(NodeId(node as u16), &pledge) && self.rng.random();
        if lends {
            let terms = match writes {
                true => Terms::Writing,
                _ if self.lends_in_place && self.rng.random_ratio(3, 4) => {
                    Terms::InPlace { offset, place: self.place().into() }
                }
                _ => Terms::Reading { offset, next: offset },
            };
            self.lender.lend(NodeId(node as u16), pledge, terms, ());
        }
        lends
    }

    fn place(&self) -> Place {
        let (volume, len) = (Volume::Network { kind: 0 }, self.real.bytes.len() as u64);
        let version = FileVersion { volume, inode: 0, len, changed: 0 };
        Place { path: Vec::new().into(), version, sample: Default::default(), is_on_disk: false }
    }

    fn run(&mut self) {
        (0..5000).for_each(|_| self.step(true));
        self.calm = 5;
        (0..2000).for_each(|_| self.step(true));
        (0..1000).for_each(|_| self.step(false));
        assert!(self.threads.iter().all(Option::is_none), "a call is stuck");
        self.lender.impose(Scope::Everything);
        (0..300).for_each(|_| self.step(false));
        assert!(self.lender.is_clear(&Scope::Everything), "a loan is stuck");
        assert_eq!(self.real, self.model);
    }

    fn deliver(&mut self, node: usize, file: Descriptor, message: ToBorrower) {
        self.borrowers[node].receive(file, message);
        self.poll(node, file);
    }

    fn poll(&mut self, node: usize, file: Descriptor) {
        let requests = self.borrowers[node].poll(file).into_iter();
        self.requests.extend(requests.map(|(file, request)| (node, file, request)));
    }

    fn on_request(&mut self, node: usize, file: Descriptor, request: ToLender) {
        let answer = match request {
            ToLender::Fetch { from, len } => {
                assert!(len <= LARGEST_PIECE);
                let piece = self.real.bytes.iter().skip(from as usize).take(len).copied();
                ToBorrower::Fetched(Vec::from_iter(piece).into())
            }
            ToLender::Ask => {
                let number = file.number as usize;
                let exclusion = self.lender.impose(Scope::Change(inode(number)));
                return self.asks.push((node, number, exclusion));
            }
            ToLender::Store { runs, returned } => {
                assert!(runs.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() <= LARGEST_PIECE);
                for (file, bytes) in runs {
                    self.real.serve(file.number as usize, &Call::Write(bytes.into_vec()));
                }
                for (file, _) in returned {
                    self.lender.take_back(NodeId(node as u16), file);
                }
                ToBorrower::Stored
            }
            ToLender::Return { offset, .. } => {
                let loan = self.lender.take_back(NodeId(node as u16), file);
                let real = &mut self.real.offsets[loan.pledge.description];
                return *real = offset.unwrap_or(*real);
            }
        };
        self.answers.push((node, file, answer));
    }
}

#[test]
fn loans_cannot_be_told_from_one_kernel() {
    let (mut served_on_loan, mut lent_on_request) = (0, 0);
    for seed in 0..4000 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        world.run();
        served_on_loan += world.served_on_loan;
        lent_on_request += world.lent_on_request;
    }
    println!("{served_on_loan} calls were served on loan");
    assert!(lent_on_request > 1000, "only {lent_on_request} loans were made on request");
    assert!(served_on_loan > 200_000, "only {served_on_loan} calls were served on loan");
}

#[test]
fn nor_can_reads_in_place() {
    let mut read_in_place = 0;
    for seed in 4000..8000 {
        println!("seed {seed}");
        let mut world = World { lends_in_place: true, ..World::new(seed) };
        world.run();
        read_in_place += world.read_in_place;
    }
    assert!(read_in_place > 10_000, "only {read_in_place} reads were made in place");
}
