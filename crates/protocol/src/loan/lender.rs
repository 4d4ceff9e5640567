//! Which loans are out, and which may not be.

use std::mem;
use std::ops::RangeInclusive;

use tessellate_types::NodeId;

use super::{Descriptor, Terms, ToBorrower};

/// What is lent. `description` and `inode` are any numbers that tell those apart.
#[derive(Clone, Copy, Debug)]
pub struct Pledge {
    pub descriptor: Descriptor,
    pub description: usize,
    pub inode: u128,
    pub writes: bool,
}

/// The loans that must not be out while something is done.
#[derive(Clone, Debug)]
pub enum Scope {
    Everything,
    /// Those for writing.
    Writes,
    /// To close or replace these descriptors.
    Numbers(RangeInclusive<i32>),
    /// To use a description's offset, and to see its file's bytes and size.
    Use {
        description: usize,
        inode: u128,
    },
    /// All those of one file.
    File(u128),
    /// To change a file's bytes or size. Earlier writes to any file must land first.
    Change(u128),
}

impl Scope {
    fn covers(&self, pledge: &Pledge) -> bool {
        match *self {
            Scope::Everything => true,
            Scope::Writes => pledge.writes,
            Scope::Numbers(ref numbers) => numbers.contains(&pledge.descriptor.number),
            Scope::Use { description, inode } => {
                pledge.description == description || (pledge.writes && pledge.inode == inode)
            }
            Scope::File(inode) => pledge.inode == inode,
            Scope::Change(inode) => pledge.writes || pledge.inode == inode,
        }
    }
}

impl Pledge {
    /// What its borrower does.
    fn scope(&self) -> Scope {
        let Pledge { description, inode, writes, .. } = *self;
        if writes { Scope::File(inode) } else { Scope::Use { description, inode } }
    }
}

pub struct Loan<T> {
    pub node: NodeId,
    pub pledge: Pledge,
    pub is_recalled: bool,
    /// Whatever the driver needs to serve it.
    pub file: T,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExclusionId(u64);

pub struct Lender<T> {
    /// Oldest first.
    loans: Vec<Loan<T>>,
    exclusions: Vec<(ExclusionId, Scope)>,
    exclusions_imposed: u64,
    /// To be sent in this order.
    pub outbox: Vec<(NodeId, Descriptor, ToBorrower)>,
}

impl<T> Default for Lender<T> {
    fn default() -> Lender<T> {
        Lender { loans: vec![], exclusions: vec![], exclusions_imposed: 0, outbox: vec![] }
    }
}

impl<T> Lender<T> {
    /// The caller may go on once the scope [is clear](Lender::is_clear). It then stays so.
    pub fn impose(&mut self, scope: Scope) -> ExclusionId {
        self.recall(|loan| scope.covers(&loan.pledge));
        self.exclusions_imposed += 1;
        let id = ExclusionId(self.exclusions_imposed);
        self.exclusions.push((id, scope));
        id
    }

    pub fn lift(&mut self, exclusion: ExclusionId) {
        self.exclusions.retain(|(id, _)| *id != exclusion);
    }

    pub fn is_clear(&self, scope: &Scope) -> bool {
        !self.loans.iter().any(|loan| scope.covers(&loan.pledge))
    }

    pub fn may_lend(&self, node: NodeId, pledge: &Pledge) -> bool {
        let writes_elsewhere = |loan: &Loan<T>| loan.pledge.writes && loan.node != node;
        self.is_clear(&pledge.scope())
            && !self.exclusions.iter().any(|(_, it)| it.covers(pledge))
            && !(pledge.writes && self.loans.iter().any(writes_elsewhere))
    }

    pub fn lend(&mut self, node: NodeId, pledge: Pledge, terms: Terms, file: T) {
        assert!(self.may_lend(node, &pledge) && self.find(pledge.descriptor).is_none());
        assert_eq!(pledge.writes, terms == Terms::Writing);
        self.loans.push(Loan { node, pledge, is_recalled: false, file });
        self.outbox.push((node, pledge.descriptor, ToBorrower::Lend(terms)));
    }

    pub fn recall(&mut self, mut is_wanted: impl FnMut(&Loan<T>) -> bool) {
        for loan in &mut self.loans {
            if is_wanted(loan) && !mem::replace(&mut loan.is_recalled, true) {
                self.outbox.push((loan.node, loan.pledge.descriptor, ToBorrower::Recall));
            }
        }
    }

    /// For an `Ask` that has led to no loan.
    pub fn decline(&mut self, node: NodeId, descriptor: Descriptor) {
        self.outbox.push((node, descriptor, ToBorrower::Recall));
    }

    pub fn take_back(&mut self, from: NodeId, descriptor: Descriptor) -> Loan<T> {
        let is_it = |loan: &Loan<T>| (loan.node, loan.pledge.descriptor) == (from, descriptor);
        self.loans.remove(self.loans.iter().position(is_it).expect("only a borrower returns"))
    }

    pub fn find(&self, descriptor: Descriptor) -> Option<&Loan<T>> {
        self.loans.iter().find(|loan| loan.pledge.descriptor == descriptor)
    }

    /// Oldest first.
    pub fn loans(&self) -> &[Loan<T>] {
        &self.loans
    }

    /// For when the borrowers are gone.
    pub fn write_off(&mut self) {
        self.loans.clear();
    }
}
