use tessellate_lines::Line;
use tessellate_types::{Access, Addr, FanOut, NodeId, PageSet};

use crate::coverage::Mark;
use crate::model::program::Op;
use crate::model::{Disturbance, Fate, Plan};

/// A situation small enough to search. Threads are numbered in the order that they are added.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub name: &'static str,
    /// Too slow for every test run.
    pub large: bool,
    /// Whether anything may happen before a shootdown is carried out, and before its pager hears of that.
    pub delays_shootdowns: bool,
    pub(super) plan: Plan,
    /// How many of the threads come first, each running alone until it ends or sleeps.
    pub(super) setting_up: usize,
    /// These happen after those threads, one after another.
    pub(super) preparations: Vec<Disturbance>,
    pub(super) disturbances: Vec<Disturbance>,
    pub(super) rights_lent: bool,
    /// What every request and fill wants besides.
    pub(super) want: PageSet,
    /// What a holder may choose to withhold, each time.
    pub(super) withholdings: Vec<PageSet>,
    /// Whether every recall is held back for as long as it can be.
    pub(super) holds: bool,
    pub(super) must_reach: Vec<Mark>,
}

impl Scenario {
    /// The words' pages must be in ascending order.
    pub(super) fn new(name: &'static str, nodes: usize, words: &[Addr]) -> Scenario {
        let pages = words.iter().map(|word| word.page()).collect();
        Scenario {
            name,
            large: false,
            delays_shootdowns: false,
            plan: Plan { budgets: vec![u32::MAX; nodes], pages, ..Plan::default() },
            setting_up: 0,
            preparations: Vec::new(),
            disturbances: Vec::new(),
            rights_lent: true,
            want: PageSet::EMPTY,
            withholdings: vec![PageSet::EMPTY],
            holds: false,
            must_reach: Vec::new(),
        }
    }

    pub(super) fn first(mut self, node: u16, program: impl Into<Vec<Op>>) -> Scenario {
        assert_eq!(self.setting_up, self.plan.threads.len());
        self.setting_up += 1;
        self.thread(node, program)
    }

    pub(super) fn thread(mut self, node: u16, program: impl Into<Vec<Op>>) -> Scenario {
        self.plan.threads.push((NodeId(node), program.into()));
        self
    }

    /// The thread that was added last may migrate.
    pub(super) fn moving_to(self, node: u16) -> Scenario {
        let id = self.plan.threads.len() - 1;
        self.disturbed(Disturbance::Migrate(id, NodeId(node)))
    }

    /// The thread that was added last borrows lines, and guesses these at each miss.
    pub(super) fn borrowing(
        mut self,
        guesses: impl IntoIterator<Item = (Addr, Access)>,
    ) -> Scenario {
        let guesses = guesses.into_iter().map(|(word, access)| (Line::of(word), access));
        self.plan.borrowers.insert(self.plan.threads.len() - 1, guesses.collect());
        self
    }

    pub(super) fn prepared(mut self, disturbance: Disturbance) -> Scenario {
        self.preparations.push(disturbance);
        self
    }

    pub(super) fn disturbed(mut self, disturbance: Disturbance) -> Scenario {
        self.disturbances.push(disturbance);
        self
    }

    pub(super) fn budget(mut self, node: usize, frames: u32) -> Scenario {
        self.plan.budgets[node] = frames;
        self
    }

    pub(super) fn fan_out(mut self, recalls: u16, supplied_pages: u32) -> Scenario {
        self.plan.fan_out = FanOut { recalls, supplied_pages, ..self.plan.fan_out };
        self
    }

    pub(super) fn rounds(mut self, rounds: impl Into<Vec<Fate>>) -> Scenario {
        self.plan.rounds = rounds.into();
        self
    }

    /// It may crash once a checkpoint is committed, and carry on with nodes of these budgets.
    pub(super) fn restarting_with(mut self, budgets: impl Into<Vec<u32>>) -> Scenario {
        self.plan.restarts.push(budgets.into());
        self
    }

    /// Through each of those crashes.
    pub(super) fn keeping_pages(mut self) -> Scenario {
        self.plan.keeps_pages = true;
        self
    }

    /// Every request wants these pages too, and every holder may keep them.
    pub(super) fn wanting(self, want: PageSet) -> Scenario {
        Scenario { want, withholdings: vec![PageSet::EMPTY, want], ..self }
    }

    pub(super) fn holding(self) -> Scenario {
        Scenario { holds: true, ..self }
    }

    pub(super) fn delaying_shootdowns(self) -> Scenario {
        Scenario { delays_shootdowns: true, ..self }
    }

    pub(super) fn without_rights(self) -> Scenario {
        Scenario { rights_lent: false, ..self }
    }

    pub(super) fn total(mut self, word: Addr, total: u32) -> Scenario {
        self.plan.totals.insert(word, total);
        self
    }

    pub(super) fn reaching(self, marks: impl Into<Vec<Mark>>) -> Scenario {
        Scenario { must_reach: marks.into(), ..self }
    }

    pub(super) fn large(self) -> Scenario {
        Scenario { large: true, ..self }
    }
}
