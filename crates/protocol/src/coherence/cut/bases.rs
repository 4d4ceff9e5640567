//! Which of a node's earlier parts a cut builds on.
//!
//! Only the committed checkpoint's will do, since any other's segments may be collected at any time. And
//! a shard knows only what has changed since its last cut. If that was another, every page must be compared.

/// `Name` is that of a checkpoint, and `Part` what the node knows of its part of one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Bases<Name, Part> {
    committed: Option<(Name, Part)>,
    /// Once the last cut has been saved.
    last_cut: Option<(Name, Part)>,
}

impl<Name, Part> Default for Bases<Name, Part> {
    fn default() -> Self {
        Bases { committed: None, last_cut: None }
    }
}

impl<Name: PartialEq, Part> Bases<Name, Part> {
    pub fn on_loaded(&mut self, name: Name, part: Part) {
        self.committed = Some((name, part));
    }

    pub fn on_saved(&mut self, name: Name, part: Part) {
        self.last_cut = Some((name, part));
    }

    /// For a cut that may build on the checkpoint that is `committed`. Also says whether that was the last cut.
    pub fn on_cut(&mut self, committed: Option<Name>) -> Option<(&Part, bool)> {
        let is_committed = |(name, _): &(Name, Part)| Some(name) == committed.as_ref();
        let last_cut = self.last_cut.take().filter(is_committed);
        let is_last_cut = last_cut.is_some();
        self.committed = last_cut.or(self.committed.take()).filter(is_committed);
        self.committed.as_ref().map(|(_, part)| (part, is_last_cut))
    }
}
