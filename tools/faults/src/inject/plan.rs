//! What each trial of a campaign does. The seed decides it; the timing is up to the machine.

use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::fault::Fault::{self, *};
use crate::record::Workload;

const SECOND_FAULTS: [Fault; 7] =
    [KillWorker, KillNode, PowerLoss, Isolate, LongPause, DropConnections, KillLauncher];

#[derive(Clone, Debug)]
pub struct Plan {
    pub number: u64,
    pub seed: u64,
    pub workload: Workload,
    pub placement: String,
    pub tree: Tree,
    pub nodes: usize,
    pub stdout_is_file: bool,
    pub migrates: bool,
    pub checkpoint_every_ms: u64,
    /// With the record in etcd.
    pub has_standby: bool,
    pub blows: Vec<Blow>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Tree {
    /// The launcher deals with every node
    Flat,
    /// A chain of nodes, with no room to spare for connections or for messages
    Deep,
    /// What hundreds of nodes have: inner nodes with siblings, fewer connections than peers, one bulk lane
    Narrow,
}

impl Tree {
    pub fn options(self) -> &'static [&'static str] {
        match self {
            Tree::Flat => &[],
            Tree::Deep => &["--fan-out=1", "--connections=0", "--send-queue=64K"],
            Tree::Narrow => &["--fan-out=2", "--connections=2", "--send-queue=256K"],
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Blow {
    pub fault: Fault,
    pub moment: Moment,
    /// On another machine, just as the job begins to recover from the first.
    pub second: Option<Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moment {
    BeforeFirstCheckpoint,
    DuringCheckpoint,
    /// As soon as `tessellate checkpoint` has returned.
    OnConfirmation,
    BetweenCheckpoints,
}

/// Plans trials. Faults are dealt from a shuffled deck, so that every kind comes up equally often.
pub struct Dealer {
    rng: StdRng,
    kinds: Vec<Fault>,
    deck: Vec<Fault>,
}

impl Dealer {
    pub fn new(seed: u64, kinds: Vec<Fault>) -> Dealer {
        Dealer { rng: StdRng::seed_from_u64(seed), kinds, deck: Vec::new() }
    }

    pub fn plan(
        &mut self,
        number: u64,
        workload: Workload,
        placement: String,
        tree: Tree,
        most_faults: usize,
    ) -> Plan {
        let mut blows: Vec<Blow> = Vec::new();
        while blows.len() < most_faults && !blows.last().is_some_and(|it| it.fault.must_be_last()) {
            blows.push(self.blow(blows.is_empty()));
        }
        let rng = &mut self.rng;
        let loses_launcher = blows.iter().any(|blow| blow.fault.ends_launcher());
        let loses_record = blows.iter().any(|blow| blow.fault.loses_record());
        Plan {
            number,
            seed: rng.random::<u32>().into(),
            workload,
            placement,
            tree,
            nodes: rng.random_range(3..=if workload == Workload::Ledger { 5 } else { 3 }),
            stdout_is_file: rng.random_bool(0.3),
            migrates: rng.random_bool(0.3),
            checkpoint_every_ms: [300, 1000, 3000][rng.random_range(0..3)],
            has_standby: loses_launcher
                && !loses_record
                && rng.random()
                && workload != Workload::TalkingLedger,
            blows,
        }
    }

    fn blow(&mut self, is_first: bool) -> Blow {
        if self.deck.is_empty() {
            self.deck = self.kinds.clone();
            self.deck.shuffle(&mut self.rng);
        }
        let fault = self.deck.pop().expect("there is a kind of fault");
        let needs_checkpoint = fault.must_be_last()
            || fault.loses_record()
            || matches!(fault, OldDisk | DamageThenLoss | DamagedLedger);
        let moment = match self.rng.random_range(0..9) {
            0..2 if is_first && !needs_checkpoint => Moment::BeforeFirstCheckpoint,
            0..4 => Moment::DuringCheckpoint,
            4..7 => Moment::OnConfirmation,
            _ => Moment::BetweenCheckpoints,
        };
        let seconds: Vec<_> = SECOND_FAULTS.iter().filter(|it| self.kinds.contains(it)).collect();
        let is_double = matches!(fault, KillWorker | KillNode | PowerLoss | Isolate | LongPause)
            && self.rng.random_bool(0.5);
        let second = seconds.choose(&mut self.rng).filter(|_| is_double).map(|&&fault| fault);
        Blow { fault, moment, second }
    }
}

impl Plan {
    /// No node can hold the ledger, and two just can. Then pages are evicted during checkpoints.
    pub fn is_short_of_memory(&self) -> bool {
        self.workload == Workload::Ledger
            && self.nodes >= 4
            && self.seed.is_multiple_of(2)
            && !self.needs_old_pages()
    }

    /// Then pages are split, and threads run in translated code, when a cut or a fault comes.
    pub fn splits_at_random(&self) -> bool {
        self.workload.is_ledger() && self.seed.is_multiple_of(3)
    }

    /// Then threads are away, and pages withdrawn, when a cut or a fault comes.
    pub fn visits_at_random(&self) -> bool {
        self.workload.is_ledger() && self.seed % 5 == 3
    }

    /// Then pages are kept, and their lines on loan, when a cut or a fault comes.
    pub fn lends_at_random(&self) -> bool {
        self.workload.is_ledger() && self.seed % 7 == 5
    }

    /// Otherwise a rollback past traffic halts the job, and is resumed with that option.
    pub fn resets_connections(&self) -> bool {
        self.workload == Workload::TalkingLedger && self.seed % 4 == 1
    }

    /// A machine that is also back with an old or empty disk, just when its store is asked what it
    /// knows. After those faults alone, the job has gone on without it by then.
    pub fn stale_machine(&self, fault: Fault) -> Option<(usize, Fault)> {
        let disk = [Some(OldDisk), Some(EmptyDisk), None][(self.seed / 3 % 3) as usize]?;
        matches!(fault, Blackout | LoseRecord)
            .then(|| ((self.seed / 9) as usize % self.nodes, disk))
    }

    /// Damage can lie hidden only in what no checkpoint saves again.
    pub fn needs_old_pages(&self) -> bool {
        self.workload.is_ledger() && self.blows.iter().any(|blow| blow.fault == DamageThenLoss)
    }

    pub fn has_clock_jumps(&self) -> bool {
        self.blows.iter().any(|blow| blow.fault == ClockJump)
    }
}
