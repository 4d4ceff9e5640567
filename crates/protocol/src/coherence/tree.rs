//! Recalling many sharers over a tree, with their acknowledgements merged on the way back.
//!
//! ```text
//! home --Branch--> sharer --Branch--> sharers --Ack--> sharer --Response--> requester
//! ```
//!
//! Owners stay out of the tree, so an acknowledgement carries neither content nor waiters. A sharer
//! passes its branch on at once, whatever it has pinned or dropped.

use tessellate_types::{NodeId, PageSet};

use super::extent_state::ExtentState;
use super::message::{Body, Branch, Grant, Recall, Response};
use super::{Context, Host};

/// A branch whose acknowledgements are being collected here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct PendingBranch {
    pub grant: Grant,
    parent: Option<NodeId>,
    /// One for each child, and one for this node's own copies.
    awaited: usize,
    still_shared: PageSet,
}

/// Splits sharers into at most `fan_out` branches: as few as make the tree no deeper.
pub(super) fn branches<T>(sharers: &[T], fan_out: u16) -> impl ExactSizeIterator<Item = &[T]> {
    let reach = |width: usize, depth| (0..depth).fold(0, |below, _| width * (below + 1));
    let count = sharers.len().max(1);
    let depth = (1..=count).find(|depth| reach(fan_out.into(), *depth) >= count);
    let depth = depth.expect("the fan-out is not zero");
    let width = (1..count).find(|width| reach(*width, depth) >= count).unwrap_or(count);
    sharers.chunks(count.div_ceil(width))
}

impl<H: Host> Context<'_, H> {
    pub(super) fn send_branch(
        &mut self,
        grant: Grant,
        parent: Option<NodeId>,
        sharers: &[(NodeId, PageSet)],
    ) {
        let body = match (parent, sharers) {
            (None, &[(_, pages)]) => Body::Recall(Recall { grant, pages, send: PageSet::EMPTY }),
            _ => Body::Branch(Branch { grant, parent, sharers: sharers.to_vec() }),
        };
        self.send(sharers[0].0, body);
    }
}

impl<C> ExtentState<C> {
    pub fn on_branch<H: Host>(&mut self, cx: &mut Context<H>, branch: Branch) {
        let Branch { grant, parent, sharers } = branch;
        let (&(first, pages), rest) = sharers.split_first().expect("a branch has a sharer");
        assert!(first == cx.me && !self.has.owned.overlaps(pages), "a branch went astray");

        let children = branches(rest, cx.fan_out.recalls);
        let (awaited, still_shared) = (children.len() + 1, PageSet::EMPTY);
        self.pending_branches.push(PendingBranch { grant, parent, awaited, still_shared });
        children.for_each(|child| cx.send_branch(grant, Some(cx.me), child));
        self.recalls.push(Recall { grant, pages, send: PageSet::EMPTY }.into());
    }

    pub fn on_ack<H: Host>(&mut self, cx: &mut Context<H>, grant: Grant, still_shared: PageSet) {
        let index = self.pending_branches.iter().position(|pending| pending.grant == grant);
        let index = index.expect("an acknowledgement of a branch that was not passed on");
        let pending = &mut self.pending_branches[index];
        pending.awaited -= 1;
        pending.still_shared |= still_shared;
        if pending.awaited > 0 {
            return;
        }
        let PendingBranch { parent, still_shared, .. } = self.pending_branches.remove(index);
        match parent {
            Some(parent) => cx.send(parent, Body::Ack { grant, still_shared }),
            None => cx.send(
                grant.requester,
                Body::Response(Response { still_shared, ..Response::empty(grant) }),
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::branches;

    /// The depth of the tree, and the most children that any node of it has.
    fn shape(sharers: &[()], fan_out: u16) -> (usize, usize) {
        let below = branches(sharers, fan_out).map(|branch| shape(&branch[1..], fan_out));
        let top = (0, branches(sharers, fan_out).len());
        below.fold(top, |most, (depth, width)| (most.0.max(depth + 1), most.1.max(width)))
    }

    #[test]
    fn a_tree_is_as_shallow_as_its_fan_out_allows_and_no_wider_than_it_must_be() {
        assert_eq!(shape(&[], 32), (0, 0));
        assert_eq!(shape(&[(); 32], 32), (1, 32));
        assert_eq!(shape(&[(); 33], 32), (2, 6));
        assert_eq!(shape(&[(); 500], 32), (2, 22));
        assert_eq!(shape(&[(); 1056], 32), (2, 32));
        assert_eq!(shape(&[(); 500], 8), (3, 8));
        assert_eq!(shape(&[(); 500], u16::MAX), (1, 500));
        assert_eq!(shape(&[(); 4], 1), (4, 1));
    }
}
