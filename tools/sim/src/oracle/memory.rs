//! One writer or many readers, and every copy holds the latest store.

use tessellate_types::{Access, Addr, Extent, Page, PageSet};

use super::{Oracle, require};
use crate::model::page::{Words, clip, first_content, index_of, indices, whole};

impl Oracle {
    /// A frame of a page or a part appears, or comes back with another protection.
    pub fn on_map(&mut self, unit: Page, words: Words, access: Access) {
        let page = whole(unit);
        for index in indices(unit) {
            self.truth(page).frames[index][access as usize] += 1;
            self.check_exclusive(page, index);
        }
        let truth = self.truth(page);
        truth.words = truth.words.or(truth.mapping.filter(|_| unit == page).map(first_content));
        let latest = truth.words.map(|latest| clip(unit, latest));
        require!(self, latest == Some(words), "a copy of {page:?} has {words:?}, not {latest:?}");
    }

    fn check_exclusive(&mut self, page: Page, index: usize) {
        let [readers, writers] = self.truth(page).frames[index];
        let exclusive = writers == 0 || writers == 1 && (readers == 0 || self.allows_rivals);
        require!(self, exclusive, "{page:?} has {writers} writers and {readers} readers");
    }

    /// While copies are restored, a page may have readers beside its writer. So nobody may store.
    pub fn allow_rivals(&mut self) {
        self.allows_rivals = true;
    }

    pub fn allows_rivals(&self) -> bool {
        self.allows_rivals
    }

    pub fn forbid_rivals(&mut self) {
        self.allows_rivals = false;
        for page in Vec::from_iter(self.pages.keys().copied()) {
            indices(page).for_each(|index| self.check_exclusive(page, index));
        }
    }

    pub fn on_unmap(&mut self, unit: Page, access: Access) {
        let frames = &mut self.truth(whole(unit)).frames;
        indices(unit).for_each(|index| frames[index][access as usize] -= 1);
    }

    pub fn on_load(&mut self, word: Addr, value: u32) {
        self.check_right(word, Access::Read);
        let latest = self.latest(word);
        require!(self, latest == Some(value), "a load of {word:?} saw {value}, not {latest:?}");
    }

    pub fn on_store(&mut self, word: Addr, value: u32) {
        self.check_right(word, Access::Write);
        require!(self, !self.allows_rivals, "a store to {word:?} while copies are restored");
        self.truth(word.page()).words.get_or_insert_default()[index_of(word)] = value;
    }

    pub fn on_discarded(&mut self, extent: Extent, pages: PageSet) {
        let is_discarded = |page: Page| page.extent() == extent && pages.contains(page.slot());
        for (_, truth) in self.pages.iter_mut().filter(|(page, _)| is_discarded(**page)) {
            truth.words = None;
        }
        let stranded = self.futexes.words().find(|word| is_discarded(word.page()));
        require!(self, stranded.is_none(), "a discard stranded the waiters on {stranded:?}");
    }

    /// The pages whose content could not be made again from their mapping.
    pub fn written(&self) -> impl Iterator<Item = (Page, Words)> {
        let pages = self.pages.iter();
        pages
            .filter(|(_, truth)| truth.words != truth.mapping.map(first_content))
            .filter_map(|(page, truth)| Some((*page, truth.words?)))
    }

    pub fn latest(&self, word: Addr) -> Option<u32> {
        Some(self.pages[&word.page()].words?[index_of(word)])
    }

    fn check_right(&mut self, word: Addr, access: Access) {
        let allowed = self.truth(word.page()).mapping.is_some_and(|it| it.prot.allows(access));
        require!(self, allowed, "{access:?} of {word:?} after its right was revoked");
    }
}
