//! The home's side: which pages are kept, and who has their lines.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tessellate_types::{Access, Extent, NodeId, Page, PageSet};

use crate::map::Map;
use crate::{Body, Bytes, Line, Post, Record};

/// The content of the kept pages.
pub trait Frames {
    fn read(&self, line: Line) -> Bytes;
    fn write(&mut self, line: Line, bytes: &Bytes);
}

/// What a keeper asks of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum News {
    /// Call [`Keeper::begin_fetch`] and, if that gives any pages, [`Keeper::end_fetch`].
    Wished { extent: Extent, is_needed: bool },
    /// Call [`Keeper::take_closed`].
    Closed(Extent),
}

/// Extents are independent, so a node may have many keepers, each for some of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Keeper {
    extents: Map<Extent, Kept>,
    /// A line that is at home has none.
    loans: Map<Line, Loan>,
    is_suspended: bool,
    news: Vec<News>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Kept {
    pages: PageSet,
    /// Those of them whose lines have been recalled for good.
    closing: PageSet,
    /// A checkpoint may have yet to save it, so no line is lent for writing until after a fetch.
    is_frozen: bool,
    /// For the next fetch.
    wished: PageSet,
    is_being_fetched: bool,
    /// The needs that wait for a fetch.
    waiting: Vec<(Line, Claim)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Claim {
    node: NodeId,
    borrower: u16,
    access: Access,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Loan {
    holders: SmallVec<[Claim; 2]>,
    /// Every holder has been sent a recall.
    is_recalled: bool,
    queue: VecDeque<Claim>,
}

impl Keeper {
    pub fn receive(
        &mut self,
        from: NodeId,
        it: &Record,
        frames: &mut impl Frames,
        post: &mut Post,
    ) {
        let &Record { borrower, line, ref body } = it;
        let claim = |access| Claim { node: from, borrower, access };
        match body {
            Body::Guess(access) => self.on_guess(line, claim(*access), frames, post),
            Body::Need(access) => self.on_need(line, claim(*access), frames, post),
            Body::Back => self.on_back(line, claim(Access::Read), frames, post),
            Body::Written(bytes) => {
                frames.write(line, bytes);
                self.on_back(line, claim(Access::Write), frames, post);
            }
            Body::Lent(_) | Body::Refused | Body::Recall => unreachable!("it is for a borrower"),
        }
    }

    /// Must follow each of the other calls.
    pub fn take_news(&mut self) -> impl Iterator<Item = News> {
        self.news.drain(..)
    }

    /// The pages that are wished for. The node is to get those that are not [open](Keeper::open).
    pub fn begin_fetch(&mut self, extent: Extent) -> Option<PageSet> {
        let kept = self.extents.get_mut(&extent).filter(|_| !self.is_suspended)?;
        (!kept.is_being_fetched && !kept.wished.is_empty()).then(|| {
            kept.is_being_fetched = true;
            std::mem::take(&mut kept.wished)
        })
    }

    /// The `gained` pages are in the frames, and no checkpoint needs the extent as it is. Needs in any
    /// other page that was `tried` are refused.
    pub fn end_fetch(
        &mut self,
        extent: Extent,
        [tried, gained]: [PageSet; 2],
        frames: &impl Frames,
        post: &mut Post,
    ) {
        let kept = self.extents.get_mut(&extent).expect("it is being fetched");
        assert!(kept.is_being_fetched && !kept.pages.overlaps(gained));
        kept.pages |= gained;
        (kept.is_being_fetched, kept.is_frozen) = (false, self.is_suspended);
        kept.wished = PageSet::EMPTY;
        let failed = tried - kept.open();
        for (line, claim) in std::mem::take(&mut kept.waiting) {
            match failed.contains(line.page().slot()) {
                true => claim.answer(line, Body::Refused, post),
                false => self.on_need(line, claim, frames, post),
            }
        }
        self.forget_if_unused(extent);
    }

    /// Those that are kept, and not closing.
    pub fn open(&self, extent: Extent) -> PageSet {
        self.extents.get(&extent).map_or(PageSet::EMPTY, Kept::open)
    }

    /// Somebody needs these kept pages whole. Needs that queue in them wait for the next fetch.
    pub fn close(&mut self, extent: Extent, pages: PageSet, frames: &impl Frames, post: &mut Post) {
        let kept = self.extents.get_mut(&extent).expect("they are kept");
        assert!(kept.open().covers(pages));
        kept.closing |= pages;
        let mut displaced = Vec::new();
        for (&line, loan) in self.loans.iter_mut().filter(|it| it.0.extent() == extent) {
            if pages.contains(line.page().slot()) {
                displaced.extend(loan.queue.drain(..).map(|claim| (line, claim)));
                loan.recall(line, post);
            }
        }
        self.news.push(News::Closed(extent));
        displaced.into_iter().for_each(|(line, claim)| self.on_need(line, claim, frames, post));
    }

    /// The closing pages whose lines are all at home. They are kept no longer.
    pub fn take_closed(&mut self, extent: Extent) -> PageSet {
        let Some(kept) = self.extents.get_mut(&extent) else { return PageSet::EMPTY };
        let lent = self.loans.iter().filter(|it| it.0.extent() == extent);
        let closed = kept.closing - lent.map(|(line, _)| line.page().as_set()).collect();
        kept.pages -= closed;
        kept.closing -= closed;
        self.forget_if_unused(extent);
        closed
    }

    /// For a cut: recalls every line, and keeps needs waiting until [`Keeper::resume`]. Returns whether
    /// all lines are at home, and may be called again until they are.
    pub fn suspend(&mut self, post: &mut Post) -> bool {
        if !std::mem::replace(&mut self.is_suspended, true) {
            self.extents.values_mut().for_each(|kept| kept.is_frozen = true);
            for (&line, loan) in self.loans.iter_mut() {
                let kept = self.extents.get_mut(&line.extent()).expect("its page is kept");
                loan.queue.drain(..).for_each(|claim| kept.wish(line, Some(claim)));
                loan.recall(line, post);
            }
        }
        self.is_at_rest()
    }

    /// Whether all lines are at home, and no page is being fetched.
    pub fn is_at_rest(&self) -> bool {
        self.loans.is_empty() && !self.extents.values().any(|kept| kept.is_being_fetched)
    }

    pub fn resume(&mut self) {
        self.is_suspended = false;
        for (&extent, kept) in self.extents.iter().filter(|(_, kept)| !kept.wished.is_empty()) {
            self.news.push(News::Wished { extent, is_needed: !kept.waiting.is_empty() });
        }
    }

    fn on_guess(&mut self, line: Line, claim: Claim, frames: &impl Frames, post: &mut Post) {
        if self.is_ready(line, claim, false) {
            let loan = self.loans.entry(line).or_default();
            if !loan.is_recalled && loan.admits(claim) {
                return loan.lend(line, claim, frames, post);
            }
        }
        claim.answer(line, Body::Refused, post);
    }

    fn on_need(&mut self, line: Line, claim: Claim, frames: &impl Frames, post: &mut Post) {
        if self.is_ready(line, claim, true) {
            let loan = self.loans.entry(line).or_default();
            loan.queue.push_back(claim);
            loan.serve_queue(line, frames, post);
        }
    }

    /// If the line's page is not, it is wished for, and a need is left to wait for it.
    fn is_ready(&mut self, line: Line, claim: Claim, is_needed: bool) -> bool {
        let (extent, page) = (line.extent(), line.page());
        let kept = self.extents.entry(extent).or_default();
        let is_frozen = self.is_suspended || kept.is_frozen && claim.access == Access::Write;
        if kept.open().contains(page.slot()) && !is_frozen {
            return true;
        }
        if !kept.is_being_fetched
            && (kept.wished.is_empty() || is_needed && kept.waiting.is_empty())
        {
            self.news.push(News::Wished { extent, is_needed });
        }
        kept.wish(line, is_needed.then_some(claim));
        false
    }

    /// The loan must have allowed the access of `claim`.
    fn on_back(&mut self, line: Line, claim: Claim, frames: &impl Frames, post: &mut Post) {
        let loan = self.loans.get_mut(&line).expect("a line came back that was not lent");
        let holder =
            loan.holders.iter().position(|it| it.is_by(claim) && it.access >= claim.access);
        loan.holders.swap_remove(holder.expect("a line came back from a stranger"));
        loan.is_recalled &= !loan.holders.is_empty();
        loan.serve_queue(line, frames, post);
        if loan.holders.is_empty() {
            self.loans.remove(&line);
            if self.is_closing(line.page()) {
                self.news.push(News::Closed(line.extent()));
            }
        }
    }

    fn is_closing(&self, page: Page) -> bool {
        self.extents[&page.extent()].closing.contains(page.slot())
    }

    fn forget_if_unused(&mut self, extent: Extent) {
        if self.extents[&extent].is_unused() {
            self.extents.remove(&extent);
        }
    }
}

impl Kept {
    fn open(&self) -> PageSet {
        self.pages - self.closing
    }

    fn wish(&mut self, line: Line, need: Option<Claim>) {
        self.wished |= line.page().as_set();
        self.waiting.extend(need.map(|claim| (line, claim)));
    }

    fn is_unused(&self) -> bool {
        (self.pages | self.wished).is_empty() && !self.is_being_fetched
    }
}

impl Claim {
    fn is_by(self, other: Claim) -> bool {
        (self.node, self.borrower) == (other.node, other.borrower)
    }

    fn answer(self, line: Line, body: Body, post: &mut Post) {
        post.send(self.node, Record { borrower: self.borrower, line, body });
    }
}

impl Loan {
    /// A holder that asks again has been quicker than its own `Back`.
    fn admits(&self, claim: Claim) -> bool {
        let both_read = |it: &Claim| [it.access, claim.access] == [Access::Read; 2];
        self.holders.iter().all(|it| both_read(it) && !it.is_by(claim))
    }

    fn lend(&mut self, line: Line, claim: Claim, frames: &impl Frames, post: &mut Post) {
        self.holders.push(claim);
        claim.answer(line, Body::Lent(frames.read(line)), post);
    }

    fn serve_queue(&mut self, line: Line, frames: &impl Frames, post: &mut Post) {
        while let Some(&claim) = self.queue.front() {
            if self.is_recalled || !self.admits(claim) {
                return self.recall(line, post);
            }
            self.queue.pop_front();
            self.lend(line, claim, frames, post);
        }
    }

    fn recall(&mut self, line: Line, post: &mut Post) {
        if !std::mem::replace(&mut self.is_recalled, true) {
            self.holders.iter().for_each(|holder| holder.answer(line, Body::Recall, post));
        }
    }
}
