//! Standing in for a forked child.
//!
//! A worker cannot fork: the copy would lose userfaultfd and read remote pages as zeroes. Instead
//! every other thread stops, the child runs in the parent's memory until it calls `execve`, and
//! what it stored is put back.

use std::collections::BTreeMap;

use tessellate_linux::Interrupted;
use tessellate_types::{PAGE_SIZE, Page, Region, Sharing};

use crate::guest::Guest;
use crate::mailbox::unpack;
use crate::network::peer::{Peer, PeerReply};
use crate::node::Node;

/// Private pages as they were before the child's first store to each. A child may fork in its turn,
/// so there is a level for each generation, the youngest last.
pub struct UndoLog(Vec<BTreeMap<Page, Vec<u8>>>);

impl UndoLog {
    /// The page is pinned.
    pub fn before_store(&mut self, node: &Node, page: Page, region: Region) {
        if region.mapping.sharing == Sharing::Private {
            for level in &mut self.0 {
                level.entry(page).or_insert_with(|| {
                    let mut bytes = vec![0; PAGE_SIZE as usize];
                    node.window.copy_out(page.addr(), &mut bytes);
                    bytes
                });
            }
            node.cached_mappings.allow_stores(page);
        }
    }
}

impl Guest {
    pub fn become_child(&mut self) -> Result<(), Interrupted> {
        if self.undo.is_none() {
            self.stop_other_threads()?;
        }
        self.node.cached_mappings.watch_stores(true);
        self.undo.get_or_insert(UndoLog(Vec::new())).0.push(BTreeMap::new());
        Ok(())
    }

    fn stop_other_threads(&mut self) -> Result<(), Interrupted> {
        let asker = self.node.asker(self.mailbox.ticket());
        self.node.tell(Node::FORK_TURNS, Peer::BeginFork(asker, self.tid()));
        for _ in self.node.all() {
            match self.mailbox.response() {
                // The call is made again once the other fork has stopped and released this thread.
                PeerReply::Busy => return Err(Interrupted),
                response => unpack!(response, PeerReply::Ack => ()),
            }
        }
        Ok(())
    }

    pub fn become_parent(&mut self) {
        let pages = self.undo.as_mut().and_then(|undo| undo.0.pop()).expect("no fork was begun");
        if self.undo.take_if(|undo| undo.0.is_empty()).is_some() {
            self.node.cached_mappings.watch_stores(false);
        }
        for (page, bytes) in pages {
            // It fails only if the child mapped this page and has unmapped it again.
            let _ = self.copy_to(page.addr(), &bytes);
        }
        if self.undo.is_none() {
            self.node.tell(Node::FORK_TURNS, Peer::EndFork);
        }
    }
}
