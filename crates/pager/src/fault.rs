//! One attempt of a thread to have all the pages of an instruction or a system call at once.
//!
//! They may lie in several shards, so the thread keeps this itself. It asks what is [`Next`], does
//! that, and asks again. However the attempt ends, it then releases every pin.

use smallvec::SmallVec;
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Holdings, Need, Outcome, PinSet};
use tessellate_types::{Extent, Page, PageSet};

use crate::{Clues, Miss};

/// The state in which the thread needs its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Form {
    /// With their content, or as markers if they are split.
    Filled,
    /// The same, for parts that the thread would simply miss again if they had gone. So it may lose
    /// them before it runs, unless they are of several extents.
    Fleeting,
    /// With their content, and not split.
    Whole,
    /// Not split. Those that were never touched stay unpopulated.
    WholeAsIs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Give the next [`Fault::miss`] to its extent's pager, and its outcome to [`Fault::on_outcome`].
    Miss,
    /// Call [`Pager::allow_parts`](crate::Pager::allow_parts).
    AllowParts(Extent, PageSet),
    /// Give this pinned page what its mapping says, and perhaps its neighbours too.
    Fill { page: Page, want: PageSet, unpopulated: PageSet },
    /// The attempt has failed. Try again once there may be room.
    MakeRoom,
    /// The attempt has failed. Try again once this page has been joined.
    Join(Page),
    /// All are pinned.
    Run,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fault {
    needs: SmallVec<[Need; 2]>,
    form: Form,
    pins: PinSet,
    /// What the last outcome has left to do.
    sequel: Option<Sequel>,
    were_unpopulated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Sequel {
    AllowParts,
    /// These may be unpopulated.
    Fill(PageSet),
    MakeRoom,
}

impl Fault {
    /// `needs` is in ascending order of extent.
    pub fn new(needs: &[Need], form: Form) -> Fault {
        let (needs, pins) = (SmallVec::from_slice(needs), PinSet::default());
        Fault { needs, form, pins, sequel: None, were_unpopulated: false }
    }

    pub fn next(&mut self, holdings: impl Fn(Extent) -> Holdings) -> Next {
        if let Some(next) = self.follow_outcome(&holdings) {
            return next;
        }
        if self.pins.len() < self.needs.len() {
            return Next::Miss;
        }
        let split = |need: &Need| {
            let slot = (need.pages & holdings(need.extent).split).slots().next();
            slot.map(|slot| need.extent.page(slot))
        };
        match self.form {
            Form::Filled | Form::Fleeting => Next::Run,
            Form::Whole | Form::WholeAsIs => {
                self.needs.iter().find_map(split).map_or(Next::Run, Next::Join)
            }
        }
    }

    fn follow_outcome(&mut self, holdings: impl Fn(Extent) -> Holdings) -> Option<Next> {
        let (sequel, Need { extent, pages, want, .. }) = (self.sequel.take()?, self.last_need());
        match sequel {
            Sequel::MakeRoom => Some(Next::MakeRoom),
            Sequel::AllowParts => Some(Next::AllowParts(extent, pages)),
            Sequel::Fill(unseen) => {
                let unpopulated = holdings(extent).unpopulated();
                let page = extent.page((unseen & unpopulated).slots().next()?);
                let left = (unseen & unpopulated) - page.as_set();
                self.sequel = (!left.is_empty()).then_some(Sequel::Fill(left));
                self.were_unpopulated = true;
                Some(Next::Fill { page, want, unpopulated })
            }
        }
    }

    /// Follows [`Next::Miss`].
    pub fn miss(&mut self, ticket: Ticket, clues: Clues) -> Miss {
        let need = self.needs[self.pins.len()];
        self.pins.add(need.extent, ticket);
        Miss::new(ticket, need, self.shares_pin(), clues)
    }

    pub fn on_outcome(&mut self, outcome: Outcome) {
        let need = self.last_need();
        self.sequel = match outcome {
            Outcome::NoRoom => Some(Sequel::MakeRoom),
            Outcome::Pinned { is_populated } if need.extent.is_parts() => {
                self.were_unpopulated |= !is_populated;
                Some(Sequel::AllowParts)
            }
            Outcome::Pinned { is_populated: false } if self.form != Form::WholeAsIs => {
                Some(Sequel::Fill(need.pages))
            }
            Outcome::Pinned { .. } => None,
            Outcome::Discarded => unreachable!("a fault discards nothing"),
        };
    }

    /// The next to [release](crate::Pager::release).
    pub fn pop_pin(&mut self) -> Option<(Extent, Ticket)> {
        self.pins.pop()
    }

    pub fn needs(&self) -> &[Need] {
        &self.needs
    }

    /// Whether another thread's release may end its pin.
    pub fn shares_pin(&self) -> bool {
        self.form == Form::Fleeting && self.needs.len() == 1
    }

    /// Whether any page had to be filled or, if they are parts, had been joined.
    pub fn were_unpopulated(&self) -> bool {
        self.were_unpopulated
    }

    fn last_need(&self) -> Need {
        self.needs[self.pins.len() - 1]
    }
}
