//! Standing in for a forked child.
//!
//! A worker cannot fork: the copy would lose userfaultfd and read remote pages as zeroes. Instead
//! every other thread stops, the child runs in the parent's memory until it calls `execve`, and
//! what it stored is put back.

use std::collections::BTreeMap;

use tessellate_linux::Interrupted;
use tessellate_types::{PAGE_SIZE, Page, Region, Sharing};

use super::Guest;
use crate::mailbox::unpack;
use crate::node::Node;
use crate::peer::{Peer, Response};

/// Private pages as they were before the child's first store to each.
#[derive(Default)]
pub struct UndoLog(BTreeMap<Page, Vec<u8>>);

impl UndoLog {
    /// The page is pinned.
    pub fn before_store(&mut self, node: &Node, page: Page, region: Region) {
        if region.mapping.sharing == Sharing::Private {
            self.0.entry(page).or_insert_with(|| {
                let mut bytes = vec![0; PAGE_SIZE as usize];
                node.window.copy_out(page.addr(), &mut bytes);
                bytes
            });
            node.view.allow_stores(page);
        }
    }
}

impl Guest {
    pub fn become_child(&mut self) -> Result<(), Interrupted> {
        let asker = self.node.asker(self.mailbox.ticket());
        self.node.tell(Node::FORK_TURNS, Peer::BeginFork(asker, self.tid()));
        for _ in self.node.all() {
            match self.mailbox.response() {
                // The call is made again once the other fork has stopped and released this thread.
                Response::Busy => return Err(Interrupted),
                response => unpack!(response, Response::Ack => ()),
            }
        }
        self.node.view.watch_stores(true);
        self.undo = Some(UndoLog::default());
        Ok(())
    }

    pub fn become_parent(&mut self) {
        let UndoLog(pages) = self.undo.take().expect("no fork was begun");
        self.node.view.watch_stores(false);
        for (page, bytes) in pages {
            // It fails only if the child mapped this page and has unmapped it again.
            let _ = self.copy_to(page.addr(), &bytes);
        }
        self.node.tell(Node::FORK_TURNS, Peer::EndFork);
    }
}
